package coordinator

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/test/testtier"
)

// searchAllPages calls afterPage with the ids of each page, and returns those of all.
func (f *fixture) searchAllPages(message *lagboundv1.SearchRequest, afterPage func(ids []string)) (ids []string) {
	f.t.Helper()
	for message.Embedding = origin; ; {
		response, err := f.Search(f.t.Context(), message)
		require.NoError(f.t, err)
		ids, message.Cursor = append(ids, extractIDs(response.Records)...), response.NextCursor
		if message.Cursor == "" {
			return ids
		}
		afterPage(extractIDs(response.Records))
	}
}

func TestPagesRepeatNoRecordThatMovesAway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 5)
		f.loadListings(1200)
		depth := 0
		ids := f.searchAllPages(&lagboundv1.SearchRequest{K: new(uint32(40))}, func(ids []string) {
			depth += len(ids)
			f.mustWrite(newPut(ids[0], 1, float32(depth+5), 0, 0, 0), newDelete(ids[1]))
		})
		require.Equal(t, listIDs(0, 1000), ids)
	})
}

func TestPagesListEveryTie(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4)
		for _, id := range listIDs(0, 95) {
			f.mustWrite(newPut(id, 1, 1, 0, 0, 0))
		}
		f.change(func(data *fakeData) { data.distanceNoise = 0.01 })
		for _, isExact := range []bool{false, true} {
			require.ElementsMatch(t, listIDs(0, 95), f.searchAllPages(&lagboundv1.SearchRequest{Exact: isExact}, func([]string) {}))
		}
	})
}

func TestLaterPageReadsNoRecordOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(104)
		var earlierIDs []string
		f.searchAllPages(&lagboundv1.SearchRequest{}, func(ids []string) {
			require.Len(t, takeCalls[*peerpb.SearchRequest](f)[1], 1)
			reads := takeCalls[*peerpb.ReadRequest](f)[1]
			require.Len(t, reads, 1)
			require.LessOrEqual(t, len(reads[0].Keys), 14*record.KeySize)
			for _, id := range earlierIDs {
				key := record.NewKey(id)
				require.NotContains(t, string(reads[0].Keys), string(key[:]), "record %s of an earlier page", id)
			}
			earlierIDs = append(earlierIDs, ids...)
		})
	})
}

func TestSearchCursorBelongsToItsRequest(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(30)
		first, err := f.Search(t.Context(), &lagboundv1.SearchRequest{Embedding: origin})
		require.NoError(t, err)
		query, err := f.Query(t.Context(), &lagboundv1.QueryRequest{Limit: new(uint32(1))})
		require.NoError(t, err)
		for message, expected := range map[*lagboundv1.SearchRequest]string{
			{Embedding: []float32{1, 0, 0, 0}}:                                 "belongs to another",
			{LikeId: "m0"}:                                                     "belongs to another",
			{Embedding: origin, Filter: newPriceFilter(99)}:                    "belongs to another",
			{Embedding: origin, GroupBy: &lagboundv1.GroupBy{Field: "seller"}}: "belongs to another",
			{Embedding: origin, Cursor: query.NextCursor}:                      "expected the unchanged cursor",
			{Embedding: origin, Cursor: first.NextCursor[:40]}:                 "expected the unchanged cursor",
		} {
			continued := &lagboundv1.SearchRequest{Cursor: first.NextCursor}
			proto.Merge(continued, message)
			_, err := f.Search(t.Context(), continued)
			require.Contains(t, requireCode(t, apierror.InvalidArgument, err).Message, expected)
		}
		require.Equal(t, listIDs(10, 13),
			f.searchOrigin(&lagboundv1.SearchRequest{Cursor: first.NextCursor, K: new(uint32(3)), Exact: true}))
	})
}

// The index misses deletes that empty whole groups of candidates. Nodes of release 0.3.0 limit no group.
func TestGroupedPagesEqualTheReference(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range 12 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, random := newFixture(t, 1+4*(seed%2)), rand.New(rand.NewPCG(uint64(seed), 1))
				sellers := make([]string, 400)
				f.loadSellers(len(sellers), func(i int) string {
					if random.IntN(40) > 0 {
						sellers[i] = fmt.Sprint("s", random.IntN(2+i*i/5000))
					}
					return sellers[i]
				})
				if seed%3 > 0 {
					f.buildRealIndex()
				}
				deletedCount, limit := random.IntN(2)*150, uint32(1+random.IntN(3))
				f.deleteUnindexed(deletedCount)
				var expected []string
				counts := map[string]uint32{}
				for i := deletedCount; i < len(sellers); i++ {
					counts[sellers[i]]++
					if sellers[i] == "" || counts[sellers[i]] <= limit {
						expected = append(expected, fmt.Sprint("m", i))
					}
				}
				for _, k := range []uint32{7, 1000} {
					message := &lagboundv1.SearchRequest{K: &k, GroupBy: &lagboundv1.GroupBy{Field: "seller", Limit: &limit}}
					require.Equal(t, expected, f.searchAllPages(message, func([]string) {}))
					message.Exact = true
					require.Equal(t, expected, f.searchAllPages(message, func([]string) {}))
				}
			})
		})
	}
}

func TestGroupsCostFewReadsWhereOneSellerOwnsTheNeighborhood(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadSellers(600, func(i int) string { return fmt.Sprint("s", max(i, 500)) })
		f.buildRealIndex()
		f.mustWrite(newListing(502, "s501"))
		response, err := f.Search(t.Context(), &lagboundv1.SearchRequest{
			LikeId: "m0", K: new(uint32(3)), GroupBy: &lagboundv1.GroupBy{Field: "seller"},
		})
		require.NoError(t, err)
		require.Equal(t, []string{"m1", "m501", "m503"}, extractIDs(response.Records))
		require.Len(t, takeCalls[*peerpb.SearchRequest](f)[1], 1)
		reads := takeCalls[*peerpb.ReadRequest](f)[1]
		require.Len(t, reads, 2)
		require.Len(t, reads[1].Keys, 11*record.KeySize)
	})
}
