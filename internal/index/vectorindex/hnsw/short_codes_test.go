package hnsw

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

func (f *fixture) requireEmbeddings() {
	for i, slot := range f.liveSlots {
		require.True(f.t, f.HasEmbedding(slot, f.embeddings[slot]), "slot %d", slot)
		require.False(f.t, f.HasEmbedding(slot, f.embeddings[f.liveSlots[(i+1)%len(f.liveSlots)]]), "slot %d", slot)
	}
}

func (f *fixture) convertCodes(maxCount int) {
	_, _, err := f.ConvertCodes(maxCount, func(change func() error) error { return change() })
	require.NoError(f.t, err)
}

// reloadGraph replaces the graph by a load of its next checkpoint.
func (f *fixture) reloadGraph(t *testing.T, writer *itemlog.Writer) {
	original := f.Graph
	f.Graph = loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {}))
	f.FinishLoad(original.IsLive)
	require.Equal(t, original.codes.GetFormat(), f.codes.GetFormat())
	for _, slot := range f.liveSlots {
		require.Equal(t, original.codes.AppendCode(nil, slot), f.codes.AppendCode(nil, slot), "slot %d", slot)
	}
}

func TestConversionOverlapsChurnAndCheckpoints(t *testing.T) {
	for _, metric := range allMetrics {
		f, writer := newFixture(t, newConfig(metric, 256)), newLogWriter()
		f.insertGenerated(600)
		// This embedding gets an extended code.
		dominant := f.generateEmbeddings(1)
		dominant[0][3] = 100 * vector.FindLargestMagnitude(dominant[0])
		require.Equal(t, 1, f.codes.CountExtendedCodes(f.insertEmbeddings(dominant)))
		// The later checkpoints retain int8 codes of this one.
		f.saveCheckpoint(writer, func() {})
		for !f.codes.IsConverted() {
			f.convertCodes(300)
			f.requireEmbeddings()
			f.deleteSlots(f.pickRandomSlots(80))
			f.reclaimAll()
			f.insertGenerated(100)
			f.reloadGraph(t, writer)
			f.requireEmbeddings()
			slot := f.liveSlots[len(f.liveSlots)-1]
			require.Equal(t, []uint32{slot}, f.insertEmbeddings([][]float32{f.embeddings[slot]}))
			f.requireHealthy(0.95)
		}
		require.Greater(t, f.codes.GetFormat().AnchorCount, 1)
	}
}

func TestConversionReleasesMemoryAsItAdvances(t *testing.T) {
	const slotCount = 2000
	f := newFixture(t, newConfig(vector.Cosine, 768))
	f.insertGenerated(slotCount)
	int8Bytes := f.config.Budget.Used()
	for !f.codes.IsConverted() {
		f.convertCodes(700)
		estimate := f.config.EstimateBytes(slotCount, f.codes.GetFormat())
		require.InDelta(t, estimate-64<<10, f.config.Budget.Used(), 64<<10)
		require.LessOrEqual(t, estimate, int8Bytes+64<<10)
	}
	require.Less(t, f.config.Budget.Used(), int8Bytes-200*slotCount)
}

func TestConversionWithoutMemoryChangesNothing(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 256))
	f.insertGenerated(300)
	budget := f.config.Budget
	require.NoError(t, budget.TryReserve(budget.Limit()-budget.Used()-150<<10))
	usedBytes := budget.Used()
	_, _, err := f.ConvertCodes(300, nil)
	require.ErrorIs(t, err, memory.ErrExhausted)
	require.Equal(t, usedBytes, budget.Used())
	f.requireEmbeddings()
}

func TestDominantComponentsDoNotSuitShortCodes(t *testing.T) {
	for _, firstComponent := range []float32{0, 2000} {
		f := newFixture(t, newConfig(vector.L2, 256))
		embeddings := f.generateEmbeddings(300)
		for _, embedding := range embeddings {
			embedding[0] = firstComponent
		}
		f.insertEmbeddings(embeddings)
		require.Equal(t, firstComponent == 0, f.SuitsShortCodes())
	}
}

func TestAnchorsFollowANewDenseGroup(t *testing.T) {
	f := newFixture(t, newConfig(vector.L2, 256))
	f.insertGenerated(300)
	f.convertCodes(300)
	center := f.generateEmbeddings(1)[0]
	var slots []uint32
	for range 12 {
		group := make([][]float32, 50)
		for i := range group {
			group[i] = f.addNoise(center, 0.001)
		}
		slots = f.insertEmbeddings(group)
	}
	searcher := f.AcquireSearcher(center)
	defer searcher.Release()
	bounds := make([]float32, len(slots))
	searcher.ComputeDistances(slots, bounds)
	for i, slot := range slots {
		require.InEpsilon(t, f.computeDistance(center, slot), bounds[i], 0.05)
	}
}

func TestDenseGroupsDoNotSuitShortCodes(t *testing.T) {
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, 256))
		f.insertGenerated(300)
		require.True(t, f.SuitsShortCodes())
		center, group := f.generateEmbeddings(1)[0], make([][]float32, 100)
		for i := range group {
			group[i] = f.addNoise(center, 0.13)
		}
		require.Zero(t, f.codes.CountExtendedCodes(f.insertEmbeddings(group)))
		require.False(t, f.SuitsShortCodes())
	}
}
