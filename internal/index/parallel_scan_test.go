package index

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestParallelScanEqualsSequentialScan(t *testing.T) {
	x, embedding := newScanIndex(t, nil)
	for _, limit := range []int{10, maxParallelLimit, scanRowCount} {
		request := SearchRequest{Scope: newScope(), Embedding: embedding, Limit: limit, Exact: true}
		parallel, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, parallel, limit)

		require.Equal(t, x.config.Workers, x.acquireScanHelpers(100, 0), "the scan must release its helpers")
		sequential, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, sequential, parallel)
		x.releaseScanHelpers(x.config.Workers, 0)
	}
}
