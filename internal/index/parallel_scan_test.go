package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

func TestParallelScanEqualsSequentialScan(t *testing.T) {
	x, embedding := newScanIndex(t, nil)
	for _, limit := range []int{10, vectorindex.MaxParallelLimit, scanRowCount} {
		request := SearchRequest{Scope: newScope(), Embedding: embedding, Limit: limit, Exact: true}
		parallel, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, parallel, limit)

		require.Zero(t, x.rows.CountScanHelpers(), "the scan must release its helpers")
		require.Equal(t, scanAllMatches(t, x, request), parallel)
	}
}
