package hnsw

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

func (f *fixture) requireEmbeddings() {
	for i, slot := range f.liveSlots {
		require.True(f.t, f.HasEmbedding(slot, f.embeddings[slot]), "slot %d", slot)
		require.False(f.t, f.HasEmbedding(slot, f.embeddings[f.liveSlots[(i+1)%len(f.liveSlots)]]), "slot %d", slot)
	}
}

func TestCompressedGraphSurvivesChurnAndCheckpoints(t *testing.T) {
	for _, metric := range allMetrics {
		f, writer := newFixture(t, newConfig(metric, 256)), newLogWriter()
		f.insertGenerated(600)
		// This embedding gets an extended code.
		dominant := f.generateEmbeddings(1)
		dominant[0][3] = 100 * vector.FindLargestMagnitude(dominant[0])
		require.Equal(t, 1, f.codes.CountExtendedCodes(f.insertEmbeddings(dominant)))
		// The later checkpoint retains int8 codes of this one.
		f.saveCheckpoint(writer, func() {})
		isCompressed, err := f.CompressCodes(f.generateEmbeddings(8))
		require.NoError(t, err)
		require.True(t, isCompressed)
		f.requireEmbeddings()
		f.requireHealthy(0.95)

		f.deleteSlots(f.pickRandomSlots(100))
		f.reclaimAll()
		f.insertGenerated(150)
		original := f.Graph
		f.Graph = loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {}))
		f.FinishLoad(original.IsLive)
		for _, slot := range f.liveSlots {
			require.Equal(t, original.codes.AppendCode(nil, slot), f.codes.AppendCode(nil, slot), "slot %d", slot)
		}
		f.requireEmbeddings()
		slot := f.liveSlots[len(f.liveSlots)-1]
		require.Equal(t, []uint32{slot}, f.insertEmbeddings([][]float32{f.embeddings[slot]}))
		f.requireHealthy(0.95)
	}
}

func TestCompressionChargesTheEstimatedBytes(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 768))
	f.insertGenerated(2000)
	int8Bytes := f.config.Budget.Used()
	isCompressed, err := f.CompressCodes(f.generateEmbeddings(8))
	require.NoError(t, err)
	require.True(t, isCompressed)
	f.config.AnchorCount = f.codes.GetAnchorCount()
	require.Equal(t, f.config.EstimateBytes(2000), f.config.Budget.Used())
	require.Less(t, f.config.Budget.Used(), int8Bytes)
}

func TestGraphKeepsInt8CodesIfBoundsExcludeTooLittle(t *testing.T) {
	f := newFixture(t, newConfig(vector.L2, 256))
	// The queries weigh a component in which the embeddings do not differ.
	embeddings := f.generateEmbeddings(508)
	for i, embedding := range embeddings {
		embedding[0] = 1e6 * float32(i/500)
	}
	f.insertEmbeddings(embeddings[:500])
	usedBytes := f.config.Budget.Used()
	isCompressed, err := f.CompressCodes(embeddings[500:])
	require.NoError(t, err)
	require.False(t, isCompressed)
	require.Equal(t, usedBytes, f.config.Budget.Used())
	f.requireEmbeddings()
}
