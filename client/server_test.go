package client

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/internal/base/record"
)

// fakeStore applies writes with the cluster's idempotency and batch rules.
type fakeStore struct {
	mutex sync.Mutex
	// payloads lists the applied payloads of each id, in order.
	payloads     map[string][]string
	versions     map[string]uint64
	routes       []*lagboundv1.Route
	turnDuration time.Duration
}

func newFakeStore() *fakeStore {
	return &fakeStore{payloads: map[string][]string{}, versions: map[string]uint64{}}
}

// applyWrite applies each operation unless refuse, which may be nil, returns an error for it.
func (s *fakeStore) applyWrite(
	request *lagboundv1.WriteRequest, refuse func(*lagboundv1.Operation) *apierror.Error,
) *lagboundv1.WriteResponse {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response := &lagboundv1.WriteResponse{}
	positions, refusals := map[string]int{}, map[string]*apierror.Error{}
	for _, operation := range request.Operations {
		id := operation.Id
		identity := fmt.Sprintf("%s %s %d", request.IdempotencyKey, id, positions[id])
		positions[id]++
		if refusals[id] == nil && refuse != nil {
			refusals[id] = refuse(operation)
		}
		if refusals[id] != nil {
			response.Results = append(response.Results, &lagboundv1.OperationResult{Error: refusals[id].ToProto()})
			continue
		}
		if s.versions[identity] == 0 {
			s.payloads[id] = append(s.payloads[id], operation.Payload)
			s.versions[identity] = uint64(len(s.payloads[id]))
		}
		response.Results = append(response.Results, &lagboundv1.OperationResult{Version: s.versions[identity]})
	}
	return response
}

func (s *fakeStore) getPayloads(id string) []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.payloads[id]
}

type writeHandler func(
	ctx context.Context, attempt int64, request *lagboundv1.WriteRequest,
) (*lagboundv1.WriteResponse, error)

// fakeNode is a gRPC server. Its handlers are optional.
type fakeNode struct {
	lagboundv1.UnimplementedLagboundServer
	store *fakeStore
	// clock is the Unix time that GetRoutes reports.
	clock    time.Duration
	onWrite  writeHandler
	onVerify func(context.Context) error
	onSearch func(context.Context)
	onGet    func(ctx context.Context, id string)
	// queryError and changesError are the results of Query and ReadChanges.
	queryError, changesError error

	address   string
	server    *grpc.Server
	callCount atomic.Int64
	// clusterID replaces fakeClusterID.
	clusterID atomic.Pointer[string]
}

func (n *fakeNode) start(t testing.TB) *fakeNode {
	listener := porttest.Listen(t)
	n.address, n.server = listener.Addr().String(), grpc.NewServer(grpc.MaxRecvMsgSize(record.MaxRequestBytes),
		grpc.MaxConcurrentStreams(record.MaxCallsPerConnection), grpc.UnaryInterceptor(n.reportCluster))
	grpc_health_v1.RegisterHealthServer(n.server, health.NewServer())
	lagboundv1.RegisterLagboundServer(n.server, n)
	go func() { _ = n.server.Serve(listener) }()
	t.Cleanup(n.server.Stop)
	return n
}

func (n *fakeNode) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	attempt := n.callCount.Add(1)
	if len(request.Operations) > record.MaxBatchSize || request.IdempotencyKey == "" && len(request.Parts) == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "too many operations, or no idempotency key")
	}
	if n.onWrite != nil {
		return n.onWrite(ctx, attempt, request)
	}
	return n.store.applyWrite(request, nil), nil
}

func (n *fakeNode) GetRoutes(context.Context, *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	n.store.mutex.Lock()
	defer n.store.mutex.Unlock()
	return &lagboundv1.GetRoutesResponse{
		Routes: n.store.routes, QueryTurnUs: uint32(n.store.turnDuration.Microseconds()), UnixUs: n.clock.Microseconds(),
	}, nil
}

func (n *fakeNode) Get(ctx context.Context, request *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	if n.callCount.Add(1); n.onGet != nil {
		n.onGet(ctx, request.Id)
	}
	if n.store.getPayloads(request.Id) == nil {
		return nil, apierror.New(apierror.NotFound, "id %q is absent", request.Id)
	}
	return &lagboundv1.GetResponse{Record: &lagboundv1.Record{Id: request.Id}}, nil
}

func (n *fakeNode) Verify(ctx context.Context, _ *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	n.callCount.Add(1)
	if n.onVerify != nil {
		return &lagboundv1.VerifyResponse{}, n.onVerify(ctx)
	}
	return &lagboundv1.VerifyResponse{Consistent: true}, nil
}

func (n *fakeNode) CreatePurge(context.Context, *lagboundv1.CreatePurgeRequest) (*lagboundv1.CreatePurgeResponse, error) {
	n.callCount.Add(1)
	return nil, apierror.New(apierror.OutcomeUnknown, "leadership was lost")
}

// pausableProxy forwards TCP connections, and discards all data once isPaused is set.
type pausableProxy struct {
	address  string
	isPaused atomic.Bool
}

type pausableWriter struct {
	proxy *pausableProxy
	net.Conn
}

func (w pausableWriter) Write(data []byte) (int, error) {
	if w.proxy.isPaused.Load() {
		return len(data), nil
	}
	return w.Conn.Write(data)
}

func startProxy(t *testing.T, targetAddress string) *pausableProxy {
	listener := porttest.Listen(t)
	proxy := &pausableProxy{address: listener.Addr().String()}
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(pausableWriter{proxy, destination}, source)
		_ = destination.Close()
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = inbound.Close()
				return
			}
			go forward(inbound, outbound)
			go forward(outbound, inbound)
		}
	}()
	return proxy
}

// newTestClient returns a client whose first request goes to the first endpoint.
func newTestClient(t testing.TB, config Config, endpoints ...string) *Client {
	config.Endpoints = endpoints
	client, err := New(config)
	require.NoError(t, err)
	client.pool.rotation.Store(uint64(len(endpoints) - 1))
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func newPut(id, payload string) *lagboundv1.Operation {
	return &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id, Payload: payload}
}

func writeOperations(t testing.TB, client *Client, operations ...*lagboundv1.Operation) *lagboundv1.WriteResponse {
	response, err := client.Write(t.Context(), &lagboundv1.WriteRequest{Operations: operations})
	require.NoError(t, err)
	require.Len(t, response.Results, len(operations))
	return response
}

func getCodes(response *lagboundv1.WriteResponse) []Code {
	var codes []Code
	for _, result := range response.Results {
		codes = append(codes, GetCode(GetResultError(result)))
	}
	return codes
}
