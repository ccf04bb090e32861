package hnsw

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestNewRejectsInvalidConfig(t *testing.T) {
	changes := map[string]func(*Config){
		"dimensions is 0":    func(c *Config) { c.Dimensions = 0 },
		"dimensions is 4097": func(c *Config) { c.Dimensions = 4097 },
		"metric is 9":        func(c *Config) { c.Metric = 9 },
		"MaxSlots is 0":      func(c *Config) { c.MaxSlots = 0 },
		"no Budget":          func(c *Config) { c.Budget = nil },
	}
	for message, change := range changes {
		config := newConfig(vector.L2, 8)
		change(&config)
		_, err := New(config)
		require.ErrorContains(t, err, message)
	}
}

func TestRecallForEachMetricAndMagnitude(t *testing.T) {
	for _, metric := range allMetrics {
		for _, magnitude := range []float32{1e-18, 1, 1e17} {
			f := newFixture(t, newConfig(metric, 70))
			embeddings := f.generateEmbeddings(1050)
			for _, embedding := range embeddings {
				scale := magnitude * (1 + f.random.Float32())
				for i := range embedding {
					embedding[i] *= scale
				}
			}
			f.insertEmbeddings(embeddings[:1000])
			requireInvariants(t, f.Graph)
			f.requireRecall(embeddings[1000:], 0.95)
		}
	}
}

func TestExtremeEmbeddingsStayReachable(t *testing.T) {
	values := []float32{0, 1, -1, math.MaxFloat32, -math.MaxFloat32, math.SmallestNonzeroFloat32, 1e-30, -1e30}
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, 4))
		embeddings := [][]float32{make([]float32, 4)}
		for range 1000 {
			embedding := make([]float32, 4)
			for i := range embedding {
				embedding[i] = values[f.random.IntN(len(values))]
			}
			embeddings = append(embeddings, embedding)
		}
		f.insertEmbeddings(embeddings)
		f.deleteSlots(f.pickRandomSlots(len(f.liveSlots) / 3))
		f.reclaimAll()
		requireInvariants(t, f.Graph)
		for _, query := range embeddings[:20] {
			require.Len(t, searchGraph(f.Graph, query, len(embeddings)), len(f.liveSlots))
		}
	}
}

func TestCopiesShareOneSlot(t *testing.T) {
	testtier.RequireIntegration(t)
	otherCount := 50_000
	if testtier.IsRaceBuild() {
		otherCount = 5000
	}
	f := newFixture(t, newConfig(vector.Cosine, 16))
	original := f.generateEmbeddings(1)
	require.Equal(t, make([]uint32, 5000), f.insertEmbeddings(slices.Repeat(original, 5000)))
	f.insertGenerated(otherCount)
	require.Equal(t, []uint32{0}, f.insertEmbeddings(original))
	require.Equal(t, otherCount+1, f.GetStats().SlotCount)
	require.Equal(t, uint32(0), searchGraph(f.Graph, original[0], 40)[0].Slot)
	f.requireHealthy(0.95)

	f.deleteSlots([]uint32{0})
	require.Equal(t, []uint32{uint32(otherCount + 1)}, f.insertEmbeddings(original), "a tombstone is not shared")
}

func TestRepeatedlyReinsertedEmbeddingIsFound(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 16))
	f.insertGenerated(1000)
	embedding := f.generateEmbeddings(1)
	for range 500 {
		slots := f.insertEmbeddings(embedding)
		require.Equal(t, slots[0], searchGraph(f.Graph, embedding[0], 40)[0].Slot)
		f.deleteSlots(slots)
	}
	f.requireHealthy(0.95)
	f.reclaimAll()
	f.requireHealthy(0.95)
}

func TestNearIdenticalBatchLinksToItself(t *testing.T) {
	f := newFixture(t, newConfig(vector.L2, 16))
	embeddings := make([][]float32, 1050)
	for i := range embeddings {
		embeddings[i] = f.addNoise(f.clusters[0][0], 0.05)
	}
	f.insertEmbeddings(embeddings[:1000])
	requireInvariants(t, f.Graph)
	// Quantization limits recall here, so the reference is a search of every slot.
	queries := embeddings[1000:]
	limits := f.computeLimits(queries)
	require.InDelta(t, f.measureRecall(queries, limits, 1000), f.measureRecall(queries, limits, 40), 0.02)
}

// All edges of a star lead to its center, which cannot be the parent of all.
func TestStarStaysReachable(t *testing.T) {
	const dimensions = 300
	f := newFixture(t, newConfig(vector.L2, dimensions))
	embeddings := make([][]float32, 2*dimensions+1)
	for i := range embeddings {
		if embeddings[i] = make([]float32, dimensions); i > 0 {
			embeddings[i][i%dimensions] = float32((i-1)/dimensions*2 - 1)
		}
	}
	f.insertEmbeddings(embeddings)
	requireInvariants(t, f.Graph)
	f.deleteSlots(f.liveSlots[:200])
	f.reclaimAll()
	requireInvariants(t, f.Graph)
}

func TestAttachBelowSucceedsInAnyOrder(t *testing.T) {
	f := newFixture(t, newConfig(vector.L2, 8))
	f.insertGenerated(1000)
	for _, slot := range f.liveSlots {
		f.edges.getRow(slot, 0).setEdges(nil)
	}
	require.Equal(t, 999, f.CountUnreachable(nil))
	root, _ := f.getEntries()
	for _, slot := range f.pickRandomSlots(1000) {
		if slot != root {
			f.workers[0].attachBelow(root, slot)
		}
	}
	requireInvariants(t, f.Graph)
}

func TestFailedBatchInsertsNothing(t *testing.T) {
	limitedSlots, limitedBudget := newConfig(vector.L2, 64), newConfig(vector.L2, 64)
	limitedSlots.MaxSlots, limitedBudget.Budget = 1000, memory.NewBudget("graph", 1300<<10)
	for _, config := range []Config{limitedSlots, limitedBudget} {
		f := newFixture(t, config)
		f.insertGenerated(500)
		embeddings, slots := f.generateEmbeddings(5000), make([]uint32, 5000)
		require.ErrorIs(t, f.InsertBatch(embeddings, nil, slots), memory.ErrExhausted)
		require.ErrorContains(t, f.InsertBatch([][]float32{embeddings[0], {1}}, nil, slots), "has 1 dimensions, expected 64")
		require.False(t, f.IsLive(500))
		f.requireHealthy(0.95)

		f.insertEmbeddings(embeddings[:f.GetStats().FreeCount])
		require.Zero(t, f.GetStats().FreeCount)
		f.requireHealthy(0.95)
		f.Close()
		require.Zero(t, config.Budget.Used())
	}
}

func TestEstimateBytesEqualsCharges(t *testing.T) {
	const slotCount = 100_000
	for i, dimensions := range []int{1, 64, 100} {
		config := newConfig(allMetrics[i], dimensions)
		config.MaxSlots += i
		f := newFixture(t, config)
		f.slots.count.Store(slotCount - 1)
		require.NoError(t, f.growSlots(f.slots.getCount()+1))
		require.Equal(t, config.EstimateBytes(slotCount, f.codes.GetFormat()), config.Budget.Used())
	}
}

func TestScansApproximateAndBoundExactDistances(t *testing.T) {
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, 64))
		f.insertGenerated(3*scanBatchSize + 5)
		query := f.generateEmbeddings(1)[0]
		distances, bounds := make([]float32, len(f.liveSlots)), make([]float32, len(f.liveSlots))
		searcher := f.AcquireSearcher(query)
		searcher.ComputeDistances(f.liveSlots, distances)
		searcher.ComputeLowerBounds(f.liveSlots, bounds)
		require.Panics(t, func() { searcher.ComputeDistances([]uint32{NoSlot}, distances) })
		searcher.Release()
		tolerance := map[vector.Metric]float64{vector.Cosine: 0.01, vector.L2: 0.1, vector.Dot: 1}[metric]
		for i, slot := range f.liveSlots {
			exact := f.computeDistance(query, slot)
			require.InDelta(t, exact, distances[i], tolerance)
			require.LessOrEqual(t, bounds[i], exact)
			require.InDelta(t, exact, bounds[i], 4*tolerance)
		}
	}
}

func TestCountUnreachableIsExactWhileGraphChanges(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 8))
	f.insertGenerated(3000)
	f.reachability.sliceLength = 200
	yieldCount := 0
	for range 5 {
		require.Zero(t, f.CountUnreachable(func() {
			root, _ := f.getEntries()
			f.deleteSlots(append(f.pickRandomSlots(10), root))
			f.insertGenerated(11)
			for range 40 {
				f.Reclaim(0)
			}
			yieldCount++
		}))
	}
	require.Greater(t, yieldCount, 50)
}
