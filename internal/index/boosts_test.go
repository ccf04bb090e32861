package index

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/test/testtier"
)

func (m *model) generateBoosts() (boosts boost.List) {
	for range 1 + m.IntN(4) {
		b := boost.Boost{Kind: boost.Filter + boost.Kind(m.IntN(3)), Weight: []float64{-0.99, 0, 0.05, 0.5, 100}[m.IntN(5)]}
		if b.Kind == boost.Filter {
			b.Filter = m.generateFilter(0)
		} else {
			b.Field, b.Scale = []record.FieldID{expiresField, priceField}[m.IntN(2)], math.Pow(10, 4*m.Float64())
			b.Origin = m.generateValue(b.Field).Int64
		}
		boosts = append(boosts, b)
	}
	return boosts
}

func TestBoostedSearchesFollowTheModel(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newConfig(t, 8, 256<<20)
	x, m, profile := newIndex(t, config), newModel(1, config.Schema, 20_000), &rowtable.Profile{}
	require.NoError(t, x.Apply(m.generateChanges(20_000, 0)))
	fillCells(t, x)
	var foundCount, expectedCount float64
	for round := range 150 {
		require.NoError(t, x.Apply(m.generateChanges(20, 20)))
		request := SearchRequest{Scope: fullScope, Embedding: m.generateVector(), Limit: 1 + m.IntN(20)}
		if round%3 == 0 {
			request.Scope = m.generateScope()
		}
		request.Boosts, request.Profile = m.generateBoosts(), profile
		scorer, distances, sorted := request.Boosts.NewVectorScorer(vector.L2), map[record.Key]float64{}, []float64{}
		for _, row := range m.getMatches(request.Scope) {
			if len(row.Embedding) > 0 {
				score := scorer.ComputeBaseScore(float64(vector.ComputeDistance(vector.L2, request.Embedding, row.Embedding.Decode(nil))))
				distances[row.Key] = scorer.ConvertToDistance(score * request.Boosts.ComputeFactor(row.Key,
					&record.Record{Fields: row.Fields}))
				sorted = append(sorted, distances[row.Key])
			}
		}
		slices.Sort(sorted)
		for _, request.Exact = range []bool{false, true} {
			found, err := x.Search(t.Context(), request)
			require.NoError(t, err)
			require.True(t, slices.IsSortedFunc(found, vectorindex.CompareCandidates))
			require.Len(t, found, min(request.Limit, len(sorted)), "round %d", round)
			for i, candidate := range found {
				require.Contains(t, distances, candidate.Key)
				require.InDelta(t, distances[candidate.Key], candidate.Distance, 0.1)
				if request.Exact {
					require.LessOrEqual(t, float64(candidate.Distance), min(distances[candidate.Key], sorted[i])+1e-6, "round %d", round)
				} else if expectedCount++; distances[candidate.Key] <= sorted[len(found)-1]+0.01 {
					foundCount++
				}
			}
		}
	}
	require.Greater(t, foundCount/expectedCount, 0.99)
	require.Contains(t, profile.Plans, "graph")
	require.Greater(t, profile.Work["boost_rounds"], uint64(2*150+50), "many searches need a further round")
}
