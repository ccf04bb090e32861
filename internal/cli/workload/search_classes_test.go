package workload

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestSearchClassesHaveTheSharesInTheirNames(t *testing.T) {
	testtier.RequireIntegration(t)
	const listingCount, searchCount = 50_000, 20
	for name, sellerShare := range map[string]float64{"clustered": 0.06, "hard": 0.03, "isotropic": 0.03} {
		dataset, err := NewSyntheticDataset(name, 1, 8)
		require.NoError(t, err)
		g, random := NewGenerator(Config{Seed: 1, Dataset: dataset, PartitionCount: 1}), rand.New(rand.NewPCG(1, 2))
		listings := make([]Fields, listingCount)
		for slot := range listings {
			listings[slot] = g.ComputeFields(Listing{Identity: Identity{Slot: uint32(slot)}})
		}
		expected := []float64{1, 0.09, 0.09, 0.01, 0.01, 0.1, 0.33, 0.1, 0.01, 0.001, 0.009, 0.009, 0.0001, sellerShare}
		for i, class := range g.ListSearchClasses() {
			matchCount := countMatches(class, random, searchCount, listings)
			require.InEpsilon(t, expected[i], float64(matchCount)/listingCount/searchCount, 0.25, "%s: %s", name, class.Name)
		}
	}
}

func TestUnknownDatasetIsRejected(t *testing.T) {
	_, err := NewSyntheticDataset("uniform", 1, 8)
	require.ErrorContains(t, err, `data set "uniform" is unknown`)
}

// countMatches sums the matches among listings over searchCount searches of class.
func countMatches(class SearchClass, random *rand.Rand, searchCount int, listings []Fields) (matchCount int) {
	for range searchCount {
		filter := class.Draw(random).Filter
		for _, fields := range listings {
			if filter.Matches(fields) {
				matchCount++
			}
		}
	}
	return matchCount
}
