// Package grpcapi serves the public service over gRPC, with the standard health
// and reflection services.
package grpcapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/frontend/tracing"
)

const (
	// connectionBytes covers the buffers and goroutines of a connection, without TLS.
	connectionBytes = 64 << 10
	// budgetBytesPerStream gives 64 streaming calls for a 32 MiB budget.
	budgetBytesPerStream = 512 << 10
	// streamWindowBytes is what a client can send before its call is admitted. It
	// is the smallest window that grpc-go accepts.
	streamWindowBytes = 64 << 10
	// The connection window is replenished on receipt, so it holds no memory.
	connectionWindowBytes = 4 << 20
	readBufferBytes       = 8 << 10
	writeBufferBytes      = 16 << 10
	maxHeaderBytes        = 8 << 10
	// maxStreamMessageBytes limits every message that readRequest does not read.
	maxStreamMessageBytes = 16 << 10
	handshakeTimeout      = 10 * time.Second
)

// Config describes a server. Service, Budget and Logger are required.
type Config struct {
	Service lagboundv1.LagboundServer
	// Budget bounds requests and responses in progress.
	Budget *memory.Budget
	// Connections may be shared with other servers. If it is nil, connections get as much memory as Budget.
	Connections *inflight.ConnectionSet
	Logger      *slog.Logger
	// AdmitWrite, if not nil, may refuse a write before its body is read.
	AdmitWrite func() error
	// CheckReady returns why the health service should report NOT_SERVING, or nil.
	CheckReady func() error
	// GetSlowCause, if not nil, returns the value of lagboundv1.SlowHeader, or "".
	GetSlowCause func() string
	// GetCluster, if not nil, describes the node's cluster.
	GetCluster func() auth.Cluster
	// Metrics, if not nil, records the unary calls of Service.
	Metrics *metrics.Metrics
	// Tracer, if not nil, observes the unary calls of Service.
	Tracer *tracing.Tracer
	// Tokens authorizes calls. If it is nil, every call is allowed.
	Tokens *auth.Tokens
	// TLS, if not nil, is required on every connection.
	TLS *tls.Config
}

type server struct {
	config      Config
	limiter     *inflight.Limiter
	streamCount atomic.Int64
	startQueue  *startQueue
}

// NewServer returns a server with all its services registered. The caller must stop it.
func NewServer(config Config) *grpc.Server {
	size := inflight.GetConnectionBytes(connectionBytes, config.TLS != nil)
	s := &server{config: config, limiter: inflight.NewLimiter(config.Budget, config.Connections, size)}
	s.limiter.AdmitWrite = config.AdmitWrite
	s.startQueue = newStartQueue()
	s.limiter.BeforeWait = s.startQueue.removeCall
	ctx, cancel := context.WithCancel(context.Background())
	grpcServer := grpc.NewServer(
		grpc.Creds(newCredentials(ctx, config.TLS, s.limiter, s.startQueue)),
		grpc.ForceServerCodecV2(newCodec()),
		grpc.InTapHandle(s.startQueue.addCall),
		grpc.StreamInterceptor(s.interceptStream),
		grpc.StaticStreamWindowSize(streamWindowBytes),
		grpc.StaticConnWindowSize(connectionWindowBytes),
		grpc.ReadBufferSize(0), // See connection.Read.
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.MaxConcurrentStreams(record.MaxCallsPerConnection),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.MaxRecvMsgSize(maxStreamMessageBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		// Workers keep their grown stacks between calls.
		grpc.NumStreamWorkers(uint32(min(16*runtime.GOMAXPROCS(0), 128))),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: time.Minute, Timeout: 20 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	)
	grpcServer.RegisterService(s.wrapService(lagboundv1.Lagbound_ServiceDesc), config.Service)
	grpcServer.RegisterService(s.wrapService(grpc_health_v1.Health_ServiceDesc), &healthServer{checkReady: config.CheckReady})
	reflection.Register(grpcServer)
	registerStopListener(ctx, cancel, grpcServer)
	return grpcServer
}

// wrapService registers each unary method as a stream of one message each way,
// which is the same on the wire and lets unaryMethod send the response itself.
func (s *server) wrapService(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Streams = slices.Clone(service.Streams)
	for _, method := range service.Methods {
		role, class := getPolicy(service.ServiceName, method.MethodName)
		wrapped := unaryMethod{server: s, role: role, class: class, handler: method.Handler}
		if role != auth.Anonymous {
			wrapped.rpcName = method.MethodName
			wrapped.requests = s.config.Metrics.NewRequests("grpc", method.MethodName)
		}
		service.Streams = append(service.Streams, grpc.StreamDesc{StreamName: method.MethodName, Handler: wrapped.serve})
	}
	service.Methods = nil
	return &service
}

func getPolicy(serviceName, rpcName string) (auth.Role, inflight.Class) {
	switch {
	case serviceName == grpc_health_v1.Health_ServiceDesc.ServiceName:
		return auth.Anonymous, inflight.Control
	case strings.HasPrefix(serviceName, "grpc.reflection."):
		return auth.Read, inflight.Control
	default:
		return auth.GetRequiredRole(rpcName), inflight.GetClass(rpcName)
	}
}

func (s *server) authorize(ctx context.Context, role auth.Role) error {
	if s.config.Tokens == nil {
		return nil
	}
	var authorization string
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		authorization = values[0]
	}
	return s.config.Tokens.Authorize(authorization, role)
}

// interceptStream admits a streaming call. Such calls may last indefinitely, so
// their number is limited and each is charged a full window.
func (s *server) interceptStream(
	service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler,
) error {
	s.startQueue.removeCall(stream.Context())
	serviceName, rpcName, _ := strings.Cut(strings.TrimPrefix(info.FullMethod, "/"), "/")
	role, _ := getPolicy(serviceName, rpcName)
	if err := s.authorize(stream.Context(), role); err != nil {
		return err
	}
	defer s.streamCount.Add(-1)
	if limit := s.config.Budget.Limit() / budgetBytesPerStream; s.streamCount.Add(1) > limit {
		return apierror.NewOverloaded(time.Second, "the node has reached its limit of %d streaming calls", limit)
	}
	reservation, err := s.limiter.Admit(stream.Context(), inflight.Control)
	if err != nil {
		return err
	}
	defer reservation.Release()
	if err := reservation.ReserveHeadroom(streamWindowBytes); err != nil {
		return err
	}
	defer inflight.BeginLongPoll(inflight.WithReservation(stream.Context(), reservation))()
	return handler(service, stream)
}
