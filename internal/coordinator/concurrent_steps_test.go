package coordinator

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func newSummaryFixture(t *testing.T) *fixture {
	f := newFixture(t, 6)
	f.loadSellers(100, func(number int) string { return fmt.Sprint("s", number%2) })
	f.buildRealIndex()
	return f
}

// newSummarizedQuery returns a query with two passes of facets.
func newSummarizedQuery() *lagboundv1.QueryRequest {
	return &lagboundv1.QueryRequest{
		Filter: newPriceFilter(20), OrderBy: byPrice, Limit: new(uint32(2)), Count: true,
		Facets: map[string]*lagboundv1.Facet{"seller": {}, "price": {Boundaries: []int64{50}, ExcludeOwnFilter: true}},
	}
}

func (f *fixture) requireSummarizedPage() {
	f.t.Helper()
	response, err := f.Query(f.t.Context(), newSummarizedQuery())
	require.NoError(f.t, err)
	require.Equal(f.t, listIDs(0, 2), extractIDs(response.Records))
	require.EqualValues(f.t, 20, response.GetCount())
	require.EqualValues(f.t, 10, response.Facets["seller"].Buckets[0].Count)
	require.EqualValues(f.t, 50, response.Facets["price"].Buckets[1].Count)
}

func TestPageAndItsFacetsTakeOneRound(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const callDelay = time.Millisecond
		f := newSummaryFixture(t)
		f.change(func(data *fakeData) { data.callDelay = callDelay })
		start := time.Now()
		f.requireSummarizedPage()
		require.Equal(t, callDelay, time.Since(start))

		start = time.Now()
		response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin, K: new(uint32(2)), Count: true})
		require.NoError(t, err)
		require.EqualValues(t, 100, response.GetCount())
		require.Equal(t, callDelay, time.Since(start))
	})
}

func TestRefusedStepIsRepeatedAfterTheOthers(t *testing.T) {
	t.Parallel()
	for name, isRefused := range map[string]func(message any) bool{
		"page":   func(message any) bool { _, isQuery := message.(*peerpb.QueryRequest); return isQuery },
		"facets": func(message any) bool { _, isFacets := message.(*peerpb.FacetsRequest); return isFacets },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSummaryFixture(t)
				// The steps that succeed last until endTime, and the others have asked every replica by then.
				endTime := time.Now().Add(time.Millisecond)
				f.change(func(data *fakeData) {
					data.afterCall = func(call fakeCall) error {
						if isRefused(call.message) && time.Now().Before(endTime) {
							return apierror.NewOverloaded(time.Second, "no slot is free")
						}
						data.mutex.Unlock()
						defer data.mutex.Lock()
						time.Sleep(time.Until(endTime))
						return nil
					}
				})
				f.requireSummarizedPage()
			})
		})
	}
}

func TestPartialPageOmitsAShardThatOnlyItsFacetsLack(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, isFacets := newSummaryFixture(t), false
		f.change(func(data *fakeData) {
			data.beforeCall = func(call fakeCall) { _, isFacets = call.message.(*peerpb.FacetsRequest) }
			data.refuse = func(_ transport.NodeID, shard *fakeShard) *apierror.Error {
				if isFacets && shard.id == 2 {
					return apierror.New(apierror.Unavailable, "the index is not ready")
				}
				return nil
			}
		})
		query := newSummarizedQuery()
		query.AllowPartial, query.Limit = true, new(uint32(100))
		response, err := f.Query(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, response.MissingShards)
		require.Len(t, response.Records, int(response.GetCount()))
		require.Less(t, len(response.Records), 20)
	})
}
