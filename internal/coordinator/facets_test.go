package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func newSellerFacet(limit uint32) *lagboundv1.FacetsRequest {
	return &lagboundv1.FacetsRequest{
		Facets: map[string]*lagboundv1.Facet{"seller": {Limit: &limit}, "price": {Boundaries: []int64{10}}},
	}
}

func TestFacetsAreExactAcrossNodes(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct {
		recordCount, sellerCount, roundCount int
		isIncomplete                         bool
	}{
		"few sellers":                    {recordCount: 2000, sellerCount: 30, roundCount: 1},
		"skewed sellers":                 {recordCount: 6000, roundCount: 1},
		"even sellers":                   {recordCount: 3000, sellerCount: 1000, roundCount: 2},
		"more even sellers than a reply": {recordCount: 60000, sellerCount: 7000, roundCount: 3},
		"nearly distinct sellers":        {recordCount: 30000, sellerCount: 1 << 28, roundCount: 3, isIncomplete: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, random, counts := newFixture(t, 7), rand.New(rand.NewPCG(1, 2)), map[string]uint64{}
				zipf := rand.NewZipf(random, 1.2, 1, 1<<20)
				f.loadSellers(test.recordCount, func(int) string {
					seller := fmt.Sprint("s", zipf.Uint64())
					if test.sellerCount > 0 {
						seller = fmt.Sprint("s", random.IntN(test.sellerCount))
					}
					counts[seller]++
					return seller
				})
				f.change(func(data *fakeData) {
					for key, row := range data.rows {
						data.rows[key] = fakeRow{base: row.base}
					}
				})
				f.buildRealIndex()
				response, err := f.Facets(t.Context(), newSellerFacet(10))
				require.NoError(t, err)
				require.EqualValues(t, test.recordCount, response.Count)
				require.EqualValues(t, test.recordCount-10, response.Facets["price"].Buckets[1].Count)
				require.Equal(t, test.isIncomplete, slices.Equal(response.IncompleteFacets, []string{"seller"}))
				var sellers []string
				for _, bucket := range response.Facets["seller"].Buckets {
					sellers = append(sellers, bucket.GetValue())
					require.Equal(t, counts[bucket.GetValue()], bucket.Count)
				}
				expected := slices.Collect(maps.Keys(counts))
				if test.isIncomplete {
					expected = slices.Clone(sellers)
				}
				slices.SortFunc(expected, func(a, b string) int {
					return cmp.Or(cmp.Compare(counts[b], counts[a]), strings.Compare(a, b))
				})
				require.Equal(t, expected[:10], sellers)
				limits := map[uint32]bool{}
				for _, call := range slices.Concat(slices.Collect(maps.Values(takeCalls[*peerpb.FacetsRequest](f)))...) {
					limits[call.Facets[len(call.Facets)-1].Limit] = true
				}
				require.LessOrEqual(t, len(limits), test.roundCount)
			})
		})
	}
}

// Each node has 200 sellers of its own, and a far larger one that is deleted before the round of exact counts.
func TestFacetIsCompleteIfItsTopValuesAreDeletedBetweenRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, isDeleted := newFixture(t, 7), false
		f.buildRealIndex()
		countFacet := func(server *fakeServer, facet *peerpb.Facet) *peerpb.FacetCounts {
			reply := &peerpb.FacetCounts{Counts: make([]uint32, len(facet.Values))}
			if isDeleted = isDeleted || len(facet.Values) > 0; !isDeleted {
				reply.Values, reply.Counts = []string{fmt.Sprintf("large-%p", server)}, []uint32{100}
			}
			for i := len(reply.Values); i < min(200, int(facet.Limit)); i++ {
				reply.Values, reply.Counts = append(reply.Values, fmt.Sprintf("%03d-%p", i, server)), append(reply.Counts, 2)
			}
			return reply
		}
		f.change(func(data *fakeData) { data.countFacet = countFacet })
		request := newSellerFacet(1)
		delete(request.Facets, "price")
		response, err := f.Facets(t.Context(), request)
		require.NoError(t, err)
		require.Empty(t, response.IncompleteFacets)
		require.EqualValues(t, 2, response.Facets["seller"].Buckets[0].Count)
	})
}

func TestFacetIsIncompleteIfAnOmittedValueMayWinATie(t *testing.T) {
	// Both nodes may also have one record with the value "d".
	for value, expected := range map[string]bool{"ab": true, "z": false} {
		tally := &facetTally{}
		tally.Limit = 1
		tally.addReplies(tally.newRequest(1), []*peerpb.FacetCounts{
			{Values: []string{value, "a"}, Counts: []uint32{2, 1}}, {Values: []string{"b", "c"}, Counts: []uint32{1, 1}},
		})
		tally.addReplies(&peerpb.Facet{Values: tally.listInexactValues()}, []*peerpb.FacetCounts{
			{Counts: []uint32{2, 1, 0, 0}}, {Counts: []uint32{0, 0, 1, 1}},
		})
		require.Equal(t, value, tally.listBuckets()[0].GetValue())
		require.Equal(t, expected, tally.isProven(), value)
	}
}

// The nodes' counts are unrelated, and the replies are far shorter than in a cluster.
func TestFacetTallyClaimsOnlyWhatIsTrue(t *testing.T) {
	random, provenCount := rand.New(rand.NewPCG(3, 4)), 0
	for range 3000 {
		totals, nodes := map[string]uint64{}, make([]map[string]uint32, 1+random.IntN(4))
		for i := range nodes {
			nodes[i] = map[string]uint32{}
			for range random.IntN(60) {
				value := fmt.Sprint(random.IntN(1 + random.IntN(12)))
				nodes[i][value]++
				totals[value]++
			}
		}
		tally := &facetTally{}
		tally.Limit = 1 + random.IntN(4)
		runRound := func(facet *peerpb.Facet) {
			var replies []*peerpb.FacetCounts
			for _, counts := range nodes {
				values := slices.Sorted(maps.Keys(counts))
				slices.SortStableFunc(values, func(a, b string) int { return cmp.Compare(counts[b], counts[a]) })
				reply := &peerpb.FacetCounts{Values: values[:min(len(values), int(facet.Limit))]}
				for _, value := range slices.Concat(reply.Values, facet.Values) {
					reply.Counts = append(reply.Counts, counts[value])
				}
				replies = append(replies, reply)
			}
			tally.addReplies(facet, replies)
		}
		runRound(tally.newRequest(random.IntN(4)))
		if values := tally.listInexactValues(); len(values) > 0 {
			runRound(&peerpb.Facet{Values: values[:min(len(values), tally.Limit+random.IntN(3))]})
		}
		buckets := tally.listBuckets()
		require.Len(t, buckets, min(tally.Limit, len(totals)))
		for _, bucket := range buckets {
			require.Equal(t, totals[bucket.GetValue()], bucket.Count)
			delete(totals, bucket.GetValue())
		}
		require.True(t, tally.isProven() || len(nodes) > 1)
		if tally.isProven() {
			provenCount++
			for value, count := range totals {
				last := buckets[len(buckets)-1]
				require.True(t, count < last.Count || count == last.Count && value > last.GetValue(),
					"the omitted value %q with count %d ranks before %v", value, count, last)
			}
		}
	}
	require.InDelta(t, 2400, provenCount, 550)
}

func TestFacetsSurviveRefusals(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		f.loadSellers(500, func(int) string { return "s" })
		f.buildRealIndex()
		var lostCount uint64
		f.change(func(data *fakeData) {
			lostCount = data.countRows(data.shards[1].keyRange)
			data.refuse = func(node transport.NodeID, shard *fakeShard) *apierror.Error {
				if shard.id == 2 || node != shard.members[2] {
					return apierror.New(apierror.Unavailable, "injected")
				}
				return nil
			}
		})
		request := newSellerFacet(1)
		request.AllowPartial = true
		response, err := f.Facets(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, []uint64{2}, response.MissingShards)
		require.Equal(t, 500-lostCount, response.Facets["seller"].Buckets[0].Count)
	})
}

func TestFacetsWithLongKeywordsFitInRequestMemory(t *testing.T) {
	testtier.RequireIntegration(t)
	const recordCount, limit = 24000, 1000
	for name, test := range map[string]struct {
		budgetBytes  int64
		isIncomplete bool
	}{"one facet at a time": {4 << 20, false}, "less than one facet": {1 << 20, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, getKeyword := newFixture(t, 7), func(number int) string { return fmt.Sprintf("%0250d", number) }
				// Each of the first keywords has 20 records, and each other one has one.
				operations := make([]*lagboundv1.Operation, recordCount)
				for i := range operations {
					operations[i] = newListing(i, getKeyword(max(i%limit, i*(i/(20*limit)))))
					operations[i].Fields["category"] = operations[i].Fields["seller"]
				}
				f.mustWrite(operations...)
				f.buildRealIndex()
				facet := &lagboundv1.Facet{Limit: new(uint32(limit))}
				response, err := f.startCoordinatorWithBudget(1, test.budgetBytes).Facets(t.Context(),
					&lagboundv1.FacetsRequest{Facets: map[string]*lagboundv1.Facet{"seller": facet, "category": facet}})
				require.NoError(t, err)
				require.Equal(t, test.isIncomplete, len(response.IncompleteFacets) > 0)
				for _, field := range []string{"seller", "category"} {
					buckets := response.Facets[field].Buckets
					require.True(t, len(buckets) == limit || slices.Contains(response.IncompleteFacets, field), len(buckets))
					for _, bucket := range buckets {
						require.EqualValues(t, 20, bucket.Count)
					}
				}
			})
		})
	}
}
