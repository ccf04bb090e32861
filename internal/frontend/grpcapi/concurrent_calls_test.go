package grpcapi_test

import (
	"bytes"
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

// encodeGets returns what a client sends for callCount concurrent gets on a new connection.
func encodeGets(t *testing.T, callCount uint32) []byte {
	frames := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(frames, nil)
	require.NoError(t, framer.WriteSettings())
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for index := range callCount {
		block.Reset()
		for _, field := range [][2]string{
			{":method", "POST"},
			{":scheme", "http"},
			{":authority", "localhost"},
			{":path", lagboundv1.Lagbound_Get_FullMethodName},
			{"content-type", "application/grpc"},
		} {
			require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]}))
		}
		headers := http2.HeadersFrameParam{StreamID: 2*index + 1, BlockFragment: block.Bytes(), EndHeaders: true}
		require.NoError(t, framer.WriteHeaders(headers))
		require.NoError(t, framer.WriteData(headers.StreamID, true, make([]byte, 5)))
	}
	return frames.Bytes()
}

func TestBurstOfCallsStaysInItsSockets(t *testing.T) {
	const connectionCount, callCount = 100, 250
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var peakGoroutineCount, handledCount atomic.Int64
	servers := edgetest.Start(t, httpapi.Config{
		Service: &edgetest.Service{}, Budget: memory.NewBudget("requests", 8<<20).CreateReserves(),
		GetSlowCause: func() string {
			peakGoroutineCount.Store(max(peakGoroutineCount.Load(), int64(runtime.NumGoroutine())))
			handledCount.Add(1)
			return ""
		},
	})
	frames := encodeGets(t, callCount)
	var clients sync.WaitGroup
	var sockets []net.Conn
	for range connectionCount {
		socket, err := net.Dial("tcp", servers.GRPCAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		sockets = append(sockets, socket)
	}
	for _, socket := range sockets {
		_, err := socket.Write(frames)
		require.NoError(t, err)
		clients.Go(func() {
			framer := http2.NewFramer(nil, socket)
			for responseCount := 0; responseCount < callCount; {
				frame, err := framer.ReadFrame()
				if err != nil {
					return // On a busy machine, a timeout may close the connection.
				}
				if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders && headers.StreamEnded() {
					responseCount++
				}
			}
		})
	}
	clients.Wait()
	// The budget admits 512 calls, and each connection has 4 goroutines. Timers start more.
	const maxGoroutineCount = 5000
	t.Logf("handled %d calls with up to %d goroutines", handledCount.Load(), peakGoroutineCount.Load())
	require.Greater(t, handledCount.Load(), int64(maxGoroutineCount))
	require.Less(t, peakGoroutineCount.Load(), int64(maxGoroutineCount))
}

func TestCallsWithoutAHandlerLeaveTheStartQueue(t *testing.T) {
	connection := edgetest.Start(t, httpapi.Config{Service: &edgetest.Service{}}).Dial(t)
	for range 200 {
		err := connection.Invoke(t.Context(), "/unknown/Method", &emptypb.Empty{}, &emptypb.Empty{})
		require.Equal(t, codes.Unimplemented, status.Code(err))
	}
}

// blockedCountService holds each count that has a filter until its call ends.
type blockedCountService struct {
	edgetest.Service
	budget *memory.Budget
	// pendingCalls counts the calls that are neither held nor refused.
	pendingCalls sync.WaitGroup
}

func (s *blockedCountService) Count(
	ctx context.Context, request *lagboundv1.CountRequest,
) (*lagboundv1.CountResponse, error) {
	release, err := inflight.ReserveFanOut(ctx, s.budget, 50<<10)
	if err != nil {
		return nil, err
	}
	defer release()
	if len(request.Filter) > 0 {
		s.pendingCalls.Done()
		<-ctx.Done()
	}
	return &lagboundv1.CountResponse{}, nil
}

func TestConcurrentReadsOfOneConnectionLeaveRoomForOthers(t *testing.T) {
	service := &blockedCountService{budget: memory.NewBudget("requests", 8<<20).CreateReserves()}
	servers := edgetest.Start(t, httpapi.Config{Service: service, Budget: service.budget})
	busyClient := lagboundv1.NewLagboundClient(servers.Dial(t))
	for range 250 {
		service.pendingCalls.Add(1)
		go func() {
			_, err := busyClient.Count(t.Context(), &lagboundv1.CountRequest{Filter: map[string]*lagboundv1.Condition{"a": {}}})
			if status.Code(err) == codes.ResourceExhausted {
				service.pendingCalls.Done()
			}
		}()
	}
	service.pendingCalls.Wait()
	otherClient := lagboundv1.NewLagboundClient(servers.Dial(t))
	for range 20 {
		_, err := otherClient.Count(t.Context(), &lagboundv1.CountRequest{})
		require.NoError(t, err)
	}
}
