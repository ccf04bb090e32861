package hnsw

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

func loadGraph(t *testing.T, config Config, checkpoint []byte) *Graph {
	reader := bytes.NewReader(append(slices.Clone(checkpoint), "trailer"...))
	config.Seed++
	graph, err := Load(config, reader)
	require.NoError(t, err)
	t.Cleanup(graph.Close)
	require.Equal(t, len("trailer"), reader.Len())
	return graph
}

func TestCheckpointOfIdleGraphRoundTrips(t *testing.T) {
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, 20))
		require.Equal(t, Stats{}, loadGraph(t, f.config, f.writeCheckpoint(1000, func() {})).GetStats())

		f.insertGenerated(1500)
		f.deleteSlots(f.pickRandomSlots(200))
		f.reclaimAll()
		f.deleteSlots(f.pickRandomSlots(100))
		checkpoint := f.writeCheckpoint(1<<20, func() {})
		original := f.Graph
		f.Graph = loadGraph(t, f.config, checkpoint)
		require.Equal(t, original.GetStats(), f.GetStats())
		require.Equal(t, checkpoint, f.writeCheckpoint(1<<20, func() {}))
		slot := f.liveSlots[0]
		require.Equal(t, []uint32{slot}, f.insertEmbeddings([][]float32{f.embeddings[slot]}))
		f.requireHealthy(0.95)
	}
}

func TestCheckpointDuringChurn(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(3000)
	checkpoint := f.writeCheckpoint(16<<10, func() { f.replaceOldest(30) })
	original := f.Graph
	f.Graph = loadGraph(t, f.config, checkpoint)
	requireInvariants(t, f.Graph)

	// A slot with the same generation must have the same code. The rest is replayed.
	var missing [][]float32
	for _, slot := range f.liveSlots {
		if f.IsLive(slot) && f.GetGeneration(slot) == original.GetGeneration(slot) {
			require.True(t, f.HasEmbedding(slot, f.embeddings[slot]))
		} else {
			missing, f.embeddings[slot] = append(missing, f.embeddings[slot]), nil
		}
	}
	require.NotEmpty(t, missing)
	f.FinishLoad(func(slot uint32) bool { return f.embeddings[slot] != nil })
	f.deleteSlots(nil)
	f.requireHealthy(0.9)
	f.insertEmbeddings(missing)
	f.reclaimAll()
	require.Len(t, f.liveSlots, 3000)
	f.requireHealthy(0.95)
}

func newSmallCheckpoint(t testing.TB) (Config, []byte) {
	config := newConfig(vector.L2, 2)
	config.MaxSlots, config.Workers = 1000, 1
	f := newFixture(t, config)
	f.insertGenerated(40)
	f.deleteSlots(f.pickRandomSlots(3))
	f.reclaimAll()
	f.deleteSlots(f.pickRandomSlots(3))
	config.Budget = memory.NewBudget("loaded graph", 8<<20)
	return config, f.writeCheckpoint(1000, func() {})
}

func TestLoadRejectsMismatchAndTruncation(t *testing.T) {
	config, checkpoint := newSmallCheckpoint(t)
	for length := 0; length < len(checkpoint); length += 7 {
		_, err := Load(config, bytes.NewReader(checkpoint[:length]))
		require.Error(t, err)
	}
	changes := map[string]func(*Config){
		"dimensions is 2, expected 3": func(c *Config) { c.Dimensions = 3 },
		"metric is 2, expected 3":     func(c *Config) { c.Metric = vector.Dot },
		"exceeds capacity 10":         func(c *Config) { c.MaxSlots = 10 },
		"memory budget exhausted":     func(c *Config) { c.Budget = memory.NewBudget("graph", 1000) },
	}
	for message, change := range changes {
		changed := config
		change(&changed)
		_, err := Load(changed, bytes.NewReader(checkpoint))
		require.ErrorContains(t, err, message)
	}
	require.Zero(t, config.Budget.Used())
}

// FuzzLoad checks that any accepted checkpoint yields a graph that works.
func FuzzLoad(f *testing.F) {
	config, checkpoint := newSmallCheckpoint(f)
	f.Add(checkpoint)
	for offset := 0; offset < len(checkpoint); offset += 3 {
		corrupted := slices.Clone(checkpoint)
		corrupted[offset] ^= 1 << (offset % 8)
		f.Add(corrupted)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		graph, err := Load(config, bytes.NewReader(data))
		require.NotErrorIs(t, err, concurrent.ErrPanic)
		if err != nil {
			require.Zero(t, config.Budget.Used())
			return
		}
		defer graph.Close()
		requireInvariants(t, graph)
		graph.FinishLoad(func(slot uint32) bool { return slot%3 != 0 })
		for graph.GetStats().TombstoneCount > 0 {
			graph.Reclaim(0)
		}
		if err := graph.InsertBatch([][]float32{{1, 2}}, nil, make([]uint32, 1)); err != nil {
			require.ErrorIs(t, err, memory.ErrExhausted)
		}
		requireInvariants(t, graph)
		require.Len(t, searchGraph(graph, []float32{2, 1}, config.MaxSlots), graph.GetStats().LiveCount)
	})
}
