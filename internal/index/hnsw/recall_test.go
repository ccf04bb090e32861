package hnsw

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index/planner"
)

func TestDistantQueriesKeepRecall(t *testing.T) {
	for _, metric := range []vector.Metric{vector.Cosine, vector.L2} {
		f := newFixture(t, newConfig(metric, 64))
		f.insertGenerated(4000)
		queries := make([][]float32, 100)
		for i := range queries {
			queries[i] = f.addNoise(make([]float32, 64), 1)
		}
		f.requireRecall(queries, 0.98)
	}
}

func TestHighIntrinsicDimensionKeepsRecall(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 64))
	embeddings := make([][]float32, 5100)
	for i := range embeddings {
		embeddings[i] = f.addNoise(f.clusters[i%2][0], 0.5)
	}
	f.insertEmbeddings(embeddings[100:])
	f.requireRecall(embeddings[:100], 0.95)
}

func TestLimitedSearchStopsInLargeDeletedRegion(t *testing.T) {
	const maxDeletedRegion = 2048
	f := newFixture(t, newConfig(vector.Cosine, 16))
	f.insertGenerated(2 * maxDeletedRegion)
	query := f.embeddings[0]
	f.deleteSlots(f.findNearest(query, maxDeletedRegion*3/2))
	searcher := f.AcquireSearcher(query)
	defer searcher.Release()
	_, complete := searcher.Search(nil, resultCount, maxDeletedRegion)
	require.False(t, complete)
}

func TestLimitedEffortStillWidensDistantQueries(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 64))
	f.insertGenerated(4000)
	f.clientEf = 20
	queries := f.generateEmbeddings(100)
	require.GreaterOrEqual(t, f.measureRecall(queries, f.computeLimits(queries), f.clientEf), 0.95)
	for i := range queries {
		queries[i] = f.addNoise(make([]float32, 64), 1)
	}
	require.GreaterOrEqual(t, f.measureRecall(queries, f.computeLimits(queries), f.clientEf), 0.95)
}

// Most clusters of this dataset are too small to be found by a usual search.
func TestSearchFindsEachInsertedEmbedding(t *testing.T) {
	if isRaceEnabled {
		t.Skip("this test has one goroutine, and is slow under the race detector")
	}
	config := newConfig(vector.Cosine, 256)
	config.Workers = 1
	f := newFixture(t, config)
	source := workload.NewGenerator(workload.Config{Seed: 1, Dataset: workload.NewClusteredDataset(1, config.Dimensions), PartitionCount: 1})
	embeddings := make([][]float32, 30_000)
	for i := range embeddings {
		embeddings[i] = source.ComputeQuery(uint64(i))
	}
	missedCount := 0
	for _, slot := range f.insertEmbeddings(embeddings)[20_000:] {
		missedCount += convertToInt(searchGraph(f.Graph, f.embeddings[slot], planner.DefaultEf)[0].Slot != slot)
	}
	require.LessOrEqual(t, missedCount, 2)
}
