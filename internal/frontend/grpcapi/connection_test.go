package grpcapi

import (
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/test/testtier"
)

const testConnectionLimit = 32

// closingListener closes its first sockets, as an eviction does, before grpc-go configures them.
type closingListener struct {
	net.Listener
	remainingCount atomic.Int32
}

func (l *closingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err == nil && l.remainingCount.Add(-1) >= 0 {
		err = socket.Close()
	}
	return socket, err
}

func startServer(t *testing.T) (*grpc.Server, *closingListener) {
	base, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener := &closingListener{Listener: base}
	server := NewServer(Config{
		Service: lagboundv1.UnimplementedLagboundServer{}, Logger: slog.New(slog.DiscardHandler),
		Budget: memory.NewBudget("requests", testConnectionLimit*connectionBytes),
	})
	go server.Serve(listener) //nolint:errcheck // A failure fails the test's connections.
	t.Cleanup(server.Stop)
	return server, listener
}

// dialSilently sends nothing, and waits for the server's first byte.
func dialSilently(t *testing.T, listener net.Listener) (net.Conn, error) {
	socket, err := net.Dial("tcp", listener.Addr().String())
	if err == nil {
		t.Cleanup(func() { _ = socket.Close() })
		_, err = socket.Read(make([]byte, 1))
	}
	return socket, err
}

func TestGracefulStopInterruptsAHandshake(t *testing.T) {
	server, listener := startServer(t)
	socket, err := dialSilently(t, listener)
	require.NoError(t, err)
	go server.GracefulStop()
	require.NoError(t, socket.SetReadDeadline(time.Now().Add(handshakeTimeout/2)))
	_, err = io.ReadAll(socket)
	require.NoError(t, err)
}

func TestAbandonedHandshakesReleaseTheirSlots(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	_, listener := startServer(t)
	// The second round evicts the first, and the limiter waits for those to be removed.
	for range 2 {
		listener.remainingCount.Store(testConnectionLimit)
		for range testConnectionLimit {
			_, err := dialSilently(t, listener)
			require.Error(t, err)
		}
		time.Sleep(time.Second)
	}
	require.Eventually(t, func() bool { _, err := dialSilently(t, listener); return err == nil },
		3*handshakeTimeout, time.Millisecond)
}
