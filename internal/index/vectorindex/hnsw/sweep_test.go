package hnsw

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestSweepKeepsRecallAndReusesSlots(t *testing.T) {
	const slotCount = 3000
	selections := map[string]func(f *fixture) []uint32{
		"8% random":  func(f *fixture) []uint32 { return f.pickRandomSlots(slotCount * 8 / 100) },
		"8% nearest": func(f *fixture) []uint32 { return f.findNearest(f.embeddings[0], slotCount*8/100) },
		"50%":        func(f *fixture) []uint32 { return f.pickRandomSlots(slotCount / 2) },
		"97%":        func(f *fixture) []uint32 { return f.pickRandomSlots(slotCount * 97 / 100) },
		"100%":       func(f *fixture) []uint32 { return f.pickRandomSlots(slotCount) },
	}
	for name, selectSlots := range selections {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, newConfig(vector.Cosine, 32))
			f.insertGenerated(slotCount)
			deleted := selectSlots(f)
			f.deleteSlots(deleted)
			require.Equal(t, Stats{LiveCount: slotCount - len(deleted), TombstoneCount: len(deleted), SlotCount: slotCount},
				f.GetStats())
			f.requireHealthy(0.95)

			f.reclaimAll()
			require.Equal(t, Stats{LiveCount: slotCount - len(deleted), FreeCount: len(deleted), SlotCount: slotCount}, f.GetStats())
			f.requireHealthy(0.95)

			f.insertGenerated(len(deleted))
			require.Equal(t, Stats{LiveCount: slotCount, SlotCount: slotCount}, f.GetStats())
			f.requireHealthy(0.95)
		})
	}
}

func TestSearchTraversesDeletedRegion(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(3000)
	query := f.embeddings[0]
	f.deleteSlots(f.findNearest(query, 1000))
	neighbors := searchGraph(f.Graph, query, resultCount)
	require.Len(t, neighbors, resultCount)
	for _, neighbor := range neighbors {
		require.True(t, f.IsLive(neighbor.Slot))
	}
}

func TestInsertsAmongTombstonesFindEachOther(t *testing.T) {
	for _, isSweeping := range []bool{false, true} {
		f := newFixture(t, newConfig(vector.Cosine, 16))
		f.insertGenerated(maxLinkVisits + 1000)
		f.deleteSlots(f.pickRandomSlots(len(f.liveSlots) - 2))
		if isSweeping {
			require.False(t, f.Reclaim(0))
		}
		f.insertGenerated(200)
		requireInvariants(t, f.Graph)
		f.reclaimAll()
		f.requireHealthy(0.95)
	}
}

// startQueries runs searches until the test ends, and checks that the slots
// that a searcher returns keep their generations and codes until its release.
func (f *fixture) startQueries() {
	var (
		group   sync.WaitGroup
		stopped atomic.Bool
	)
	for range 2 {
		queries := f.generateEmbeddings(64)
		group.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				searcher := f.AcquireSearcher(queries[i%len(queries)])
				neighbors, _ := searcher.Search(nil, 20, 0)
				slots, generations := make([]uint32, len(neighbors)), make([]uint8, len(neighbors))
				for j, neighbor := range neighbors {
					slots[j], generations[j] = neighbor.Slot, f.GetGeneration(neighbor.Slot)
				}
				time.Sleep(200 * time.Microsecond)
				distances := make([]float32, len(slots))
				searcher.ComputeDistances(slots, distances)
				for j, neighbor := range neighbors {
					assert.InDelta(f.t, neighbor.Distance, distances[j], 1e-6)
					assert.Equal(f.t, generations[j], f.GetGeneration(neighbor.Slot))
				}
				searcher.Release()
			}
		})
	}
	f.t.Cleanup(func() {
		stopped.Store(true)
		group.Wait()
	})
}

func TestDeleteEntryPointUntilEmptyThenRefill(t *testing.T) {
	f := newFixture(t, newConfig(vector.L2, 16))
	f.insertGenerated(400)
	f.startQueries()
	for len(f.liveSlots) > 0 {
		root, _ := f.getEntries()
		f.deleteSlots([]uint32{root})
		f.Reclaim(0)
		require.Zero(t, f.CountUnreachable(nil))
		f.reclaimAll()
		require.Len(t, searchGraph(f.Graph, f.clusters[0][0], 400), len(f.liveSlots))
	}
	require.Equal(t, Stats{FreeCount: 400, SlotCount: 400}, f.GetStats())
	f.insertGenerated(1000)
	f.requireHealthy(0.95)
}

func TestSearcherDelaysReuse(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 16))
	f.insertGenerated(100)
	embedding, generation := f.embeddings[5], f.GetGeneration(5)
	olderSearcher := f.AcquireSearcher(embedding)
	f.deleteSlots([]uint32{5})
	require.False(t, f.Reclaim(time.Minute))
	require.True(t, f.GetStats().SweepInProgress)
	require.Equal(t, []uint32{100}, f.insertEmbeddings(f.generateEmbeddings(1)))
	require.True(t, f.HasEmbedding(5, embedding))

	newerSearcher := f.AcquireSearcher(embedding)
	defer newerSearcher.Release()
	olderSearcher.Release()
	require.True(t, f.Reclaim(time.Minute))
	require.Equal(t, []uint32{5}, f.insertEmbeddings(f.generateEmbeddings(1)))
	require.NotEqual(t, generation, f.GetGeneration(5))
	require.False(t, f.HasEmbedding(5, embedding))
}

// replaceOldest replaces count slots, and advances the sweep if one is due.
func (f *fixture) replaceOldest(count int) {
	f.deleteSlots(f.liveSlots[:count])
	f.insertGenerated(count)
	if stats := f.GetStats(); stats.SweepInProgress || stats.TombstoneCount > stats.LiveCount*8/100 {
		f.Reclaim(2 * time.Millisecond)
	}
}

func TestChurnWithConcurrentQueries(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(2000)
	f.startQueries()
	for step := range 100 {
		f.replaceOldest(100)
		if step%10 == 0 {
			requireInvariants(t, f.Graph)
		}
	}
	f.requireHealthy(0.95)
	f.reclaimAll()
	f.requireHealthy(0.95)
}

func TestRandomOperationsKeepInvariants(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		metric := rapid.SampledFrom(allMetrics).Draw(r, "metric")
		config := newConfig(metric, rapid.SampledFrom([]int{1, 2, 8}).Draw(r, "dimensions"))
		config.MaxSlots, config.Seed =
			rapid.SampledFrom([]int{10_000, NarrowSlotLimit + 1}).Draw(r, "maxSlots"), rapid.Uint64().Draw(r, "seed")
		f := newFixture(t, config)
		defer f.Close()
		for range 10 {
			switch rapid.IntRange(0, 2).Draw(r, "operation") {
			case 0:
				f.insertGenerated(rapid.IntRange(1, 100).Draw(r, "insertCount"))
			case 1:
				f.deleteSlots(f.pickRandomSlots(rapid.IntRange(0, len(f.liveSlots)).Draw(r, "deleteCount")))
			case 2:
				for range rapid.IntRange(1, 6).Draw(r, "sliceCount") {
					f.Reclaim(0)
				}
			}
			requireInvariants(t, f.Graph)
			require.Len(r, searchGraph(f.Graph, f.clusters[0][0], 10_000), len(f.liveSlots))
		}
	})
}

func TestSteadyStateDoesNotAllocatePerSlot(t *testing.T) {
	if testtier.IsRaceBuild() {
		t.Skip("sync.Pool discards items at random under the race detector")
	}
	config := newConfig(vector.Cosine, 16)
	config.Workers = 1
	f := newFixture(t, config)
	f.insertGenerated(3000)
	embeddings, slots := f.generateEmbeddings(500), make([]uint32, 500)
	allocationCount := testing.AllocsPerRun(3, func() {
		require.NoError(t, f.InsertBatch(embeddings, nil, slots))
		f.Delete(slots...)
		require.True(t, f.Reclaim(time.Hour))
	})
	require.Less(t, allocationCount, 25.0)
}
