package hnsw

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// appendBlock appends a block for wire.ReadBlock, with the bytes that appendContent appends to its argument.
func appendBlock(buffer []byte, appendContent func([]byte) []byte) []byte {
	content := appendContent(nil)
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(content))), content...)
}

func appendEmptyBlock(buffer []byte) []byte { return binary.LittleEndian.AppendUint32(buffer, 0) }

// encodeLegacyCheckpoint returns a legacy checkpoint of g, with a block for each slot.
func encodeLegacyCheckpoint(g *Graph) (data []byte) {
	for _, value := range []uint32{
		checkpointVersion, uint32(g.config.Dimensions), uint32(g.config.Metric),
		uint32(g.edges.seed), uint32(g.edges.seed >> 32), uint32(g.slots.getCount()),
	} {
		data = binary.LittleEndian.AppendUint32(data, value)
	}
	for slot := range uint32(g.slots.getCount()) {
		data = appendBlock(data, func(block []byte) []byte { return appendLegacySlot(block, g, slot) })
	}
	return g.codes.AppendManifest(appendEmptyBlock(data))
}

func appendLegacySlot(buffer []byte, g *Graph, slot uint32) []byte {
	if !g.slots.occupied.contains(slot) {
		return append(buffer, stateFree, 0)
	}
	state := stateTombstone
	if g.IsLive(slot) {
		state = stateLive
	}
	buffer = g.codes.AppendCode(append(buffer, state, g.GetGeneration(slot)), slot)
	for layer := range g.edges.getLevel(slot) + 1 {
		edges := g.edges.getRow(slot, layer).loadEdges(new(edgeBuffer))
		buffer = append(buffer, byte(len(edges)))
		for _, edge := range edges {
			buffer = binary.LittleEndian.AppendUint32(buffer, edge)
		}
	}
	return buffer
}

func loadLegacyGraph(t *testing.T, config Config, checkpoint []byte) *Graph {
	reader := bytes.NewReader(append(slices.Clone(checkpoint), "trailer"...))
	config.Seed++
	graph, err := LoadLegacy(config, reader)
	require.NoError(t, err)
	t.Cleanup(graph.Close)
	require.Equal(t, len("trailer"), reader.Len())
	return graph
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
	return config, encodeLegacyCheckpoint(f.Graph)
}

func TestLoadLegacyRejectsMismatchAndTruncation(t *testing.T) {
	config, checkpoint := newSmallCheckpoint(t)
	for length := 0; length < len(checkpoint); length += 7 {
		_, err := LoadLegacy(config, bytes.NewReader(checkpoint[:length]))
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
		_, err := LoadLegacy(changed, bytes.NewReader(checkpoint))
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
		graph, err := LoadLegacy(config, bytes.NewReader(data))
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
