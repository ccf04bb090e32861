package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/test/testtier"
)

var origin = make([]float32, 4)

func (f *fixture) searchOrigin(message *lagboundv1.SearchRequest) []string {
	f.t.Helper()
	message.Embedding = origin
	response, err := f.Search(f.t.Context(), message)
	require.NoError(f.t, err)
	return extractIDs(response.Records)
}

// deleteUnindexed deletes the first count listings behind the index's back.
func (f *fixture) deleteUnindexed(count int) {
	f.change(func(data *fakeData) {
		data.freezeIndex()
		for _, id := range listIDs(0, count) {
			delete(data.rows, record.NewKey(id))
		}
	})
}

func TestSearchTakesOneScanAndOneRead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(100)
		response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin, WithEmbedding: true})
		require.NoError(t, err)
		require.Equal(t, listIDs(0, 10), extractIDs(response.Records))
		require.EqualValues(t, 9, response.Records[9].GetDistance())
		require.Len(t, response.Records[9].Embedding, 4)
		require.Len(t, takeCalls[*peerpb.SearchRequest](f)[1], 1)
		reads := takeCalls[*peerpb.ReadRequest](f)[1]
		require.Len(t, reads, 1)
		require.Len(t, reads[0].Keys, 10*record.KeySize)
	})
}

func TestSearchReadsOnlyResultsAndNearTies(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(100)
		requireReadCount := func(ef uint32, expected int) {
			t.Helper()
			require.Equal(t, listIDs(0, 10), f.searchOrigin(&lagboundv1.SearchRequest{Ef: &ef}))
			reads := takeCalls[*peerpb.ReadRequest](f)[1]
			require.Len(t, reads, 1)
			require.Len(t, reads[0].Keys, expected*record.KeySize)
		}
		requireReadCount(planner.DefaultEf, 10)
		f.mustWrite(newPut("tie", 0, 9.1, 0, 0, 0))
		requireReadCount(planner.DefaultEf, 11)
		requireReadCount(planner.DefaultEf+1, 14)
	})
}

func TestSecondReadReplacesStaleCandidates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(100)
		f.deleteUnindexed(3)
		f.mustWrite(newPut("m3", 1, 5000, 0, 0, 0))
		require.Equal(t, listIDs(4, 14), f.searchOrigin(&lagboundv1.SearchRequest{Ef: new(uint32(20))}))
	})
}

func TestSearchReplacesDeletedCandidates(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 9)
		f.loadListings(1200)
		f.deleteUnindexed(1000)
		require.Equal(t, listIDs(1000, 1010), f.searchOrigin(&lagboundv1.SearchRequest{}))
		require.Equal(t, listIDs(1000, 1200), f.searchOrigin(&lagboundv1.SearchRequest{K: new(uint32(1000))}))
		require.Empty(t, f.searchOrigin(&lagboundv1.SearchRequest{Filter: newPriceFilter(1000)}))
	})
}

func TestSearchEvaluatesCurrentVersions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(100)
		f.change((*fakeData).freezeIndex)
		f.mustWrite(newPut("m0", 900, 0, 0, 0, 0), newClearingPut("m1", 1), newPut("m2", 3, 24.5, 0, 0, 0))
		for _, id := range listIDs(3, 20) {
			f.mustWrite(newPut(id, 1, 5000, 0, 0, 0))
		}
		expected := slices.Concat(listIDs(20, 25), []string{"m2"}, listIDs(25, 29))
		require.Equal(t, expected, f.searchOrigin(&lagboundv1.SearchRequest{Filter: newPriceFilter(50)}))
	})
}

func TestSearchReadsOnWhileQuantizationErrorScramblesTheOrder(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		ids := listIDs(0, 200)
		for i, id := range ids {
			f.mustWrite(newPut(id, 0, 100+float32(i)/100, 0, 0, 0))
		}
		f.change(func(data *fakeData) { data.distanceNoise = 0.3 })
		found := f.searchOrigin(&lagboundv1.SearchRequest{})
		require.Equal(t, ids[:10], found)
	})
}

func TestSearchWidensNodeThatHoldsAllNeighbors(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 12)
		f.loadListings(500)
		ids := f.findIDs(5, 50)
		for i, id := range ids {
			f.mustWrite(newPut(id, 0, float32(i+1)/100, 0, 0, 0))
		}
		require.Equal(t, append([]string{"m0"}, ids...), f.searchOrigin(&lagboundv1.SearchRequest{K: new(uint32(51))}))
	})
}

func TestExactSearchReadsPastLooseLowerBounds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 6)
		f.loadListings(2000)
		require.Equal(t, listIDs(0, 10), f.searchOrigin(&lagboundv1.SearchRequest{Exact: true}))
	})
}

func TestScansContinueBeyondMaxCandidateCount(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		const deletedCount = peerpb.MaxCandidateCount + 500
		f.loadListings(deletedCount + 20)
		f.deleteUnindexed(deletedCount)
		expected := listIDs(deletedCount, deletedCount+10)
		require.Equal(t, expected, f.searchOrigin(&lagboundv1.SearchRequest{}))
		ids, _ := f.queryPage(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: new(uint32(10))})
		require.Equal(t, expected, ids)
		for _, call := range takeCalls[*peerpb.QueryRequest](f)[1] {
			require.LessOrEqual(t, call.Limit, uint32(peerpb.MaxCandidateCount))
			require.True(t, call.After == nil || call.Limit == peerpb.MaxCandidateCount)
		}
	})
}

func TestSearchByLikeID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(30)
		f.mustWrite(newPut("bare", 1))
		response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{LikeId: "m0"})
		require.NoError(t, err)
		require.Equal(t, listIDs(1, 11), extractIDs(response.Records))
		_, err = f.Search(t.Context(), &lagboundv1.SearchRequest{LikeId: "absent"})
		requireCode(t, apierror.NotFound, err)
		_, err = f.Search(t.Context(), &lagboundv1.SearchRequest{LikeId: "bare"})
		requireCode(t, apierror.InvalidArgument, err)
	})
}

func TestOnlyTheClientsEfLimitsWidening(t *testing.T) {
	for ef, expected := range map[uint32]uint32{0: 0, 4: 10, 30: 30} {
		t.Run(fmt.Sprint(ef), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				// Each search has its own fixture, because a call that lost to a hedge can arrive after the search.
				f := newFixture(t, 12)
				f.loadListings(100)
				message := &lagboundv1.SearchRequest{}
				if ef > 0 {
					message.Ef = &ef
				}
				f.searchOrigin(message)
				calls := takeCalls[*peerpb.SearchRequest](f)
				require.NotEmpty(t, calls)
				for _, requests := range calls {
					require.Equal(t, expected, requests[0].ClientEf)
				}
			})
		})
	}
}

func TestStrongExactSearchWaitsForTheLagBound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		state := *f.metadata.state.Load()
		state.Version, state.LagBound = state.Version+1, 2*exactSearchTimeout
		f.metadata.state.Store(&state)
		f.mustWrite(newPut("a", 1, 1, 0, 0, 0))
		f.change(func(data *fakeData) { data.searchDelay = state.LagBound })
		response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{
			Embedding: make([]float32, 4), Exact: true, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
		})
		require.NoError(t, err)
		require.Len(t, response.Records, 1)
	})
}
