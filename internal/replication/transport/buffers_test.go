package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBufferPoolReturnsTheRequestedLength(t *testing.T) {
	for _, size := range []int{0, 1, 512, 513, 3 << 20, 5 << 20, 4 << 20, 512} {
		buffer := BufferPool.Get(size)
		require.Len(t, *buffer, size)
		BufferPool.Put(buffer)
	}
}
