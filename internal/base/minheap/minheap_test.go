package minheap

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestHeapPopsInAscendingOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var heap Heap[uint64]
		values := rapid.SliceOf(rapid.Uint64()).Draw(t, "values")
		for _, value := range values {
			heap.Push(value)
		}
		for _, value := range slices.Sorted(slices.Values(values)) {
			require.Equal(t, value, heap.Pop())
		}
	})
}
