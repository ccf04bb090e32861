package hnsw

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/itemlog/itemlogtest"
	"github.com/lagbound/lagbound/test/testtier"
)

// saveCheckpoint returns the manifest. It calls beforeSlice while the checkpoint is in progress.
func (f *fixture) saveCheckpoint(writer *itemlog.Writer, beforeSlice func()) []byte {
	checkpoint := f.BeginCheckpoint()
	writer.Sequence, writer.TakeTurn = writer.Sequence+1, itemlogtest.RunBeforeTurns(beforeSlice)
	manifest, err := checkpoint.WriteLogs(writer)
	require.NoError(f.t, err)
	checkpoint.Commit()
	require.NoError(f.t, writer.Directory.RemoveUnlisted(f.ListLogs()...))
	return manifest
}

func newLogWriter() *itemlog.Writer { return &itemlog.Writer{Directory: itemlogtest.NewDirectory()} }

func loadGraph(t testing.TB, config Config, writer *itemlog.Writer, manifest []byte) *Graph {
	config.Seed++
	graph, err := Load(config, writer.Directory, manifest)
	require.NoError(t, err)
	t.Cleanup(graph.Close)
	return graph
}

func TestCheckpointOfIdleGraphRoundTrips(t *testing.T) {
	for _, metric := range allMetrics {
		f, writer := newFixture(t, newConfig(metric, 20)), newLogWriter()
		require.Equal(t, Stats{}, loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {})).GetStats())

		f.insertGenerated(1500)
		f.deleteSlots(f.pickRandomSlots(200))
		f.reclaimAll()
		f.deleteSlots(f.pickRandomSlots(100))
		checkpoint := f.saveCheckpoint(writer, func() {})
		original := f.Graph
		f.Graph = loadGraph(t, f.config, writer, checkpoint)
		f.FinishLoad(original.IsLive)
		require.Equal(t, original.GetStats(), f.GetStats())
		require.Equal(t, encodeLegacyCheckpoint(original), encodeLegacyCheckpoint(f.Graph))

		f.Graph, writer = loadLegacyGraph(t, f.config, encodeLegacyCheckpoint(original)), newLogWriter()
		f.Graph = loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {}))
		f.FinishLoad(original.IsLive)
		require.Equal(t, encodeLegacyCheckpoint(original), encodeLegacyCheckpoint(f.Graph))
		slot := f.liveSlots[0]
		require.Equal(t, []uint32{slot}, f.insertEmbeddings([][]float32{f.embeddings[slot]}))
		f.requireHealthy(0.95)
	}
}

func TestCheckpointDuringChurn(t *testing.T) {
	t.Run("between slices", func(t *testing.T) {
		checkCheckpointDuringChurn(t, func(f *fixture, writer *itemlog.Writer) []byte {
			return f.saveCheckpoint(writer, func() { f.replaceOldest(300) })
		})
	})
	t.Run("beside slices", func(t *testing.T) { checkCheckpointDuringChurn(t, saveCheckpointBesideChurn) })
}

// saveCheckpointBesideChurn replaces slots while another goroutine copies each slice.
func saveCheckpointBesideChurn(f *fixture, writer *itemlog.Writer) (manifest []byte) {
	checkpoint := f.BeginCheckpoint()
	writer.Sequence = 1
	writer.TakeTurn = func(copySlice func() error) (err error) {
		var isCopied atomic.Bool
		f.replaceOldest(100)
		go func() {
			defer isCopied.Store(true)
			err = copySlice()
		}()
		for !isCopied.Load() {
			f.replaceOldest(5)
		}
		return err
	}
	manifest, err := checkpoint.WriteLogs(writer)
	require.NoError(f.t, err)
	checkpoint.Commit()
	return manifest
}

func checkCheckpointDuringChurn(t *testing.T, saveCheckpoint func(*fixture, *itemlog.Writer) []byte) {
	f := newFixture(t, newConfig(vector.Cosine, 32))
	f.insertGenerated(3000)
	f.replaceOldest(300)
	writer := newLogWriter()
	checkpoint := saveCheckpoint(f, writer)
	f.replaceOldest(30)
	original := f.Graph
	f.Graph = loadGraph(t, f.config, writer, checkpoint)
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

func TestSlotsReusedDuringACheckpointLoadWithoutTheirNewCodes(t *testing.T) {
	f, writer := newFixture(t, newConfig(vector.Cosine, 32)), newLogWriter()
	f.insertGenerated(1000)
	f.saveCheckpoint(writer, func() {})
	f.deleteSlots(slices.Clone(f.liveSlots[:100]))
	f.reclaimAll()
	var reused []uint32
	loaded := loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {
		reused = append(reused, f.insertEmbeddings(f.generateEmbeddings(50))...)
	}))
	for _, slot := range reused {
		require.False(t, loaded.IsLive(slot) && loaded.HasEmbedding(slot, f.embeddings[slot]), "slot %d", slot)
	}
}

// Most rows that these changes touch are older in the checkpoint, so each load must restore their edges.
func TestRepeatedLoadsKeepNewSlotsLinked(t *testing.T) {
	testtier.RequireIntegration(t)
	const stepCount = 90
	f, writer := newFixture(t, newConfig(vector.Cosine, 32)), newLogWriter()
	f.insertGenerated(3000)
	f.saveCheckpoint(writer, func() {})
	countEdgesToNewSlots := func() (count int) {
		newSlots := f.liveSlots[len(f.liveSlots)-stepCount:]
		for _, slot := range f.liveSlots {
			for _, target := range f.edges.getRow(slot, 0).loadTargets(new(edgeBuffer)) {
				count += convertToInt(slices.Contains(newSlots, target))
			}
		}
		return count
	}
	for range 40 {
		f.replaceOldest(stepCount)
		original, expectedCount := f.Graph, countEdgesToNewSlots()
		f.Graph = loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {}))
		f.FinishLoad(original.IsLive)
		require.InEpsilon(t, expectedCount, countEdgesToNewSlots(), 0.2)
	}
	f.requireHealthy(0.95)
}

func TestLongCodesAreRefreshedRarelyAlsoAfterLoads(t *testing.T) {
	const dimensions, slotCount, stepCount, roundCount = 2048, 400, 10, 60
	f, writer := newFixture(t, newConfig(vector.Cosine, dimensions)), newLogWriter()
	f.insertGenerated(slotCount)
	f.saveCheckpoint(writer, func() {})
	writtenBytes := 0
	for round := range roundCount {
		f.replaceOldest(stepCount)
		var manifest []byte
		writtenBytes += int(itemlogtest.MeasureWrites(t, writer.Directory, func() {
			manifest = f.saveCheckpoint(writer, func() {})
		}))
		if original := f.Graph; round%5 == 4 {
			f.Graph = loadGraph(t, f.config, writer, manifest)
			f.FinishLoad(original.IsLive)
			for _, slot := range f.liveSlots {
				require.True(t, f.IsLive(slot) && f.HasEmbedding(slot, f.embeddings[slot]), "slot %d", slot)
			}
		}
	}
	require.Less(t, writtenBytes, 2*roundCount*stepCount*dimensions)
}
