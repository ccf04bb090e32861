package coordinator

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/test/testtier"
)

var byPrice = &lagboundv1.OrderBy{Field: "price"}

func (f *fixture) queryPage(message *lagboundv1.QueryRequest) (ids []string, nextCursor string) {
	f.t.Helper()
	response, err := f.Query(f.t.Context(), message)
	require.NoError(f.t, err)
	if response.NextCursor != "" {
		require.Len(f.t, response.Records, int(message.GetLimit()))
	}
	return extractIDs(response.Records), response.NextCursor
}

func (f *fixture) queryAllPages(message *lagboundv1.QueryRequest, betweenPages func()) (all []string) {
	f.t.Helper()
	for {
		var ids []string
		ids, message.Cursor = f.queryPage(message)
		if all = append(all, ids...); message.Cursor == "" {
			return all
		}
		betweenPages()
	}
}

func TestPagingFollowsOrderWithAbsentValuesLast(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 6)
		f.loadListings(99)
		f.mustWrite(&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "unpriced"})
		listAll := func(order *lagboundv1.OrderBy) []string {
			return f.queryAllPages(&lagboundv1.QueryRequest{OrderBy: order, Limit: new(uint32(10))}, func() {})
		}
		expected := append(listIDs(0, 99), "unpriced")
		require.Equal(t, expected, listAll(byPrice))
		require.ElementsMatch(t, expected, listAll(nil))
		slices.Reverse(expected[:99])
		require.Equal(t, expected, listAll(&lagboundv1.OrderBy{Field: "price", Descending: true}))
	})
}

func TestFirstOrderedPageIsStrongAndLaterOnesCarryItsWatermarks(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(30)
		f.queryAllPages(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: new(uint32(10))}, func() {
			f.mustWrite(newDelete("absent"))
		})
		calls := takeCalls[*peerpb.QueryRequest](f)[1]
		require.Len(t, calls, 3)
		require.True(t, calls[0].Scope.Strong)
		require.False(t, calls[2].Scope.Strong)
		require.Len(t, calls[2].Scope.MinWatermarks, 1)
		require.EqualValues(t, 30, calls[2].Scope.MinWatermarks[0].Sequence)
	})
}

func TestQueryEvaluatesCurrentVersions(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3)
		f.loadListings(100)
		message := &lagboundv1.QueryRequest{OrderBy: byPrice, Filter: newPriceFilter(90), Limit: new(uint32(5))}
		_, message.Cursor = f.queryPage(message)
		f.change((*fakeData).freezeIndex)
		// m5 moves before the cursor, m6 beyond the frontier, and m7 out of the filter.
		f.mustWrite(newClearingPut("m5", -1), newClearingPut("m6", 80), newClearingPut("m7", 900), newDelete("m8"))
		ids, _ := f.queryPage(message)
		require.Equal(t, listIDs(9, 14), ids)
	})
}

// Between two scans, a row moves from beyond the first scan to before its end.
func TestRescanFindsRowThatMovedBehindScanPosition(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(100)
		f.deleteUnindexed(20)
		f.change(func(data *fakeData) {
			price, _ := f.metadata.state.Load().Schema.FindField("price")
			data.afterCall = func(fakeCall) error {
				key := record.NewKey("m99")
				row := data.rows[key]
				row.base.Fields = record.Fields(nil).Append(price.ID, record.NewInt64(1))
				data.rows[key], data.frozenIndex[key] = row, row
				return nil
			}
		})
		ids, _ := f.queryPage(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: new(uint32(3))})
		require.Equal(t, []string{"m99", "m20", "m21"}, ids)
	})
}

func TestPagingReturnsEachUnchangedRecordOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 6)
				f.loadListings(400)
				random := rand.New(rand.NewPCG(seed, 0))
				isChanged := map[string]bool{}
				ids := f.queryAllPages(&lagboundv1.QueryRequest{OrderBy: byPrice, Limit: new(1 + random.Uint32N(40))}, func() {
					if random.IntN(3) == 0 {
						f.change((*fakeData).freezeIndex)
					}
					if random.IntN(10) == 0 {
						f.change(func(data *fakeData) { data.splitShard(random.IntN(len(data.shards))) })
					}
					for range 4 {
						repriced, deleted := fmt.Sprint("m", random.IntN(400)), fmt.Sprint("m", random.IntN(400))
						isChanged[repriced], isChanged[deleted] = true, true
						f.mustWrite(newClearingPut(repriced, random.Int64N(400)), newDelete(deleted))
					}
				})
				checkChanged := func(id string) bool { return isChanged[id] }
				require.Equal(t, slices.DeleteFunc(listIDs(0, 400), checkChanged), slices.DeleteFunc(ids, checkChanged))
			})
		})
	}
}
