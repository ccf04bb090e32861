package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestCountReservesMemoryForEachShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, expectedFanOutBytes = 4, 48 << 10
		f := newFixture(t, shardCount)
		heldBytes := f.budget.Limit() - expectedFanOutBytes - shardCount*shardBytes
		require.NoError(t, f.budget.TryReserve(heldBytes+1))
		defer f.budget.Release(heldBytes)
		_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
		f.budget.Release(1)
		require.ErrorContains(t, err, "OVERLOADED")
		_, err = f.Count(t.Context(), &lagboundv1.CountRequest{})
		require.NoError(t, err)
	})
}

func TestFeedCallsReserveMemoryForTheirProbes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, callCount, freeBytes = 100, 30, 1 << 20
		f := newFixture(t, shardCount)
		var probeCount atomic.Int64
		unblocked := make(chan struct{})
		f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool {
			probeCount.Add(1)
			<-unblocked
			return false
		})
		heldBytes := f.budget.Limit() - freeBytes
		require.NoError(t, f.budget.TryReserve(heldBytes))
		defer f.budget.Release(heldBytes)
		failures := make(chan error, callCount)
		for range callCount {
			go func() {
				_, err := f.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
				failures <- err
			}()
		}
		time.Sleep(time.Second) // The clock is simulated.
		assert.LessOrEqual(t, probeCount.Load()*changeProbeBytes, int64(freeBytes))
		close(unblocked)
		successCount := 0
		for range callCount {
			if err := <-failures; err == nil {
				successCount++
			} else {
				requireCode(t, apierror.Overloaded, err)
			}
		}
		require.Positive(t, successCount)
	})
}
