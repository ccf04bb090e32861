package hnsw

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

// rerankCount is the number of records that the coordinator reads for resultCount results.
const resultCount, rerankCount = 10, 14

var allMetrics = []vector.Metric{vector.Cosine, vector.L2, vector.Dot}

// generator produces embeddings in Zipf-sized clusters, each of which varies
// mostly within its own low-dimensional subspace.
type generator struct {
	random   *rand.Rand
	zipf     *rand.Zipf
	clusters [][][]float32 // the center, then the axes
}

func newGenerator(dimensions, clusterCount int) *generator {
	const axisCount = 16
	random := rand.New(rand.NewPCG(1, 2))
	g := &generator{random: random, zipf: rand.NewZipf(random, 1.01, 2, uint64(clusterCount-1))}
	for range clusterCount {
		cluster := make([][]float32, 1+axisCount)
		for i := range cluster {
			cluster[i] = g.addNoise(make([]float32, dimensions), 1)
		}
		g.clusters = append(g.clusters, cluster)
	}
	return g
}

func (g *generator) addNoise(embedding []float32, deviation float64) []float32 {
	result := make([]float32, len(embedding))
	for i, value := range embedding {
		result[i] = value + float32(deviation*g.random.NormFloat64())
	}
	return result
}

func (g *generator) generateEmbeddings(count int) [][]float32 {
	embeddings := make([][]float32, count)
	for i := range embeddings {
		cluster := g.clusters[g.zipf.Uint64()]
		embeddings[i] = g.addNoise(cluster[0], 0.1)
		for _, axis := range cluster[1:] {
			weight := float32(0.15 * g.random.NormFloat64())
			for j, value := range axis {
				embeddings[i][j] += weight * value
			}
		}
	}
	return embeddings
}

// fixture is a graph with a model of its live slots.
type fixture struct {
	*Graph
	*generator
	t          testing.TB
	embeddings [][]float32 // by slot
	liveSlots  []uint32    // oldest first
	// clientEf, unless it is 0, limits the rerank of measureRecall.
	clientEf int
}

func newConfig(metric vector.Metric, dimensions int) Config {
	return Config{
		Dimensions: dimensions, Metric: metric, MaxSlots: NarrowSlotLimit, Budget: memory.NewBudget("graph", 64<<30),
		Workers: 4, Seed: 7,
	}
}

func newFixture(t testing.TB, config Config) *fixture {
	graph, err := New(config)
	require.NoError(t, err)
	t.Cleanup(graph.Close)
	return &fixture{Graph: graph, generator: newGenerator(config.Dimensions, 30), t: t}
}

func (f *fixture) insertEmbeddings(embeddings [][]float32) []uint32 {
	return f.insertHinted(embeddings, nil)
}

func (f *fixture) insertHinted(embeddings [][]float32, hints []Hint) []uint32 {
	slots := make([]uint32, len(embeddings))
	require.NoError(f.t, f.InsertBatch(embeddings, hints, slots))
	f.embeddings = append(f.embeddings, make([][]float32, max(0, f.GetStats().SlotCount-len(f.embeddings)))...)
	for i, slot := range slots {
		if f.embeddings[slot] == nil {
			f.embeddings[slot] = embeddings[i]
			f.liveSlots = append(f.liveSlots, slot)
		}
	}
	return slots
}

func (f *fixture) insertGenerated(count int) {
	for batch := range slices.Chunk(f.generateEmbeddings(count), 500) {
		f.insertEmbeddings(batch)
	}
}

func (f *fixture) deleteSlots(slots []uint32) {
	for _, slot := range slots {
		f.Delete(slot)
		f.embeddings[slot] = nil
	}
	f.liveSlots = slices.DeleteFunc(f.liveSlots, func(slot uint32) bool { return f.embeddings[slot] == nil })
}

func (f *fixture) pickRandomSlots(count int) []uint32 {
	slots := slices.Clone(f.liveSlots)
	f.random.Shuffle(len(slots), func(i, j int) { slots[i], slots[j] = slots[j], slots[i] })
	return slots[:count]
}

func (f *fixture) reclaimAll() {
	for !f.Reclaim(10*time.Millisecond) || f.GetStats().TombstoneCount > 0 {
		continue
	}
}

func (f *fixture) computeDistance(query []float32, slot uint32) float32 {
	return vector.ComputeDistance(f.config.Metric, query, f.embeddings[slot])
}

// findNearest returns the exact nearest live slots. Lower bounds spare it most
// of the exact distances.
func (f *fixture) findNearest(query []float32, count int) []uint32 {
	searcher := f.AcquireSearcher(query)
	defer searcher.Release()
	var nearest beam
	nearest.reset(count)
	var bounds [1024]float32
	for slots := range slices.Chunk(f.liveSlots, len(bounds)) {
		searcher.ComputeLowerBounds(slots, bounds[:])
		for i, slot := range slots {
			if newCandidate(bounds[i], 0) < nearest.getThreshold() {
				nearest.insert(newCandidate(f.computeDistance(query, slot), slot))
			}
		}
	}
	slots := make([]uint32, len(nearest.items))
	for i, item := range nearest.items {
		slots[i] = item.getSlot()
	}
	return slots
}

func searchGraph(g *Graph, query []float32, ef int) []Neighbor {
	return appendNeighbors(nil, g, query, ef)
}

// appendNeighbors never widens its beam. A wide one covers most of a test's graph, and so hides bad edges.
func appendNeighbors(results []Neighbor, g *Graph, query []float32, ef int) []Neighbor {
	searcher := g.AcquireSearcher(query)
	defer searcher.Release()
	neighbors, _ := searcher.Search(results, ef, 0)
	return neighbors
}

// computeLimits returns each query's exact distance to its tenth nearest slot.
func (f *fixture) computeLimits(queries [][]float32) []float32 {
	limits := make([]float32, len(queries))
	f.runForEach(len(queries), len(queries), func(_ *worker, i int) {
		nearest := f.findNearest(queries[i], resultCount)
		limits[i] = f.computeDistance(queries[i], nearest[len(nearest)-1])
	})
	return limits
}

// selectReranked returns the neighbors whose exact distances a coordinator computes first.
func (f *fixture) selectReranked(neighbors []Neighbor) []Neighbor {
	count := min(rerankCount, len(neighbors))
	for f.clientEf > 0 && f.clientEf < planner.DefaultEf && count > resultCount &&
		!vector.IsNearTie(float64(neighbors[resultCount-1].Distance), float64(neighbors[count-1].Distance)) {
		count--
	}
	return neighbors[:count]
}

// measureRecall returns recall@10 after an exact rerank, accepting ties.
func (f *fixture) measureRecall(queries [][]float32, limits []float32, ef int) float64 {
	hitCount := 0
	for i, query := range queries {
		neighbors := appendNeighbors(nil, f.Graph, query, ef)
		require.True(f.t, slices.IsSortedFunc(neighbors, func(a, b Neighbor) int { return cmp.Compare(a.Distance, b.Distance) }))
		require.Len(f.t, neighbors, min(ef, len(f.liveSlots)))
		if *skipsRerank {
			neighbors = neighbors[:min(resultCount, len(neighbors))]
		}
		queryHits := 0
		for _, neighbor := range f.selectReranked(neighbors) {
			require.NotNil(f.t, f.embeddings[neighbor.Slot], "slot %d is deleted", neighbor.Slot)
			queryHits += convertToInt(f.computeDistance(query, neighbor.Slot) <= limits[i])
		}
		hitCount += min(queryHits, resultCount)
	}
	return float64(hitCount) / float64(len(queries)*min(resultCount, len(f.liveSlots)))
}

func (f *fixture) requireRecall(queries [][]float32, minRecall float64) {
	require.GreaterOrEqual(f.t, f.measureRecall(queries, f.computeLimits(queries), 40), minRecall)
}

func (f *fixture) requireHealthy(minRecall float64) {
	requireInvariants(f.t, f.Graph)
	require.Equal(f.t, len(f.liveSlots), f.GetStats().LiveCount)
	if len(f.liveSlots) > 0 {
		f.requireRecall(f.generateEmbeddings(50), minRecall)
	}
}

// requireInvariants checks the edges, the spanning tree and reachability.
func requireInvariants(t testing.TB, g *Graph) {
	root, _ := g.getEntries()
	hasParent := make([]bool, g.slots.getCount())
	for slot := range uint32(len(hasParent)) {
		isRetired := g.slots.retired.contains(slot)
		if !g.slots.occupied.contains(slot) || isRetired && g.sweep.getPhase() != phaseDetach {
			continue
		}
		for layer := range g.edges.getLevel(slot) + 1 {
			var targets []uint32
			for _, edge := range g.edges.getRow(slot, layer).loadEdges(new(edgeBuffer)) {
				target := edge &^ treeFlag
				isStale := !g.slots.occupied.contains(target) ||
					g.sweep.getPhase() == phaseDrain && g.slots.retired.contains(target)
				if target == slot || g.edges.getLevel(target) < layer || slices.Contains(targets, target) ||
					edge != target && !g.edges.precedes(slot, target) || isStale && !g.sweep.hasStaleEdges.Load() {
					t.Fatalf("slot %d has the invalid edge %#x on layer %d", slot, edge, layer)
				}
				targets = append(targets, target)
				hasParent[target] = hasParent[target] || edge != target
			}
		}
	}
	for slot := range uint32(len(hasParent)) {
		if g.slots.occupied.contains(slot) && !g.slots.retired.contains(slot) && slot != root && !hasParent[slot] {
			t.Fatalf("slot %d has no parent", slot)
		}
	}
	require.Zero(t, g.CountUnreachable(nil))
}
