package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestFeedCallsOnManyShardsShareTheirBarrierWaits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, barrierDelay = 100, 100 * time.Millisecond
		f := newFixture(t, shardCount)
		var callCount atomic.Int64
		request := f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool {
			callCount.Add(1)
			time.Sleep(barrierDelay)
			return false
		})
		for cursor, barrierCount := range map[string]time.Duration{"": 1, request.Cursor: 3} {
			start := time.Now() // The clock is simulated.
			page, err := f.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: cursor})
			require.NoError(t, err)
			require.Empty(t, page.Changes)
			require.Equal(t, barrierCount*barrierDelay, time.Since(start))
			require.EqualValues(t, shardCount, callCount.Swap(0))
		}
		f.changeLog.lastSequence.Add(1)
		request.Limit = new(uint32(30))
		for _, expectedCount := range []int{30, 30, 30, 10, 0} {
			page, err := f.ReadChanges(t.Context(), request)
			require.NoError(t, err)
			require.Len(t, page.Changes, expectedCount)
			request.Cursor = page.Cursor
		}
	})
}

func TestFeedCallWithoutACursorAsksAnUnavailableShardInOnePass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, replicaCount, barrierDelay = 20, 3, 100 * time.Millisecond
		f := newFixture(t, shardCount)
		f.openFeed(func(context.Context, *peerpb.ScanChangesRequest) bool {
			time.Sleep(barrierDelay)
			return true
		})
		require.True(t, f.changeProbeSlots.TryAcquire(maxExtraChangeProbes))
		for range 2 { // The second call finds recorded outages.
			start := time.Now()
			_, err := f.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
			requireCode(t, apierror.Unavailable, err)
			require.Equal(t, replicaCount*barrierDelay, time.Since(start))
		}
	})
}

func TestFullPageBoundsItsConcurrentProbes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, freeSlotCount = 100, 16
		f := newFixture(t, shardCount)
		shards := f.router.GetTable().Shards
		var activeCount atomic.Int64
		request := f.openFeed(func(_ context.Context, request *peerpb.ScanChangesRequest) bool {
			defer activeCount.Add(-1)
			// Too many concurrent calls overload the node.
			isOverLimit := activeCount.Add(1) > changeWaveSize+freeSlotCount
			time.Sleep(time.Millisecond)
			return isOverLimit || request.Range.First == shards[shardCount-1].Range.First
		})
		require.True(t, f.changeProbeSlots.TryAcquire(maxExtraChangeProbes-freeSlotCount))
		request.Limit = new(uint32(1))
		f.changeLog.lastSequence.Add(1)
		page, err := f.ReadChanges(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.Equal(t, []uint64{shards[shardCount-1].ID}, page.MissingShards)
	})
}
