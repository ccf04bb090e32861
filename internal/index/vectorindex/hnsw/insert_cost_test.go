package hnsw

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

// newSerialFixture has one worker, so that its graph is deterministic.
func newSerialFixture(t *testing.T, dimensions int) *fixture {
	config := newConfig(vector.Cosine, dimensions)
	config.Workers = 1
	return newFixture(t, config)
}

// measureMeanVisits inserts embeddings in the graph of newSerialFixture.
func (f *fixture) measureMeanVisits(embeddings [][]float32) int {
	budget := &f.workers[0].visitBudget
	previousCount := budget.usedCount
	f.insertEmbeddings(embeddings)
	return (budget.usedCount - previousCount) / len(embeddings)
}

func TestInsertsAmongTombstonesHaveBoundedCost(t *testing.T) {
	testtier.RequireIntegration(t)
	for _, isSweeping := range []bool{false, true} {
		f := newSerialFixture(t, 16)
		f.insertGenerated(10_000)
		usualVisits := f.measureMeanVisits(f.generateEmbeddings(300))
		f.deleteSlots(f.pickRandomSlots(len(f.liveSlots) - 20))
		if isSweeping {
			require.False(t, f.Reclaim(0))
		}
		embeddings := f.generateEmbeddings(300)
		require.Less(t, f.measureMeanVisits(embeddings), 3*usualVisits)
		f.requireRecall(embeddings, 0.95)
		f.reclaimAll()
		f.requireRecall(embeddings, 0.95)
		f.requireHealthy(0.95)
	}
}

func TestInsertsBetweenClustersHaveBoundedCost(t *testing.T) {
	testtier.RequireIntegration(t)
	const dimensions = 64
	f := newSerialFixture(t, dimensions)
	generateOutliers := func(count int) (embeddings [][]float32) {
		for range count {
			embeddings = append(embeddings, f.addNoise(make([]float32, dimensions), 1))
		}
		return embeddings
	}
	centers := generateOutliers(500)
	for range 100 {
		var members [][]float32
		for _, center := range centers {
			members = append(members, f.addNoise(center, 0.2))
		}
		f.insertEmbeddings(members)
	}
	require.Less(t, f.measureMeanVisits(generateOutliers(1000)), maxMeanVisits*11/10)
	f.requireRecall(centers, 0.95)
	requireInvariants(t, f.Graph)
}
