package transport

import (
	"bufio"
	"bytes"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

type countingReader struct {
	io.Reader
	readCount int
}

func (r *countingReader) Read(buffer []byte) (int, error) {
	r.readCount++
	return r.Reader.Read(buffer)
}

func TestSmallFramesOfAPacketShareReads(t *testing.T) {
	const frameBytes = 3000
	for _, test := range []struct{ frameCount, expectedReadCount int }{{2, 1}, {20, 2}, {40, 3}} {
		packet := make([]byte, test.frameCount*frameBytes)
		_, _ = rand.NewChaCha8([32]byte{}).Read(packet) // It never fails.
		source := &countingReader{Reader: bytes.NewReader(packet)}
		input := &timedReader{source: source}
		reader, received := bufio.NewReaderSize(input, readBufferBytes), make([]byte, len(packet))
		for i := range test.frameCount {
			_, err := io.ReadFull(reader, received[i*frameBytes:][:frameBytes])
			require.NoError(t, err)
		}
		require.Equal(t, packet, received)
		require.Equal(t, test.expectedReadCount, source.readCount)
		require.Nil(t, input.burst, "an idle stream holds a burst buffer")
		require.False(t, input.hasMore)
	}
}

func TestBufferPoolReturnsTheRequestedLength(t *testing.T) {
	for _, size := range []int{0, 1, 512, 513, 3 << 20, 5 << 20, 4 << 20, 512} {
		buffer := BufferPool.Get(size)
		require.Len(t, *buffer, size)
		BufferPool.Put(buffer)
	}
}
