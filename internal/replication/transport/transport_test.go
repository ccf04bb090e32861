package transport

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
)

type testNode struct {
	grpc_health_v1.UnimplementedHealthServer
	*Transport
	callCount atomic.Uint64
	handle    atomic.Pointer[func(context.Context) error]
}

func (n *testNode) Check(
	ctx context.Context, _ *grpc_health_v1.HealthCheckRequest,
) (*grpc_health_v1.HealthCheckResponse, error) {
	n.callCount.Add(1)
	if handle := n.handle.Load(); handle != nil {
		return nil, (*handle)(ctx)
	}
	return &grpc_health_v1.HealthCheckResponse{}, nil
}

func startNode(t *testing.T, config Config) *testNode {
	config.Listener = porttest.Listen(t)
	node := &testNode{Transport: New(config)}
	grpc_health_v1.RegisterHealthServer(node, node)
	result := make(chan error, 1)
	go func() { result <- node.Serve() }()
	t.Cleanup(func() {
		node.Close()
		require.NoError(t, <-result)
	})
	return node
}

func callCheck(connection grpc.ClientConnInterface) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	_, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return err
}

func TestRecipientLearnsTheCallersAddress(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	require.True(t, WasNotSent(callCheck(b.GetConnection(1))))
	require.NoError(t, callCheck(a.GetConnectionByAddress(b.config.AdvertiseAddress)))
	require.EqualValues(t, 1, b.callCount.Load())
	require.NoError(t, callCheck(b.GetConnection(1)))
	b.RemoveNode(1)
	require.True(t, WasNotSent(callCheck(b.GetConnection(1))))
}

func TestMismatchedIdentityNeverReachesTheHandler(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	a.SetAddress(2, b.config.AdvertiseAddress)
	a.SetAddress(3, b.config.AdvertiseAddress)
	err := callCheck(a.GetConnection(3))
	require.ErrorContains(t, err, "is node 0000000000000002")
	require.True(t, WasNotSent(err))

	stream, err := grpc_health_v1.NewHealthClient(a.GetConnection(3)).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.Equal(t, codes.FailedPrecondition, status.Code(err))

	a.SetClusterID(10)
	b.SetClusterID(11)
	err = callCheck(a.GetConnection(2))
	require.ErrorContains(t, err, "belongs to cluster")
	require.True(t, WasNotSent(err))

	plain, err := grpc.NewClient(b.config.AdvertiseAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer plain.Close()
	require.ErrorContains(t, callCheck(plain), "peer address")
	require.Zero(t, b.callCount.Load())

	_, err = decodeIdentity("\x04")
	require.ErrorContains(t, err, "version 4")
}

func TestCallThatReachedTheHandlerCountsAsSent(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	a.SetAddress(2, b.config.AdvertiseAddress)
	b.SetAddress(3, a.config.AdvertiseAddress)
	for _, handle := range []func(context.Context) error{
		func(context.Context) error { return callCheck(b.GetConnection(3)) },
		func(ctx context.Context) error {
			go b.Close()
			<-ctx.Done()
			return ctx.Err()
		},
	} {
		b.handle.Store(&handle)
		err := callCheck(a.GetConnection(2))
		require.Error(t, err)
		require.False(t, WasNotSent(err), "%v", err)
	}
}

func TestConnectionRecoversWhenThePeerIsReachable(t *testing.T) {
	var isReachable atomic.Bool
	b := startNode(t, Config{NodeID: 2})
	a := startNode(t, Config{NodeID: 1, Dial: func(ctx context.Context, address string) (net.Conn, error) {
		if !isReachable.Load() {
			return nil, net.ErrClosed
		}
		return dialTCP(ctx, address)
	}})
	a.SetAddress(2, b.config.AdvertiseAddress)
	connection := a.GetConnection(2)
	err := callCheck(connection)
	require.True(t, WasNotSent(err))
	require.Equal(t, codes.Unavailable, status.Code(err))
	isReachable.Store(true)
	require.Eventually(t, func() bool { return callCheck(connection) == nil }, 20*time.Second, 5*time.Millisecond)
}

func TestRelayTellsWhetherTheCallWasSent(t *testing.T) {
	a, b, c := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2}), startNode(t, Config{NodeID: 3})
	a.SetAddress(2, b.config.AdvertiseAddress)
	require.True(t, WasNotSent(callCheck(a.GetRelayedConnection(2, 3))))
	b.SetAddress(3, c.config.AdvertiseAddress)
	require.NoError(t, callCheck(a.GetRelayedConnection(2, 3)))
	c.handle.Store(new(func(context.Context) error { return status.Error(codes.NotFound, "absent") }))
	err := callCheck(a.GetRelayedConnection(2, 3))
	require.Equal(t, codes.NotFound, status.Code(err))
	require.False(t, WasNotSent(err))
}

func TestInboundRequestsShareOneBudget(t *testing.T) {
	budget := memory.NewBudget("requests", 1<<20)
	server := startNode(t, Config{NodeID: 9, Budget: budget})
	entered := make(chan struct{}, 3)
	server.handle.Store(new(func(ctx context.Context) error {
		entered <- struct{}{}
		<-ctx.Done()
		return ctx.Err()
	}))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	errs := make(chan error, 3)
	for id := range NodeID(3) {
		client := grpc_health_v1.NewHealthClient(
			startNode(t, Config{NodeID: id + 1}).GetConnectionByAddress(server.config.AdvertiseAddress))
		go func() {
			_, err := client.Check(ctx, &grpc_health_v1.HealthCheckRequest{Service: strings.Repeat("x", 8<<20)})
			errs <- err
		}()
	}
	<-entered
	<-entered
	err := <-errs
	require.True(t, WasNotSent(err))
	require.Equal(t, apierror.Overloaded, apierror.From(err, apierror.Unavailable).Code)
	cancel()
	require.Eventually(t, func() bool { return budget.Used() == 0 }, 20*time.Second, 5*time.Millisecond)
}

func TestSendDoesNotBlockAndKeepsOrder(t *testing.T) {
	sender, receiver := newStreamPair(t)
	sizes := []int{0, 1, maxCopiedBytes, maxCopiedBytes + 1, 5}
	for i, size := range sizes {
		require.NoError(t, sender.Send([]byte{byte(i)}, make([]byte, size)))
	}
	require.Positive(t, sender.GetBacklogBytes())
	for i, size := range sizes {
		require.NoError(t, receiver.Receive(func(frame []byte) error {
			require.Equal(t, [2]int{i, size + 1}, [2]int{int(frame[0]), len(frame)})
			return nil
		}))
	}
	sender.WaitUntilDrained()
	require.Zero(t, sender.GetBacklogBytes())
	sender.Close()
	require.ErrorIs(t, receiver.Receive(nil), io.EOF)
}

// grpc.Server.Stop waits for every handshake in progress.
func TestCloseInterruptsAGRPCHandshake(t *testing.T) {
	node := startNode(t, Config{NodeID: 1})
	connection, err := net.Dial("tcp", node.config.AdvertiseAddress)
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "PRI ")
	require.NoError(t, err)
	_, err = connection.Read(make([]byte, 1)) // The gRPC server sends its settings.
	require.NoError(t, err)
	go node.Close()
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(helloTimeout/2)))
	_, err = io.ReadAll(connection)
	require.NoError(t, err)
}

func TestProbeAddressChecksTheRecipientAndRevealsNoAddress(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	require.Equal(t, Running, a.ProbeAddress(t.Context(), 2, b.config.AdvertiseAddress))
	require.Equal(t, Absent, a.ProbeAddress(t.Context(), 3, b.config.AdvertiseAddress))
	require.Empty(t, b.GetAddress(1))
}
