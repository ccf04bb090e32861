package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const prefixTestDimensions, shortestPrefixLength = 256, 128

// measureNearestEdgeShare returns the share of slots that have an edge to their nearest slot.
func (f *fixture) measureNearestEdgeShare(slots []uint32) float64 {
	count, distances := 0, make([]float32, len(f.liveSlots))
	for _, slot := range slots {
		f.codes.ComputeLinkDistances(slot, f.liveSlots, distances)
		distances[slices.Index(f.liveSlots, slot)] = slices.Max(distances)
		nearest := f.liveSlots[slices.Index(distances, slices.Min(distances))]
		count += convertToInt(slices.Contains(f.AppendNeighbors(nil, slot), nearest))
	}
	return float64(count) / float64(len(slots))
}

func TestLinksFromPrefixesFindNearestSlots(t *testing.T) {
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, prefixTestDimensions))
		f.insertGenerated(3000)
		require.Equal(t, shortestPrefixLength, f.prefix.getLength(), metric)
		require.GreaterOrEqual(t, f.measureNearestEdgeShare(f.liveSlots[2800:]), 0.95, metric)
		f.deleteSlots(f.pickRandomSlots(1000))
		f.reclaimAll()
		f.requireHealthy(0.95)
	}
}

func TestUninformativePrefixFallsBackToWholeCodes(t *testing.T) {
	for _, metric := range []vector.Metric{vector.Cosine, vector.L2} {
		f := newFixture(t, newConfig(metric, prefixTestDimensions))
		f.insertGenerated(1500)
		require.Equal(t, shortestPrefixLength, f.prefix.getLength(), metric)
		embeddings := f.generateEmbeddings(2000)
		for _, embedding := range embeddings {
			clear(embedding[:shortestPrefixLength])
		}
		// The prefix cannot change within this batch, so each search must notice by itself.
		slots := f.insertEmbeddings(embeddings)
		require.GreaterOrEqual(t, f.measureNearestEdgeShare(slots[1800:]), 0.95, metric)
		require.Equal(t, prefixTestDimensions, f.prefix.getLength(), metric)
	}
}
