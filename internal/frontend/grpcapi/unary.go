package grpcapi

import (
	"context"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/frontend/tracing"
)

var writePartsTrailer = metadata.MD{lagboundv1.WritePartsHeader: {"true"}}

// unaryMethod wraps a generated handler. An interceptor would run too late: after
// the request has been read and decoded.
type unaryMethod struct {
	server *server
	// rpcName is "" for a method that is not of the Lagbound service.
	rpcName  string
	role     auth.Role
	class    inflight.Class
	handler  grpc.MethodHandler
	requests *metrics.Requests
}

// call is the state of one unary call, from admission until its response has
// been written to the socket.
type call struct {
	server      *server
	connection  *connection
	reservation *inflight.Reservation
	isProtected bool
	// operationErrors has the operations of a batch that could not be decoded.
	operationErrors jsonapi.OperationErrors
}

func (m unaryMethod) serve(service any, stream grpc.ServerStream) error {
	// Throttled calls fill the startQueue, which stops the connections' readers.
	m.server.limiter.ThrottleCall()
	defer m.server.startQueue.removeCall(stream.Context())
	start := time.Now()
	ctx, trace := m.startTrace(stream)
	var failure *apierror.Error
	expectedClusterID := strings.Join(metadata.ValueFromIncomingContext(stream.Context(), lagboundv1.ClusterHeader), ",")
	err := m.server.getCluster().CheckRequest(m.rpcName, expectedClusterID)
	if err == nil {
		err = m.dispatch(ctx, service, stream)
	}
	if err != nil {
		failure = m.class.ConvertError(err)
	}
	if getCause := m.server.config.GetSlowCause; getCause != nil {
		if cause := getCause(); cause != "" {
			stream.SetTrailer(metadata.Pairs(lagboundv1.SlowHeader, cause))
		}
	}
	// The call itself may have made the node a member.
	m.server.getCluster().SetHeaders(m.rpcName, expectedClusterID, func(name, value string) {
		stream.SetTrailer(metadata.MD{name: {value}})
	})
	if m.rpcName == "Write" {
		stream.SetTrailer(writePartsTrailer)
	}
	m.requests.Record(start, failure)
	trace.Finish(failure)
	// The encoding takes locks, so it must not be left to grpc-go, which follows removeCall.
	if encoded, hasStatus := status.FromError(err); hasStatus {
		return encoded.Err()
	}
	return err
}

// startTrace also echoes the call's request ID.
func (m unaryMethod) startTrace(stream grpc.ServerStream) (context.Context, *tracing.Request) {
	ctx := stream.Context()
	requestID := strings.Join(metadata.ValueFromIncomingContext(ctx, tracing.RequestIDHeader), ",")
	if requestID != "" {
		echo := metadata.MD{tracing.RequestIDHeader: {requestID}}
		if stream.SetHeader(echo) == nil { // It refuses a value that is not printable ASCII.
			stream.SetTrailer(echo)
		}
	}
	if m.rpcName == "" {
		return ctx, nil
	}
	traceparent := strings.Join(metadata.ValueFromIncomingContext(ctx, tracing.ParentHeader), ",")
	return m.server.config.Tracer.StartRequest(ctx, m.rpcName, requestID, traceparent)
}

func (m unaryMethod) dispatch(ctx context.Context, service any, stream grpc.ServerStream) error {
	start := time.Now()
	if err := m.server.authorize(ctx, m.role); err != nil {
		return err
	}
	if m.role >= auth.Write {
		socket := getConnection(ctx).socket
		ctx = inflight.WithSocket(ctx, socket)
		inflight.RecordWait(ctx, start)
		if err := inflight.CheckSocket(ctx); err != nil {
			_ = socket.Close() // Fails only if already closed.
			return err
		}
	}
	isAdministrative := m.role == auth.Admin || m.class == inflight.Control
	if isAdministrative {
		ctx = request.WithAdminKeys(ctx, metadata.ValueFromIncomingContext(ctx, lagboundv1.IdempotencyKeyHeader))
	}
	isSecondaryRead := false
	if m.class == inflight.Read {
		activeReadCount := &getConnection(ctx).activeReadCount
		isSecondaryRead = activeReadCount.Add(1) > 1
		defer activeReadCount.Add(-1)
	}
	reservation, err := m.admitCall(ctx, isSecondaryRead)
	if err != nil {
		return err
	}
	m.server.startQueue.removeCall(ctx)
	c := &call{server: m.server, connection: getConnection(ctx), reservation: reservation}
	response, err := m.invoke(inflight.WithReservation(ctx, reservation), service, c)
	if err != nil {
		if isAdministrative {
			c.connection.drainIfPaused(ctx, err)
		}
		c.release()
		return err
	}
	err = stream.SendMsg(response)
	if err != nil || ctx.Err() != nil {
		// grpc-go may drop the response of a canceled call without releasing it.
		response.abandon()
	}
	return err
}

func (m unaryMethod) admitCall(ctx context.Context, isSecondaryRead bool) (*inflight.Reservation, error) {
	if isSecondaryRead {
		return m.server.limiter.AdmitSecondaryRead(ctx)
	}
	if m.class == inflight.Control && m.role >= auth.Write {
		return m.server.limiter.AdmitAdministrative(ctx, m.rpcName)
	}
	if m.class == inflight.Write {
		return m.server.limiter.Admit(ctx,
			m.class.ApplyElasticHeader(metadata.ValueFromIncomingContext(ctx, lagboundv1.ElasticHeader)))
	}
	return m.server.limiter.Admit(ctx, m.class)
}

func (s *server) getCluster() auth.Cluster {
	if s.config.GetCluster == nil {
		return auth.Cluster{}
	}
	return s.config.GetCluster()
}

func (m unaryMethod) invoke(ctx context.Context, service any, c *call) (*encodedResponse, error) {
	callStart := metadata.ValueFromIncomingContext(ctx, lagboundv1.CallStartHeader)
	decode := func(message any) error {
		if err := c.readRequest(ctx, message.(proto.Message)); err != nil {
			return err
		}
		return m.class.CheckCallStart(callStart)
	}
	response, err := m.handler(service, request.WithEncodedRecords(callstart.WithHeader(ctx, callStart)), decode, nil)
	switch {
	case err == nil:
		if batch, isBatch := response.(*lagboundv1.WriteResponse); isBatch {
			c.operationErrors.Apply(batch)
		}
		return c.encodeResponse(response.(proto.Message), m.role == auth.Read && mayLackValueKinds(ctx))
	case m.role == auth.Anonymous:
		// The health protocol defines its own status codes.
		return nil, err
	default:
		return nil, m.class.ConvertError(err)
	}
}

// protectConnection is called once the client has sent its request or a prefix
// of it, so connections that only trickle bytes are evicted like idle ones.
func (c *call) protectConnection() {
	if !c.isProtected {
		c.isProtected = true
		c.connection.slot.BeginRequest()
	}
}

func (c *call) release() {
	c.reservation.Release()
	if c.isProtected {
		c.connection.slot.EndRequest()
	}
}
