// Package edgetest runs the HTTP and gRPC servers on loopback for tests, in front
// of a fake service.
package edgetest

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/frontend/grpcapi"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

// BudgetBytes is the request budget of a node with 512 MiB.
const BudgetBytes = 32 << 20

// Servers is a pair of running servers with one budget.
type Servers struct {
	HTTPAddress, GRPCAddress string
	Budget                   *memory.Budget
}

// Start runs both servers until the test ends. The gRPC server takes the fields
// that its Config shares with config. Budget and Logger have defaults.
func Start(t testing.TB, config httpapi.Config) Servers {
	if config.Budget == nil {
		config.Budget = memory.NewBudget("requests", BudgetBytes).CreateReserves()
	}
	config.Logger = slog.New(slog.DiscardHandler)
	httpListener, grpcListener := listenOnLoopback(t), listenOnLoopback(t)
	grpcServer := grpcapi.NewServer(grpcapi.Config{
		Service: config.Service, Budget: config.Budget, Logger: config.Logger,
		CheckReady: config.CheckReady, GetSlowCause: config.GetSlowCause, Tokens: config.Tokens, TLS: config.TLS,
	})
	httpServer := httpapi.NewServer(config)
	// Both calls return when the cleanup stops their server.
	go func() { _ = httpapi.Serve(httpServer, httpListener) }()
	go func() { _ = grpcServer.Serve(grpcListener) }()
	t.Cleanup(func() {
		grpcServer.Stop()
		require.NoError(t, httpServer.Close())
	})
	return Servers{HTTPAddress: httpListener.Addr().String(), GRPCAddress: grpcListener.Addr().String(), Budget: config.Budget}
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

// Dial returns a gRPC connection that is closed when the test ends.
func (s Servers) Dial(t testing.TB, options ...grpc.DialOption) *grpc.ClientConn {
	connection, err := grpc.NewClient("passthrough:///"+s.GRPCAddress, append([]grpc.DialOption{
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(BudgetBytes)),
	}, options...)...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

// WaitUntilIdle fails the test unless every reservation is released.
func (s Servers) WaitUntilIdle(t testing.TB) {
	t.Helper()
	require.Eventually(t, func() bool { return s.Budget.Used() == 0 }, 30*time.Second, time.Millisecond)
}

// MaxPayload is a payload of the largest valid size.
var MaxPayload = `"` + strings.Repeat("x", record.MaxPayloadBytes-2) + `"`

// NewWriteRequest returns a batch of count puts with MaxPayload.
func NewWriteRequest(count int) *lagboundv1.WriteRequest {
	request := &lagboundv1.WriteRequest{}
	for i := range count {
		request.Operations = append(request.Operations,
			&lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint(i), Payload: MaxPayload})
	}
	return request
}

// NewWriteBody returns a JSON batch of count puts with MaxPayload.
func NewWriteBody(count int) string {
	operation := `{"op":"put","id":"a","payload":` + MaxPayload + `}`
	return `{"operations":[` + strings.Repeat(operation+",", count-1) + operation + `]}`
}

// Service answers Write, Get and Read without storing anything.
type Service struct {
	lagboundv1.UnimplementedLagboundServer
	// OnWrite, if not nil, runs during each Write.
	OnWrite func(context.Context, *lagboundv1.WriteRequest)
}

// Write returns version 1 for each operation.
func (s *Service) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	if s.OnWrite != nil {
		s.OnWrite(ctx, request)
	}
	response := &lagboundv1.WriteResponse{}
	for range request.Operations {
		response.Results = append(response.Results, &lagboundv1.OperationResult{Version: 1})
	}
	return response, nil
}

// Get returns a record with only the requested id.
func (*Service) Get(_ context.Context, request *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	return &lagboundv1.GetResponse{Record: &lagboundv1.Record{Id: request.Id}}, nil
}

// Read returns a record with MaxPayload for each id. The records share its bytes.
func (*Service) Read(_ context.Context, request *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	response := &lagboundv1.ReadResponse{}
	for _, id := range request.Ids {
		response.Records = append(response.Records, &lagboundv1.ReadResult{Record: &lagboundv1.Record{Id: id, Payload: MaxPayload}})
	}
	return response, nil
}
