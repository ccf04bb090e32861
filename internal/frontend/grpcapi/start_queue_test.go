package grpcapi

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
)

// countingSocket reads from source, and counts those calls.
type countingSocket struct {
	net.Conn
	source    io.Reader
	readCount int
}

func (s *countingSocket) Read(buffer []byte) (int, error) {
	s.readCount++
	return s.source.Read(buffer)
}

func TestFullStartQueueWithholdsBufferedFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameBytes, frameCount = 100, 50
		pipe, _ := net.Pipe()
		socket := &countingSocket{Conn: pipe, source: bytes.NewReader(make([]byte, frameBytes*frameCount))}
		queue, limiter := newStartQueue(), inflight.NewLimiter(memory.NewBudget("requests", 8<<20), nil, 1)
		connection, _, err := newCredentials(t.Context(), nil, limiter, queue).ServerHandshake(socket)
		require.NoError(t, err)
		defer connection.Close()

		// Each frame is a call, and only the first finds room.
		queue.length.Store(maxUnstartedCalls - 1)
		var deliveredCount atomic.Int64
		go func() {
			for range frameCount {
				_, err := io.ReadFull(connection, make([]byte, frameBytes))
				assert.NoError(t, err)
				queue.length.Add(1)
				deliveredCount.Add(1)
			}
		}()
		for expectedCount := range int64(frameCount) {
			synctest.Wait()
			require.Equal(t, expectedCount+1, deliveredCount.Load())
			queue.decrementLength()
		}
		require.Equal(t, 1, socket.readCount, "all frames fit the connection's buffer")
	})
}
