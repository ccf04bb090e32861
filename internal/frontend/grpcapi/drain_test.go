package grpcapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	drainCallCount    = 4
	drainPayloadBytes = 300_001
	frameHeaderBytes  = 9
)

// drainingSocket sets needsGoAway on connection during the write that takes remainingBytes below zero.
type drainingSocket struct {
	net.Conn
	connection     atomic.Pointer[connection]
	remainingBytes int
}

func (s *drainingSocket) Write(buffer []byte) (int, error) {
	if c := s.connection.Load(); c != nil {
		if s.remainingBytes -= len(buffer); s.remainingBytes < 0 {
			c.needsGoAway.Store(true)
		}
	}
	return s.Conn.Write(buffer)
}

type drainingListener struct {
	net.Listener
	drainOffset int
}

func (l drainingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return &drainingSocket{Conn: socket, remainingBytes: l.drainOffset}, err
}

// largeQueryService responds once drainCallCount calls have arrived, so that all of them precede the GOAWAY.
type largeQueryService struct {
	lagboundv1.UnimplementedLagboundServer
	pendingCalls sync.WaitGroup
}

func (s *largeQueryService) Query(ctx context.Context, request *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	s.pendingCalls.Done()
	s.pendingCalls.Wait()
	c := getConnection(ctx)
	c.socket.(*drainingSocket).connection.Store(c)
	return &lagboundv1.QueryResponse{
		Records: []*lagboundv1.Record{{Payload: strings.Repeat(request.Cursor, drainPayloadBytes)}},
	}, nil
}

// recordingSocket keeps all bytes that it has read in content.
type recordingSocket struct {
	net.Conn
	mutex   sync.Mutex
	content []byte
}

func (s *recordingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.content = append(s.content, buffer[:count]...)
	return count, err
}

// countGoAwayFrames counts the occurrences of goAwayFrame at the boundaries of HTTP/2 frames, and at any offset.
func (s *recordingSocket) countGoAwayFrames() (alignedCount, totalCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for offset := 0; offset+frameHeaderBytes <= len(s.content); {
		if bytes.HasPrefix(s.content[offset:], []byte(goAwayFrame)) {
			alignedCount++
		}
		offset += frameHeaderBytes + int(binary.BigEndian.Uint32(s.content[offset:])>>8)
	}
	return alignedCount, bytes.Count(s.content, []byte(goAwayFrame))
}

// checkDrain requests a GOAWAY after drainOffset bytes of the responses. Without TLS, both configurations are nil.
func checkDrain(t *testing.T, serverTLS, clientTLS *tls.Config, windowBytes int32, drainOffset int) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	service := &largeQueryService{}
	service.pendingCalls.Add(drainCallCount)
	server := NewServer(Config{
		Service: service, Logger: slog.New(slog.DiscardHandler), Budget: memory.NewBudget("requests", 64<<20), TLS: serverTLS,
	})
	go server.Serve(drainingListener{listener, drainOffset}) //nolint:errcheck // A failure fails the test's calls.
	defer server.Stop()

	socket := &recordingSocket{}
	socket.Conn, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	if clientTLS != nil {
		socket.Conn = tls.Client(socket.Conn, clientTLS)
	}
	channel, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return socket, nil }),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(windowBytes))
	require.NoError(t, err)
	defer channel.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var calls sync.WaitGroup
	for index := range drainCallCount {
		calls.Go(func() {
			digit := strconv.Itoa(index)
			response, err := lagboundv1.NewLagboundClient(channel).Query(ctx, &lagboundv1.QueryRequest{Cursor: digit})
			if assert.NoError(t, err) {
				assert.Equal(t, drainPayloadBytes, strings.Count(response.Records[0].Payload, digit), "bytes of call %d", index)
			}
		})
	}
	calls.Wait()
	alignedCount, totalCount := socket.countGoAwayFrames()
	require.Equal(t, totalCount, alignedCount, "GOAWAY frames at a frame boundary")
	require.LessOrEqual(t, totalCount, 1)
	// Otherwise no write may end at a frame boundary before the last trailers, after which the client need not read.
	if remainingBytes := drainCallCount*drainPayloadBytes - drainOffset; remainingBytes > 4*int(windowBytes) {
		require.Equal(t, 1, totalCount)
	}
}

func TestGoAwayNeverDividesAFrameOfALargeResponse(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	serverTLS := &tls.Config{Certificates: certificateSource.TLS.Certificates}
	clientTLS := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientTLS.ServerName, clientTLS.NextProtos = "127.0.0.1", []string{"h2"}
	for _, windowBytes := range []int32{64 << 10, 16 << 20} {
		for drainOffset := 0; drainOffset < drainCallCount*drainPayloadBytes; drainOffset += 170_003 {
			t.Run(fmt.Sprintf("window %d, offset %d", windowBytes, drainOffset), func(t *testing.T) {
				checkDrain(t, nil, nil, windowBytes, drainOffset)
				checkDrain(t, serverTLS, clientTLS, windowBytes, drainOffset)
			})
		}
	}
}

// stoppingService sets needsGoAway once socket has received both GOAWAY frames of a graceful stop.
type stoppingService struct {
	lagboundv1.UnimplementedLagboundServer
	server *grpc.Server
	socket *recordingSocket
}

func (s *stoppingService) Query(ctx context.Context, _ *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	go s.server.GracefulStop()
	// The final GOAWAY has the ID of this call's stream, which is 1. Its length includes debug data.
	finalFrame := goAwayFrame[3:frameHeaderBytes] + "\x00\x00\x00\x01"
	for !s.socket.containsText(finalFrame) && ctx.Err() == nil {
		time.Sleep(time.Millisecond)
	}
	getConnection(ctx).needsGoAway.Store(true)
	return &lagboundv1.QueryResponse{Records: []*lagboundv1.Record{{Payload: strings.Repeat("0", drainPayloadBytes)}}}, nil
}

func (s *recordingSocket) containsText(text string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return bytes.Contains(s.content, []byte(text))
}

func TestNoGoAwayFollowsTheFinalOneOfAGracefulStop(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	service := &stoppingService{socket: &recordingSocket{}}
	service.server = NewServer(Config{
		Service: service, Logger: slog.New(slog.DiscardHandler), Budget: memory.NewBudget("requests", 64<<20),
	})
	go service.server.Serve(listener) //nolint:errcheck // A failure fails the test's call.
	defer service.server.Stop()

	service.socket.Conn, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	channel, err := grpc.NewClient("passthrough:///node", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return service.socket, nil }),
		grpc.WithStaticStreamWindowSize(streamWindowBytes))
	require.NoError(t, err)
	defer channel.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = lagboundv1.NewLagboundClient(channel).Query(ctx, &lagboundv1.QueryRequest{})
	require.NoError(t, err)
	_, totalCount := service.socket.countGoAwayFrames()
	require.Zero(t, totalCount, "occurrences of goAwayFrame")
}

func TestStopDirectlyAfterTheRegistrationEndsTheContext(t *testing.T) {
	t.Parallel()
	for range 100 {
		ctx, cancel := context.WithCancel(t.Context())
		server := grpc.NewServer()
		registerStopListener(ctx, cancel, server)
		server.GracefulStop()
		require.Error(t, ctx.Err())
	}
}
