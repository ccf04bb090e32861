package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

func TestSampledFacetsAreUnbiasedForEveryPlan(t *testing.T) {
	const rowCount, sampleSize = 64_000, 1000
	x := newIndex(t, newConfig(t, 4, 64<<20))
	changes := make([]Change, rowCount)
	for i := range changes {
		// A fixed stride would see one category, and the first rows one seller.
		changes[i] = newSellerRow(i, fmt.Sprint(i%4), fmt.Sprint(i*4/rowCount))
	}
	require.NoError(t, x.Apply(changes))
	var profile rowtable.Profile
	for _, matchCount := range []int{rowCount, rowCount / 2, 6000, 2600, sampleSize} {
		scope := newScope(newRangeCondition(priceField, 0, int64(matchCount)))
		scope.Profile = &profile
		facets := []Facet{{Field: categoryField, Limit: 4}, {Field: sellerField, Limit: 4}}
		exact, err := x.CountFacets(t.Context(), scope, facets)
		require.NoError(t, err)
		estimated, err := x.EstimateFacets(t.Context(), scope, facets, sampleSize)
		require.NoError(t, err)
		count, err := x.EstimateCount(t.Context(), scope, sampleSize)
		require.NoError(t, err)
		require.InEpsilon(t, exact.Count, count, 0.05)
		if exact.Count <= sampleSize {
			require.Equal(t, exact, estimated)
		}
		for i, facet := range exact.Facets {
			require.ElementsMatch(t, facet.Values, estimated.Facets[i].Values)
			for j, expected := range facet.Counts {
				require.InEpsilon(t, expected, estimated.Facets[i].Counts[j], 0.15)
			}
		}
	}
	require.Contains(t, profile.Plans, "sample")
}

func TestSampleGrowsUntilItExceedsItsSize(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 64<<20))
	changes := make([]Change, 16_000)
	for i := range changes {
		changes[i] = newSellerRow(i, "a", "b")
	}
	require.NoError(t, x.Apply(changes))
	// The callback counts far fewer matches than the estimate for the scope.
	for _, matchCount := range []int{0, 100, 101, 900} {
		sampledCount := 0
		sample, err := x.countSample(t.Context(), Scope{Ranges: []record.Range{record.FullRange}}, 100,
			func(scope Scope) (int, error) {
				sampledCount = matchCount >> scope.Sample
				return sampledCount, nil
			})
		require.NoError(t, err)
		require.True(t, sample == 0 || sampledCount > 100)
		require.Equal(t, matchCount == 900, sample > 0)
	}
}
