package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// measureLinks returns the link distances between all pairs of slots.
func (f *fixture) measureLinks(slots []uint32, prefixLength int) (all []float32) {
	for i, source := range slots {
		targets, distances := slices.Delete(slices.Clone(slots), i, i+1), make([]float32, len(slots)-1)
		f.codes.EstimateLinkDistances(source, targets, prefixLength, distances)
		all = append(all, distances...)
	}
	return all
}

func TestLinkDistancesBetweenFormatsMatchThoseOfInt8Codes(t *testing.T) {
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, 512))
		embeddings := f.generateEmbeddings(300)
		// This embedding gets an extended code, and keeps it.
		embeddings[299][3] = 30 * vector.FindLargestMagnitude(embeddings[299])
		slots := f.insertEmbeddings(embeddings)
		require.Equal(t, 1, f.codes.CountExtendedCodes(slots))
		expected := f.measureLinks(slots, 512)
		f.convertCodes(150)
		require.Equal(t, []int{128, 256, 512}, f.prefix.lengths)
		previousError := 1.0
		for _, prefixLength := range f.prefix.lengths {
			var meanError float64
			for i, distance := range f.measureLinks(slots, prefixLength) {
				relativeError := float64(max(distance/expected[i], expected[i]/distance) - 1)
				meanError += relativeError / float64(len(expected))
				if prefixLength == 512 {
					require.Less(t, relativeError, 0.25, "%v, pair %d", metric, i)
				}
			}
			require.Less(t, meanError, min(0.2, previousError*0.9), "%v, prefix of %d", metric, prefixLength)
			previousError = meanError
		}
	}
}

func TestKeptInt8CodesServeLinksUntilTheirRelease(t *testing.T) {
	f := newFixture(t, newConfig(vector.Cosine, 768))
	f.insertGenerated(1500)
	f.codes.KeepInt8Codes()
	f.convertCodes(1000)
	f.deleteSlots(f.pickRandomSlots(200))
	f.reclaimAll()
	// These reuse slots of both formats.
	embeddings := f.generateEmbeddings(200)
	slots := f.insertEmbeddings(embeddings)
	unconverted := newFixture(t, newConfig(vector.Cosine, 768))
	require.Equal(t, unconverted.measureLinks(unconverted.insertEmbeddings(embeddings), 768), f.measureLinks(slots, 768))
	f.requireEmbeddings()
	f.requireHealthy(0.95)

	requiredBytes := f.config.Budget.Used() - f.codes.GetKeptBytes()
	require.EqualValues(t, 1000*768, f.codes.GetKeptBytes())
	require.True(t, f.codes.ReleaseInt8Codes())
	require.False(t, f.codes.ReleaseInt8Codes())
	require.InDelta(t, requiredBytes, f.config.Budget.Used(), 64<<10)
	f.insertGenerated(100)
	f.requireHealthy(0.95)
}

func TestSlotFindsAnchorsBeyondItsNeighbors(t *testing.T) {
	const slotCount, shortCount = 3000, 150
	f := newFixture(t, newConfig(vector.Cosine, 256))
	f.insertGenerated(slotCount)
	f.convertCodes(shortCount)
	scanCount := 0
	for slot := uint32(shortCount); slot < slotCount; slot++ {
		var buffer edgeBuffer
		neighbors := f.workers[0].listSurroundings(slot, &buffer, nil).Neighbors
		neighbors = slices.DeleteFunc(neighbors, func(neighbor uint32) bool { return !f.codes.IsSlotShort(neighbor) })
		scanCount += convertToInt(len(neighbors) < 3)
	}
	require.Less(t, scanCount, slotCount/20, "slots that would scan all anchors")
}
