package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func (f *fixture) countBatchedCalls() (count uint64) {
	for _, peer := range f.transports {
		_, callCount := peer.CountBatches()
		count += callCount
	}
	return count
}

// applyLoad makes every node report load, and lets the coordinators follow the turns that result.
func (f *fixture) applyLoad(load *peerpb.NodeLoad, coordinators ...*Coordinator) {
	f.change(func(data *fakeData) { data.load = load })
	for range 200 {
		time.Sleep(50 * time.Millisecond)
		for _, c := range coordinators {
			c.findForwardingTarget(f.metadata.state.Load())
		}
	}
}

func (f *fixture) searchConcurrently(callerCount int, search func() (*lagboundv1.SearchResponse, error), expectedIDs []string) {
	concurrent.RunParallel(callerCount, func(int) {
		response, err := search()
		assert.NoError(f.t, err)
		assert.Equal(f.t, expectedIDs, extractIDs(response.GetRecords()))
	})
}

func TestQueriesWaitOnlyAsLongAsTheLoadRequires(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		f.loadListings(100)
		search := func() (*lagboundv1.SearchResponse, error) {
			return f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
		}
		for _, test := range []struct {
			name                    string
			processorUse, queryRate float32
			callerCount             int
			expectedTurnUs          uint32
			expectedWait            time.Duration
		}{
			{"lone caller", 1, 20, 1, 3000, 0},
			{"sudden load", 0.5, 0, 20, 3000, time.Millisecond},
			{"saturated nodes", 0.95, 1000, 20, 12_000, maxBatchDuration},
			{"spare processors", 0.5, 1000, 1, 3000, time.Millisecond},
			{"few queries", 0.5, 20, 2, 3000, 0},
		} {
			f.applyLoad(&peerpb.NodeLoad{ProcessorUse: test.processorUse, QueryRate: test.queryRate}, f.Coordinator)
			routes, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
			require.NoError(t, err)
			require.Equal(t, test.expectedTurnUs, routes.GetQueryTurnUs(), test.name)
			start := time.Now()
			f.searchConcurrently(test.callerCount, search, listIDs(0, 10))
			require.Equal(t, test.expectedWait, time.Since(start), test.name)
		}
		require.Nil(t, f.turns.getBatchSchedule(time.Now()), "nothing is forwarded")
	})
}

func TestSmallClusterBatchesNothingAtAnyLoad(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 12)
		f.loadListings(100)
		f.applyLoad(&peerpb.NodeLoad{ProcessorUse: 1, QueryRate: 1000}, f.Coordinator)
		routes, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
		require.NoError(t, err)
		require.Zero(t, routes.GetQueryTurnUs())
		start := time.Now()
		f.searchConcurrently(20, func() (*lagboundv1.SearchResponse, error) {
			return f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
		}, listIDs(0, 10))
		require.Zero(t, time.Since(start))
		require.Zero(t, f.countBatchedCalls())
	})
}

func TestTypicalLatencyIgnoresAMinorityOfExpensiveQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher queryBatcher
		for _, latencyMs := range []time.Duration{3, 12, 7, 4, 1000, 3, 24} {
			for range 100 {
				batcher.recordLatency(time.Now().Add(-time.Minute))
				for range 4 {
					batcher.recordLatency(time.Now().Add(-latencyMs * time.Millisecond))
				}
			}
			require.InEpsilon(t, latencyMs*time.Millisecond, batcher.getTypicalLatency(), 0.1)
		}
	})
}

func TestSuccessorOfAFullBatchKeepsItsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batcher queryBatcher
		getCover := func() []routing.Assignment { return nil }
		first := batcher.joinBatch(maxTurnDuration, getCover)
		for range maxQueriesPerBatch {
			require.Same(t, first, batcher.joinBatch(maxTurnDuration, getCover))
			first.Join(t.Context())
		}
		time.Sleep(time.Millisecond)
		second := batcher.joinBatch(maxTurnDuration, getCover)
		require.NotSame(t, first, second)
		require.Equal(t, first.GetEnd(), second.GetEnd())
	})
}

func TestBatchedSearchesAvoidDeletedRecordsAndAPausedNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		f.loadListings(200)
		f.deleteUnindexed(50)
		f.applyLoad(&peerpb.NodeLoad{ProcessorUse: 1, QueryRate: 1000}, f.Coordinator)
		f.change(func(data *fakeData) { data.paused[4] = true })
		f.searchConcurrently(20, func() (*lagboundv1.SearchResponse, error) {
			return f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
		}, listIDs(50, 60))
		require.Positive(t, f.countBatchedCalls())
		for _, requests := range takeCalls[*peerpb.SearchRequest](f) {
			require.Positive(t, requests[0].GetScope().GetAttachment().GetCount(), "a batch needs no second round either")
		}
	})
}

func TestSaturatedCoordinatorAttachesRecordsOnlyToSortedQueriesOfLongBatches(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 15)
		f.loadListings(200)
		f.applyLoad(&peerpb.NodeLoad{ProcessorUse: 1, QueryRate: 1000}, f.Coordinator)
		f.SetProcessorUse(1)
		require.Equal(t, listIDs(0, 5), f.listNearestIDs(5))
		for _, requests := range takeCalls[*peerpb.SearchRequest](f) {
			require.Nil(t, requests[0].GetScope().GetAttachment())
		}
		require.Equal(t, listIDs(0, 5), f.listCheapestIDs(5))
		for _, requests := range takeCalls[*peerpb.QueryRequest](f) {
			require.Positive(t, requests[0].GetScope().GetAttachment().GetCount())
		}
	})
}
