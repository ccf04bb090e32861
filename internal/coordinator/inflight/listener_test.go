package inflight

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestConnectionThatWaitedThroughASlowStartIsOutdated(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	openConnection := func() {
		connection, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		require.NoError(t, connection.Close())
	}
	openConnection()
	listener := NewListener(socket, time.Now().Add(-time.Hour), 0)
	defer listener.Close()
	results := make(chan error)
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			results <- CheckSocket(WithSocket(t.Context(), connection))
			_ = connection.Close()
		}
	}()
	require.ErrorContains(t, <-results, "may be outdated")
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		openConnection()
		assert.NoError(collect, <-results)
	}, time.Minute, 10*time.Millisecond)
}
