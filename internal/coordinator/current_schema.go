package coordinator

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

const schemaRefreshTimeout = time.Second

func dependsOnSchema(err error) bool {
	cause, _ := errors.AsType[*apierror.Error](err)
	return cause != nil && (cause.DependsOnSchema || isDroppedEmbeddingRefusal(cause))
}

func isDroppedEmbeddingRefusal(err *apierror.Error) bool {
	return err != nil && err.Code == apierror.InvalidArgument && strings.HasSuffix(err.Message, apierror.DroppedEmbeddingMessage)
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
func (c *Coordinator) encodeWithCurrentSchema(
	ctx context.Context, schema *record.Schema, messages []*lagboundv1.Operation, size int,
) []operation {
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

// repeatWithCurrentSchema repeats the operations that a shard has refused for a dropped embedding, whose name may have
// been added again, and the later operations on their ids. It returns operations with the new results.
func (c *Coordinator) repeatWithCurrentSchema(
	ctx context.Context, d *dispatcher, operations []operation, messages []*lagboundv1.Operation, size int,
) []operation {
	first := slices.IndexFunc(operations, func(finished operation) bool { return isDroppedEmbeddingRefusal(finished.err) })
	if first < 0 {
		return operations
	}
	isRefused := map[*operation]bool{}
	for i := first; i < len(operations); i++ {
		finished := &operations[i]
		isRefused[finished] = isDroppedEmbeddingRefusal(finished.err) || finished.err != nil && isRefused[finished.previous]
	}
	schema, err := c.refreshSchema(ctx, operations[first].err)
	if err != nil {
		for i := range operations {
			if isRefused[&operations[i]] {
				operations[i].fail(apierror.From(err, apierror.Unavailable))
			}
		}
		return operations
	}
	repeated := encodeOperations(schema, messages, size)
	var pending []*operation
	for i := range repeated {
		if !isRefused[&operations[i]] || operations[i].mayBeApplied {
			repeated[i] = operations[i]
		} else if repeated[i].err == nil {
			pending = append(pending, &repeated[i])
		}
	}
	d.dispatch(ctx, pending, attempt{deadline: time.Now().Add(c.retryTimeout)})
	return repeated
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
