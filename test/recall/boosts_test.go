package recall_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestBoostedSearchesAmongNearDuplicatesWithShortCodes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const minBoostedRecall = 0.98
	set := nearDuplicateCases[3]
	rows, classes := set.generate(t, rand.New(rand.NewPCG(1, 2)), 25_000)
	x := newIndex(t, newHalfFullBudget(t), set.metric, set.dimensions)
	insertRows(t, x, rows)
	require.True(t, hasShortCodes(t, x))
	boosted := convertFilter(workload.Filter{Price: workload.Range{End: 30}}).Filter
	boosts := boost.List{{Kind: boost.Filter, Filter: boosted, Weight: 0.001}}
	for _, class := range classes {
		foundCount, expectedCount := 0, 0
		for _, search := range class.searches {
			request := index.SearchRequest{
				Scope: convertFilter(search.Filter), Embedding: search.Embedding, Limit: resultCount, IsExhaustive: true,
			}
			request.Boosts = boosts
			expected, err := x.Search(t.Context(), request)
			require.NoError(t, err)
			request.Limit, request.IsExhaustive = candidateCount, false
			foundCount, expectedCount = foundCount+countFound(t, x, request, expected), expectedCount+len(expected)
		}
		assert.GreaterOrEqual(t, float64(foundCount)/float64(expectedCount), minBoostedRecall, class.name)
	}
}
