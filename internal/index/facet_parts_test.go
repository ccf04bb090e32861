package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/test/testtier"
)

// Each stable seller has several rows. Between the slices of the count, the sellers with one row are deleted,
// and compactions move the stable ones to lower IDs, within a part and between parts.
func TestFacetAboveTheScanBudgetIsExactWhileKeywordIDsChange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const sellerCount, stableInterval = 24000, 40
	var rows, stableRows []Change
	values := []string{"absent"}
	for i := range sellerCount {
		rows = append(rows, newSellerRow(i, "c", fmt.Sprint(i)))
		if i%stableInterval == 0 {
			values = append(values, fmt.Sprint(i))
			for range 1 + i%7 {
				stableRows = append(stableRows, newSellerRow(sellerCount+len(stableRows), "c", fmt.Sprint(i)))
			}
		}
	}
	rows = append(rows, stableRows...)
	for _, deletesPerSlice := range []int{0, 30, 200, 1500} {
		for _, facet := range []Facet{
			{Field: sellerField, Limit: 10}, {Field: sellerField, Limit: len(values) - 1}, {Field: sellerField, Values: values},
		} {
			config := newConfig(t, 4, 32<<20)
			config.ScanBudget = memory.NewBudget("scan memory", int64(300<<10+600*facet.Limit))
			x := newIndex(t, config)
			require.NoError(t, x.Apply(rows))
			require.Greater(t, len(x.table.PartitionFacet(facet, int(config.ScanBudget.Limit()))), 4)
			visitedCount := 0
			ctx := editingContext{t.Context(), func() {
				var deletes []Change
				for ; len(deletes) < deletesPerSlice && visitedCount < sellerCount; visitedCount++ {
					if number := sellerCount - 1 - visitedCount; number%stableInterval != 0 {
						// The offset puts the free IDs below those that a compaction moves.
						deletes = append(deletes, Change{Key: getKey((number + 20000) % sellerCount), Version: 2, Deleted: true})
					}
				}
				require.NoError(t, x.Apply(deletes))
				require.NoError(t, x.rows.RunExclusive(func() error {
					for range deletes {
						x.table.CompactKeywords(1, 0)
					}
					return nil
				}))
			}}
			result, err := x.CountFacets(ctx, fullScope, []Facet{facet})
			require.NoError(t, err)
			require.Equal(t, computeFacetCounts(facet, rows), result.Facets[0], "%d deletes per slice", deletesPerSlice)
			require.Zero(t, config.ScanBudget.Used())
		}
	}
}
