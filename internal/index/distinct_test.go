package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/test/testtier"
)

// A relistFixture has the prices from 0 up to relistRowCount. Those below relistedEnd are relisted, those
// below matchEnd are in its walks, and those from purgedStart on are deleted to make a compaction move rows.
const relistedEnd, matchEnd, purgedStart, relistRowCount = 400, 12_000, 30_000, 60_000

// relistFixture is an index in which some keys are deleted and created again before each slice of a read.
type relistFixture struct {
	index *Index
	ctx   context.Context
}

func newRelistFixture(t *testing.T, compactionSliceCount int) relistFixture {
	x, random := newIndex(t, newConfig(t, 4, 64<<20)), rand.New(rand.NewPCG(1, 2))
	applyChanges := func(first, end int, isDeleted bool) {
		var changes []Change
		for _, offset := range random.Perm(end - first) {
			change := newSellerRow(first+offset, "c", fmt.Sprint("s", min(first+offset, relistedEnd)))
			change.Deleted = isDeleted
			changes = append(changes, change)
		}
		require.NoError(t, x.Apply(changes))
	}
	applyChanges(0, relistRowCount, false)
	if compactionSliceCount > 0 {
		applyChanges(purgedStart, relistRowCount, true)
	}
	return relistFixture{x, editingContext{t.Context(), func() {
		applyChanges(0, relistedEnd, true)
		forceCompaction(t, x, compactionSliceCount)
		applyChanges(0, relistedEnd, false)
		forceCompaction(t, x, compactionSliceCount)
	}}}
}

// runWithAndWithoutCompaction calls check with a new fixture for several speeds of the compaction.
func runWithAndWithoutCompaction(t *testing.T, check func(*testing.T, relistFixture)) {
	t.Parallel()
	for _, sliceCount := range []int{0, 4, 40} {
		t.Run(fmt.Sprintf("%d compaction slices", sliceCount), func(t *testing.T) {
			f := newRelistFixture(t, sliceCount)
			check(t, f)
			require.Equal(t, sliceCount > 0, f.index.table.GetRowLimit() < relistRowCount)
		})
	}
}

func TestCountIncludesARecreatedKeyAtMostOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithAndWithoutCompaction(t, func(t *testing.T, f relistFixture) {
		// The filter matches half of the relisted keys, and a row without values, which only a scan finds.
		require.NoError(t, f.index.Apply([]Change{{Key: getKey(relistRowCount)}}))
		var oddPrices []record.Value
		for price := int64(1); price < relistedEnd; price += 2 {
			oddPrices = append(oddPrices, record.NewInt64(price))
		}
		scope := newScope(record.Condition{Field: priceField, NotIn: oddPrices},
			record.Condition{Field: categoryField, NotIn: []record.Value{record.NewKeyword("other")}},
			record.Condition{Field: sellerField, NotIn: []record.Value{record.NewKeyword(fmt.Sprint("s", relistedEnd))}})
		for range 20 {
			count, err := f.index.Count(f.ctx, scope)
			require.NoError(t, err)
			require.LessOrEqual(t, count, relistedEnd/2+1)
		}
	})
}

func TestFacetsIncludeARecreatedKeyAtMostOnceAndEveryOtherKey(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithAndWithoutCompaction(t, func(t *testing.T, f relistFixture) {
		facet := Facet{Field: priceField}
		for price := range int64(relistedEnd) {
			facet.Boundaries = append(facet.Boundaries, price+1)
		}
		facet.Boundaries = append(facet.Boundaries, purgedStart)
		result, err := f.index.CountFacets(f.ctx, fullScope, []Facet{facet})
		require.NoError(t, err)
		counts := result.Facets[0].Counts
		require.LessOrEqual(t, slices.Max(counts[:relistedEnd]), uint32(1))
		require.EqualValues(t, purgedStart-relistedEnd, counts[relistedEnd])
	})
}

func TestWalkIncludesARecreatedKeyAtMostOnceAndEveryOtherKey(t *testing.T) {
	testtier.RequireIntegration(t)
	runWithAndWithoutCompaction(t, func(t *testing.T, f relistFixture) {
		r, err := f.index.rows.OpenReader(f.ctx, &fullScope, 0)
		require.NoError(t, err)
		defer r.Close()
		var plan rowtable.CollectionPlan
		require.NoError(t, r.BeginDistinct(newScope(newRangeCondition(priceField, 0, matchEnd)), func() error {
			r.Matcher.Estimate()
			plan.Walk = r.Matcher.NewCandidateWalk(nil)
			return nil
		}))
		counts := map[record.Key]int{}
		require.NoError(t, r.CollectDistinctRows(plan, func(rows []uint32) {
			for _, row := range rows {
				counts[f.index.table.GetKey(row)]++
			}
		}))
		for number := range matchEnd {
			count := counts[getKey(number)]
			require.True(t, count == 1 || count == 0 && number < relistedEnd, "listing %d has count %d", number, count)
		}
	})
}
