package vectorindex_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/componenttest"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

const dimensions = 8

// generateValues returns one of three shared vectors once in eight calls.
func generateValues(random *rand.Rand) []float32 {
	if random.IntN(8) == 0 {
		random = rand.New(rand.NewPCG(random.Uint64N(3), 2))
	}
	values := make([]float32, dimensions)
	for i := range values {
		values[i] = float32(random.NormFloat64())
	}
	return values
}

// checkSearches requires that an exact search lists every embedding with a lower bound of its distance, and that an
// approximate one finds nearly all of the nearest.
func checkSearches(t *testing.T, c component.Component, scope rowtable.Scope, expected map[record.Key][]byte) {
	const resultCount, maxCodeError = 10, 0.2
	x, query := c.(*vectorindex.Index), generateValues(rand.New(rand.NewPCG(uint64(len(expected)), 1)))
	distances := map[record.Key]float32{}
	for key, embedding := range expected {
		distances[key] = vector.ComputeDistance(vector.L2, query, record.Embedding(embedding).Decode(nil))
	}
	search := func(limit int, isExact bool) []vectorindex.Candidate {
		candidates, err := x.Search(t.Context(),
			vectorindex.SearchRequest{Scope: scope, Embedding: query, Limit: limit, Exact: isExact})
		require.NoError(t, err)
		require.Len(t, candidates, min(limit, len(expected)))
		for _, candidate := range candidates {
			distance, isMatch := distances[candidate.Key]
			require.True(t, isMatch && (!isExact || candidate.Distance <= distance), "candidate %+v", candidate)
			require.InDelta(t, distance, candidate.Distance, maxCodeError)
		}
		return candidates
	}
	search(len(expected)+1, true)
	sorted := slices.Sorted(maps.Values(distances))
	for rank, candidate := range search(resultCount, false) {
		require.InDelta(t, sorted[rank], candidate.Distance, maxCodeError, "rank %d", rank)
	}
}

func TestComponent(t *testing.T) {
	componenttest.Run(t, componenttest.Subject{
		Kind:          vectorindex.Kind{Dimensions: dimensions, Metric: vector.L2},
		GenerateValue: func(random *rand.Rand) []byte { return record.Embedding{}.AppendValues(generateValues(random)) },
		CheckReads:    checkSearches,
	})
}
