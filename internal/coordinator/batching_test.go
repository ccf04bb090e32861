package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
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

func (f *fixture) searchConcurrently(search func() (*lagboundv1.SearchResponse, error), expectedIDs []string) {
	concurrent.RunParallel(20, func(int) {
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
			return Service{f.Coordinator}.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
		}
		for _, test := range []struct {
			processorUse   float32
			queryRate      float32
			expectedTurnUs uint32
			maxWait        time.Duration
		}{{0.5, 50, 1, 0}, {0.95, 1000, 12_000, time.Second}, {0.5, 1000, 3000, 2 * time.Millisecond}, {0.5, 50, 1, 0}} {
			f.applyLoad(&peerpb.NodeLoad{ProcessorUse: test.processorUse, QueryRate: test.queryRate}, f.Coordinator)
			routes, err := f.GetRoutes(t.Context(), &lagboundv1.GetRoutesRequest{})
			require.NoError(t, err)
			require.Equal(t, test.expectedTurnUs, routes.GetQueryTurnUs())
			start, batchedCount, forwardedCount := time.Now(), f.countBatchedCalls(), f.forwardedCount.Load()
			f.searchConcurrently(search, listIDs(0, 10))
			require.LessOrEqual(t, time.Since(start), test.maxWait)
			if test.expectedTurnUs > 1 {
				require.Greater(t, f.countBatchedCalls(), batchedCount)
				continue
			}
			require.Equal(t, batchedCount, f.countBatchedCalls())
			require.Equal(t, forwardedCount, f.forwardedCount.Load())
		}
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
		f.searchConcurrently(func() (*lagboundv1.SearchResponse, error) {
			return f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
		}, listIDs(50, 60))
		require.Positive(t, f.countBatchedCalls())
		for _, requests := range takeCalls[*peerpb.SearchRequest](f) {
			require.Positive(t, requests[0].GetScope().GetAttachment().GetCount(), "a batch needs no second round either")
		}
	})
}
