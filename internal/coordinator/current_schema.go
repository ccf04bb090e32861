package coordinator

import (
	"context"
	"errors"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/record"
)

const schemaRefreshTimeout = time.Second

// Service is a Coordinator that refreshes its schema and repeats a request once
// before it reports a field as undeclared, unknown or without an index. A node's
// copy of the schema may be stale.
type Service struct{ *Coordinator }

func dependsOnSchema(err error) bool {
	cause, _ := errors.AsType[*apierror.Error](err)
	return cause != nil && cause.DependsOnSchema
}

// refreshSchema returns a schema at least as new as any committed before the
// call. cause is the error that the local schema gave.
func (c *Coordinator) refreshSchema(ctx context.Context, cause error) (*record.Schema, error) {
	ctx, cancel := context.WithTimeout(ctx, schemaRefreshTimeout)
	defer cancel()
	state, err := c.cluster.Refresh(ctx)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "%s; this node could not confirm that its schema is current: %s",
			apierror.From(cause, apierror.Unavailable).Message, apierror.From(err, apierror.Unavailable).Message)
	}
	return state.Schema, nil
}

// encodeWithCurrentSchema is encodeOperations, repeated if schema was stale.
func (c *Coordinator) encodeWithCurrentSchema(ctx context.Context, schema *record.Schema, messages []*lagboundv1.Operation, size int) []operation {
	operations := encodeOperations(schema, messages, size)
	i := slices.IndexFunc(operations, func(encoded operation) bool { return encoded.err != nil && encoded.err.DependsOnSchema })
	if i < 0 {
		return operations
	}
	current, err := c.refreshSchema(ctx, operations[i].err)
	if err != nil {
		for ; i < len(operations); i++ {
			if failure := operations[i].err; failure != nil && failure.DependsOnSchema {
				operations[i].err = apierror.From(err, apierror.Unavailable)
			}
		}
	} else if current.Version != schema.Version {
		operations = encodeOperations(current, messages, size)
	}
	return operations
}

// callWithCurrentSchema requires that an error which depends on the schema leaves no effect.
func callWithCurrentSchema[Request, Response any](ctx context.Context, c *Coordinator,
	method func(*Coordinator, context.Context, Request) (*Response, error), message Request,
) (*Response, error) {
	response, err := method(c, ctx, message)
	if err == nil || !dependsOnSchema(err) {
		return response, err
	}
	if _, err := c.refreshSchema(ctx, err); err != nil {
		return nil, err
	}
	return method(c, ctx, message)
}

// readUnlessIsolated is callWithCurrentSchema for a read that fails early on an
// isolated node. With allow_partial it has its own short timeouts instead.
func readUnlessIsolated[Request, Response any](ctx context.Context, c *Coordinator,
	method func(*Coordinator, context.Context, Request) (*Response, error), message Request,
) (*Response, error) {
	if partial, ok := any(message).(interface{ GetAllowPartial() bool }); ok && partial.GetAllowPartial() {
		return callWithCurrentSchema(ctx, c, method, message)
	}
	guarded, stop, err := c.router.GuardIsolation(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	response, err := callWithCurrentSchema(guarded, c, method, message)
	if err != nil && guarded.Err() != nil && ctx.Err() == nil {
		return nil, context.Cause(guarded)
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
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).Query, message)
}

// Count implements lagboundv1.LagboundServer.
func (s Service) Count(ctx context.Context, message *lagboundv1.CountRequest) (*lagboundv1.CountResponse, error) {
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).Count, message)
}

// Search implements lagboundv1.LagboundServer.
func (s Service) Search(ctx context.Context, message *lagboundv1.SearchRequest) (*lagboundv1.SearchResponse, error) {
	return readUnlessIsolated(ctx, s.Coordinator, (*Coordinator).Search, message)
}

// CreatePurge implements lagboundv1.LagboundServer.
func (s Service) CreatePurge(ctx context.Context, message *lagboundv1.CreatePurgeRequest) (*lagboundv1.CreatePurgeResponse, error) {
	return callWithCurrentSchema(ctx, s.Coordinator, (*Coordinator).CreatePurge, message)
}

// ReadChanges implements lagboundv1.LagboundServer.
func (s Service) ReadChanges(ctx context.Context, message *lagboundv1.ReadChangesRequest) (*lagboundv1.ReadChangesResponse, error) {
	return callWithCurrentSchema(ctx, s.Coordinator, (*Coordinator).ReadChanges, message)
}

// ReadBackup implements lagboundv1.LagboundServer.
func (s Service) ReadBackup(ctx context.Context, message *lagboundv1.ReadBackupRequest) (*lagboundv1.ReadBackupResponse, error) {
	return callWithCurrentSchema(ctx, s.Coordinator, (*Coordinator).ReadBackup, message)
}
