package index

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// The plan's costs are those of a large index, where a wide traversal replaces the scan.
func TestWideTraversalFindsMatchesAroundExcludedCluster(t *testing.T) {
	t.Parallel()
	const queryCount = 20
	x, c := newIndex(t, newConfig(t, 32, 64<<20)), newCatalog(12_000, 32)
	c.fillIndex(t, x, true)
	wideCount := 0
	for cluster := range queryCount {
		request := SearchRequest{
			Scope:     newScope(record.Condition{Field: categoryField, NotIn: []record.Value{getCategory(cluster)}}),
			Embedding: c.generateVector(cluster), Limit: 10, Ef: c.rowCount,
		}
		expected, err := x.Search(t.Context(), request)
		require.NoError(t, err)

		r, err := x.openReader(t.Context(), 0)
		require.NoError(t, err)
		s := newSearch(r, &request)
		require.NoError(t, s.makePlans())
		s.traversal = traversalPlan{ef: 32, maxVisits: maxVisitCount, maxWideVisits: maxVisitCount, selectivity: 0.95, isFiltered: true, scanTests: math.Inf(1)}
		complete, err := s.traverseGraph()
		s.close()
		require.NoError(t, err)
		if complete && s.traversal.isWide {
			wideCount++
			require.Equal(t, expected, s.results.compact())
		}
	}
	require.Greater(t, wideCount, queryCount/2)
}
