package coordinator

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// Service is the Coordinator that the HTTP and gRPC servers call. A node's copy of the
// schema may be stale, so it refreshes the schema and repeats a request once if it hears of a newer
// one, and before it reports a field as undeclared, unknown or without an index. It also ends reads early
// on a node that hears from no peer.
type Service struct{ *Coordinator }

// readUnlessIsolated is readWithCurrentSchema for a read that fails early on an
// isolated node. With allow_partial it has its own short timeouts instead.
func readUnlessIsolated[Request, Response any](ctx context.Context, c *Coordinator,
	method func(*Coordinator, context.Context, Request) (*Response, error), message Request,
) (*Response, error) {
	if partial, ok := any(message).(interface{ GetAllowPartial() bool }); ok && partial.GetAllowPartial() {
		return readWithCurrentSchema(ctx, c, method, message)
	}
	guarded, stop, err := c.router.GuardIsolation(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	response, err := readWithCurrentSchema(guarded, c, method, message)
	if err != nil && guarded.Err() != nil && ctx.Err() == nil {
		return nil, context.Cause(guarded)
	}
	return response, err
}

// readWithTimeout is readUnlessIsolated for a request that takes timeout_ms. The end of its context cancels its calls.
func readWithTimeout[Request, Response any](ctx context.Context, c *Coordinator,
	method func(*Coordinator, context.Context, Request) (*Response, error), message Request, timeoutMs *uint32,
) (*Response, error) {
	if timeoutMs == nil {
		return readUnlessIsolated(ctx, c, method, message)
	}
	if *timeoutMs == 0 {
		return nil, apierror.New(apierror.InvalidArgument, "timeout_ms is 0, expected at least 1")
	}
	deadline := time.Now().Add(time.Duration(*timeoutMs) * time.Millisecond)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	response, err := readUnlessIsolated(ctx, c, method, message)
	if err != nil && !time.Now().Before(deadline) && apierror.From(err, apierror.Unavailable).Code != apierror.InvalidArgument {
		return nil, apierror.New(apierror.Unavailable, "the request did not finish within its timeout_ms of %d", *timeoutMs)
	}
	return response, err
}

// Get implements lagboundv1.LagboundServer.
func (s Service) Get(ctx context.Context, message *lagboundv1.GetRequest) (*lagboundv1.GetResponse, error) {
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).Get, message)
}

// Read implements lagboundv1.LagboundServer.
func (s Service) Read(ctx context.Context, message *lagboundv1.ReadRequest) (*lagboundv1.ReadResponse, error) {
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).Read, message)
}

// Query implements lagboundv1.LagboundServer.
func (s Service) Query(ctx context.Context, message *lagboundv1.QueryRequest) (*lagboundv1.QueryResponse, error) {
	return readWithTimeout(ctx, s.Coordinator, withForwarding((*Coordinator).Query), message, message.TimeoutMs)
}

// Count implements lagboundv1.LagboundServer.
func (s Service) Count(ctx context.Context, message *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	return readWithTimeout(ctx, s.Coordinator, withForwarding((*Coordinator).Count), message, message.TimeoutMs)
}

// Search implements lagboundv1.LagboundServer.
func (s Service) Search(ctx context.Context, message *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	return readWithTimeout(ctx, s.Coordinator, withForwarding((*Coordinator).Search), message, message.TimeoutMs)
}

// GetRoutes implements lagboundv1.LagboundServer. An isolated node would name
// itself as the leader of the shards that it led.
func (s Service) GetRoutes(ctx context.Context, message *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).GetRoutes, message)
}

// CreateUpdate implements lagboundv1.LagboundServer.
func (s Service) CreateUpdate(
	ctx context.Context, message *lagboundv1.CreateUpdateRequest,
) (*lagboundv1.CreateUpdateResponse, error) {
	return callWithCurrentSchema(ctx, s.Coordinator, (*Coordinator).CreateUpdate, message)
}

// CreatePurge implements lagboundv1.LagboundServer.
func (s Service) CreatePurge(
	ctx context.Context, message *lagboundv1.CreatePurgeRequest,
) (*lagboundv1.CreatePurgeResponse, error) {
	return callWithCurrentSchema(ctx, s.Coordinator, (*Coordinator).CreatePurge, message)
}

// ReadChanges implements lagboundv1.LagboundServer.
func (s Service) ReadChanges(
	ctx context.Context, message *lagboundv1.ReadChangesRequest,
) (*lagboundv1.ReadChangesResponse, error) {
	start := time.Now()
	// A repeat waits only for the rest of wait_ms.
	read := func(c *Coordinator, ctx context.Context, _ *lagboundv1.ReadChangesRequest) (*lagboundv1.ReadChangesResponse, error) {
		return c.readChangesSince(ctx, message, start)
	}
	return readUnlessIsolated(ctx, s.Coordinator, read, message)
}

// ReadBackup implements lagboundv1.LagboundServer.
func (s Service) ReadBackup(
	ctx context.Context, message *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	return callWithCurrentSchema(ctx, s.Coordinator, (*Coordinator).ReadBackup, message)
}
