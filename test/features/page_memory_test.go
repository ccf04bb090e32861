package features_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestPagesOfRecordsWithManyFieldsFitInTheirReservation(t *testing.T) {
	t.Parallel()
	// A field takes over 100 bytes as a message and a map entry, and a page reserves at most 2 MiB.
	const recordCount, maxPageLength = 1000, 2 << 20 / (100 * record.MaxFieldCount)
	c, types, fields := startNodes(t, localcluster.Config{NodeCount: 1}), map[string]string{}, client.Fields{}
	for i := range record.MaxFieldCount {
		types[fmt.Sprint("f", i)], fields[fmt.Sprint("f", i)] = "int64", client.Int64(1)
	}
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Fields: types}, Replicas: 1})
	require.NoError(t, err)
	changes, err := c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	var puts []*lagboundv1.Operation
	for i := range recordCount {
		puts = append(puts, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i), Fields: fields,
		})
	}
	c.write(puts)

	t.Run("backup", func(t *testing.T) {
		page, err := c.client.ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{})
		require.NoError(t, err)
		readCount := 0
		for page.NextCursor != "" {
			page, err = c.client.ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{Cursor: page.NextCursor})
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Records), maxPageLength)
			readCount += len(page.Records)
		}
		require.Equal(t, recordCount, readCount)
	})
	t.Run("change feed", func(t *testing.T) {
		for readCount := 0; readCount < recordCount; readCount += len(changes.Changes) {
			changes, err = c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{
				Cursor: changes.Cursor, Limit: new(uint32(recordCount)),
			})
			require.NoError(t, err)
			require.NotEmpty(t, changes.Changes)
			require.LessOrEqual(t, len(changes.Changes), maxPageLength)
		}
	})
}
