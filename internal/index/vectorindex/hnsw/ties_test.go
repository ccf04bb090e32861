package hnsw

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// tieTransforms change the embedding at index so that most cosine distances are equal.
var tieTransforms = map[string]func(index int, embedding []float32){
	"timestamp": func(index int, embedding []float32) { embedding[0] = float32(1_800_000_000 + index) },
	"sparse": func(index int, embedding []float32) {
		for i := range embedding {
			if i != index%len(embedding) && i != index/len(embedding)%len(embedding) {
				embedding[i] = 0
			}
		}
	},
}

// A prune measures the square of a row's length, so few new edges may cause one.
func TestTiedDistancesLeaveRoomInRows(t *testing.T) {
	const dimensions = 512
	f := newFixture(t, newConfig(vector.Cosine, dimensions))
	embeddings := make([][]float32, dimensions)
	for i := range embeddings {
		embeddings[i] = make([]float32, dimensions)
		embeddings[i][i] = 1
	}
	slots, pruneCount := f.insertEmbeddings(embeddings), 0
	row := f.edges.getRow(slots[0], 0)
	for _, slot := range slots[1:] {
		var buffer edgeBuffer
		pruneCount += convertToInt(len(row.loadEdges(&buffer)) == row.getCapacity())
		f.workers[0].addEdges(slots[0], 0, slot)
	}
	require.Less(t, pruneCount, len(slots)/4)
}

func BenchmarkTiedInserts(b *testing.B) {
	for _, name := range []string{"ordinary", "timestamp", "sparse"} {
		b.Run(name, func(b *testing.B) {
			config := newConfig(vector.Cosine, 64)
			config.Workers = 1
			f := newFixture(b, config)
			embeddings := f.generateEmbeddings(b.N)
			for i := 0; tieTransforms[name] != nil && i < b.N; i++ {
				tieTransforms[name](i, embeddings[i])
			}
			start := process.GetCPUTime()
			for batch := range slices.Chunk(embeddings, 500) {
				f.insertEmbeddings(batch)
			}
			b.ReportMetric(float64((process.GetCPUTime()-start).Microseconds())/float64(b.N), "cpu-us")
		})
	}
}
