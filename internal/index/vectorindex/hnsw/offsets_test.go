package hnsw

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// addOffsets moves all clusters by about 1,000 in each of the first count dimensions.
func (g *generator) addOffsets(count int) {
	for i, offset := range g.addNoise(make([]float32, count), 1000) {
		for _, cluster := range g.clusters {
			cluster[0][i] += offset
		}
	}
}

func TestCentersAddedDuringACheckpointAreSaved(t *testing.T) {
	for _, metric := range allMetrics {
		f := newFixture(t, newConfig(metric, 64))
		f.insertGenerated(1000)
		shiftCount, writer := 0, newLogWriter()
		first := f.saveCheckpoint(writer, func() {
			for ; shiftCount < 3; shiftCount++ {
				f.addOffsets(64)
				f.insertGenerated(500)
			}
		})
		requireInvariants(t, loadGraph(t, f.config, writer, first))
		f.Graph = loadGraph(t, f.config, writer, f.saveCheckpoint(writer, func() {}))
		for _, slot := range f.liveSlots {
			require.True(t, f.HasEmbedding(slot, f.embeddings[slot]))
		}
		f.replaceOldest(1000)
		f.requireHealthy(0.95)
	}
}

// encodePlainCheckpoint returns a checkpoint of version 1 whose slots have no edges.
func encodePlainCheckpoint(f *fixture, embeddings [][]float32) []byte {
	header := encodeLegacyCheckpoint(f.Graph)[:headerBytes]
	header[0] = plainCodesVersion
	return appendEmptyBlock(appendBlock(header, func(block []byte) []byte {
		for slot, embedding := range embeddings {
			largest := max(slices.Max(embedding), -slices.Min(embedding))
			block = binary.LittleEndian.AppendUint32(append(block, stateLive, 1), math.Float32bits(largest))
			for _, value := range embedding {
				block = append(block, byte(int8(math.Round(127*float64(value)/float64(largest)))))
			}
			block = append(block, make([]byte, f.edges.getLevel(uint32(slot))+1)...)
		}
		return block
	}))
}

func TestPlainCheckpointLoadsUnlessItsCodesAreCoarse(t *testing.T) {
	for _, metric := range allMetrics {
		for _, offsetCount := range []int{0, 2, 100} {
			f := newFixture(t, newConfig(metric, 100))
			f.addOffsets(offsetCount)
			embeddings := f.generateEmbeddings(300)
			checkpoint := encodePlainCheckpoint(f, embeddings)
			if offsetCount > 0 {
				_, err := LoadLegacy(f.config, bytes.NewReader(checkpoint))
				require.ErrorContains(t, err, "too coarse", "%d offsets", offsetCount)
				continue
			}
			loaded := loadLegacyGraph(t, f.config, checkpoint)
			for slot, embedding := range embeddings {
				require.True(t, loaded.HasEmbedding(uint32(slot), embedding))
			}
		}
	}
}

func TestHintsFromGraphWithOtherCenters(t *testing.T) {
	for _, offsetCount := range []int{2, 64} {
		sender, receiver := newFixture(t, newConfig(vector.L2, 64)), newFixture(t, newConfig(vector.L2, 64))
		receiver.addOffsets(offsetCount)
		for embeddings := range slices.Chunk(receiver.generateEmbeddings(3000), 100) {
			var hints []Hint
			for _, slot := range sender.insertEmbeddings(embeddings) {
				hints = append(hints, sender.AppendHint(nil, slot))
			}
			slices.Reverse(embeddings)
			slices.Reverse(hints)
			receiver.insertHinted(embeddings, hints)
		}
		receiver.requireHealthy(0.95)
	}
}
