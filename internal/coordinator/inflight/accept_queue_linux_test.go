package inflight

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNewConnectionIsAcceptedThoughTheQueueIsNeverEmpty(t *testing.T) {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := NewListener(socket, time.Now().Add(-time.Hour), 0)
	defer listener.Close()
	openConnection := func() {
		connection, err := net.Dial("tcp", socket.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
	}
	const outdatedCount = 3
	for range outdatedCount {
		openConnection()
	}
	require.Eventually(t, func() bool {
		length, _ := measureQueue(socket.(*net.TCPListener))
		return length == outdatedCount
	}, time.Minute, time.Millisecond)
	for i := range 3 * outdatedCount {
		connection, err := listener.Accept()
		require.NoError(t, err)
		isOutdated := CheckSocket(WithSocket(t.Context(), connection)) != nil
		require.NoError(t, connection.Close())
		require.Equal(t, i < outdatedCount, isOutdated, "connection %d", i)
		openConnection()
	}
}
