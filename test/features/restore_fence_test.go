package features_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// Beside reads, a leader delays batches of deletes, so some are in flight when the restore begins.
func TestRestoreFencesWritesInFlight(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	begin := &lagboundv1.BeginRestoreRequest{BackupId: "b1", Schema: c.getStatus().Schema, MaxVersion: 1}
	deletes := &lagboundv1.WriteRequest{}
	for i := range 1000 {
		deletes.Operations = append(deletes.Operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprint("m", i)})
	}
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer cancel()
	var batchCount atomic.Int64
	maxVersions := make([]uint64, 32)
	for i := range maxVersions {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.client.Get(ctx, &lagboundv1.GetRequest{Id: "m1"})
				response, _ := c.client.Write(ctx, deletes)
				for _, result := range response.GetResults() {
					maxVersions[i] = max(maxVersions[i], result.GetVersion())
				}
				batchCount.Add(1)
			}
		})
	}
	c.waitUntil("64 batches are acknowledged", func() bool { return batchCount.Load() >= 64 })

	_, err := c.client.BeginRestore(ctx, begin)
	require.NoError(t, err)
	records := []*lagboundv1.Record{{Id: "m1", Version: 1}}
	_, err = c.client.RestoreRecords(ctx, &lagboundv1.RestoreRecordsRequest{BackupId: "b1", Records: records})
	require.NoError(t, err)
	c.requireConsistent()
	cancel()
	writers.Wait()
	_, err = c.client.FinishRestore(t.Context(), &lagboundv1.FinishRestoreRequest{BackupId: "b1", RecordCount: 1})
	require.NoError(t, err)
	restored, err := c.client.Get(t.Context(), &lagboundv1.GetRequest{Id: "m1"})
	require.NoError(t, err)
	require.Greater(t, restored.Record.Version, slices.Max(maxVersions))
}
