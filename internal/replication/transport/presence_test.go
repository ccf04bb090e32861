package transport_test

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestOnlyANodeWithoutAProcessIsAbsent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const name, clusterID = "test", 7
		logger, isListening := slog.New(slog.DiscardHandler), false
		var listener *bufconn.Listener
		newPeer := func(id transport.NodeID) *transport.Transport {
			listener, isListening = bufconn.Listen(4<<10), true
			peer := transport.New(transport.Config{NodeID: id, Listener: listener, Logger: logger})
			peer.SetClusterID(clusterID)
			peer.RegisterStream(name, func(_ context.Context, _ transport.NodeID, stream *transport.Stream) error {
				return stream.Receive(func([]byte) error { return nil })
			})
			t.Cleanup(func() { peer.Close() })
			return peer
		}
		caller := transport.New(transport.Config{
			NodeID: 1, Listener: bufconn.Listen(1), Logger: logger, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				switch {
				case !isListening:
					return nil, errors.New("connection refused")
				case listener == nil:
					connection, _ := net.Pipe() // Nothing reads from it.
					return connection, nil
				}
				return listener.DialContext(ctx)
			},
		})
		defer caller.Close()
		caller.SetClusterID(clusterID)
		caller.SetAddress(2, "peer")
		var monitor transport.PresenceMonitor
		checkAbsent := func() bool {
			if stream, err := monitor.OpenStream(t.Context(), caller, 2, name); err == nil {
				stream.Close()
			}
			return monitor.IsAbsent()
		}
		require.False(t, monitor.IsAbsent(), "before the first attempt")
		require.True(t, checkAbsent(), "without a process")
		sendCall := func() error {
			return caller.GetConnectionByAddress("peer").Invoke(t.Context(), "method", &emptypb.Empty{}, &emptypb.Empty{})
		}
		require.False(t, transport.IsUnanswered(sendCall()))

		isListening = true
		isAbsent := make(chan bool)
		go func() { isAbsent <- checkAbsent() }()
		time.Sleep(time.Millisecond)
		require.False(t, monitor.IsAbsent(), "once a paused process has a connection")
		require.False(t, <-isAbsent, "after the timeout of a paused process")
		require.True(t, transport.IsUnanswered(sendCall()))

		peer := newPeer(2)
		peer.StartAccepting()
		require.False(t, checkAbsent(), "during the start")
		err := sendCall()
		require.True(t, transport.IsUnanswered(err) && transport.WasNotSent(err), "%v", err)
		require.Equal(t, codes.Unavailable, status.Code(err))
		require.Equal(t, transport.Absent, caller.ProbeAddress(t.Context(), 2, "peer"), "a starting node probes itself")
		go peer.Serve() //nolint:errcheck // A failure fails the next check.
		synctest.Wait()
		require.Equal(t, transport.Running, caller.ProbeAddress(t.Context(), 2, "peer"))
		require.False(t, checkAbsent(), "after the start")

		go newPeer(3).Serve() //nolint:errcheck // As above.
		synctest.Wait()
		require.True(t, checkAbsent(), "with another node at the address")
	})
}
