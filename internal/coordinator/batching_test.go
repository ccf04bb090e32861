package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/routing"
)

func TestOnlyConcurrentQueriesOfALargeClusterWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher queryBatcher
		joinBatch := func(nodeCount int) (*queryBatch, bool) {
			state := &metadata.State{
				ClusterVersion: version.Current,
				ReplicaCount:   3, Nodes: make([]metadata.Node, nodeCount), Shards: make([]metadata.Shard, nodeCount),
			}
			return batcher.joinBatch(computeMinTurnDuration(state), nodeCount, func() []routing.Assignment { return nil })
		}
		for range 2 * minBatchSize {
			batch, isBusy := joinBatch(12)
			require.True(t, batch == nil && !isBusy)
			batch, isBusy = joinBatch(60)
			require.False(t, isBusy)
			batcher.leaveBatch(batch, time.Now())
		}
		first, _ := joinBatch(60)
		for count := 2; count <= minBatchSize; count++ {
			batch, isBusy := joinBatch(60)
			require.Same(t, first, batch)
			require.Equal(t, count == minBatchSize, isBusy)
		}
		time.Sleep(60 * 20 * batchDurationPerNode)
		next, isBusy := joinBatch(60)
		require.True(t, isBusy && next != first, "the node's next turn")
		time.Sleep(time.Second)
		_, isBusy = joinBatch(60)
		require.False(t, isBusy)
	})
}

func TestBatchedSearchesAvoidDeletedRecordsAndAPausedNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		f.loadListings(200)
		f.deleteUnindexed(50)
		routes, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
		require.NoError(t, err)
		require.EqualValues(t, 1000, routes.GetQueryTurnUs())
		f.change(func(data *fakeData) { data.paused[4] = true })
		f.batcher.busyUntil = time.Now().Add(time.Hour)
		concurrent.RunParallel(20, func(int) {
			response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
			assert.NoError(t, err)
			assert.Equal(t, listIDs(50, 60), extractIDs(response.GetRecords()))
		})
	})
}

func TestTurnsFollowTheTypicalLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher queryBatcher
		state := &metadata.State{
			ClusterVersion: version.Current, ReplicaCount: 3, Nodes: make([]metadata.Node, 30), Shards: make([]metadata.Shard, 30),
		}
		for _, test := range []struct{ latencyMs, expectedTurnMs int }{
			{3, 2}, {12, 4}, {7, 4}, {4, 2}, {1000, 12}, {3, 2}, {24, 8},
		} {
			for range 100 {
				batcher.recordLatency(time.Minute) // A minority of expensive queries changes nothing.
				for range 4 {
					batcher.recordLatency(time.Duration(test.latencyMs) * time.Millisecond)
				}
			}
			require.Equal(t, time.Duration(test.expectedTurnMs)*time.Millisecond, batcher.computeTurnDuration(state), test)
		}
		time.Sleep(2 * latencyTTL)
		require.Equal(t, 2*time.Millisecond, batcher.computeTurnDuration(state))
	})
}
