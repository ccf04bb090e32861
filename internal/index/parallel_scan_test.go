package index

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParallelScanEqualsSequentialScan(t *testing.T) {
	const dimensions, rowCount = 64, 3*scanRowsPerTask + 1000
	config := newConfig(t, dimensions, 64<<20)
	config.Workers = 2
	x := newIndex(t, config)
	defer x.Close()
	// Rows share few embeddings, which keeps the graph small.
	random, embeddings := rand.New(rand.NewPCG(1, 2)), make([][]float32, 500)
	for i := range embeddings {
		for range dimensions {
			embeddings[i] = append(embeddings[i], random.Float32())
		}
	}
	changes := make([]Change, rowCount)
	for i := range changes {
		changes[i] = Change{Key: getKey(i), Version: 1, EmbeddingChanged: true}
		changes[i].Embedding = changes[i].Embedding.AppendValues(embeddings[i%len(embeddings)])
	}
	require.NoError(t, x.Apply(changes))
	require.GreaterOrEqual(t, rowCount*dimensions/scanBytesPerGoroutine, 1+config.Workers)

	for _, limit := range []int{10, maxParallelLimit, rowCount} {
		request := SearchRequest{Scope: newScope(), Embedding: embeddings[0], Limit: limit, Exact: true}
		parallel, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, parallel, limit)

		require.Equal(t, config.Workers, x.acquireScanHelpers(100), "the scan must release its helpers")
		sequential, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, sequential, parallel)
		x.scanHelperCount.Store(0)
	}
}
