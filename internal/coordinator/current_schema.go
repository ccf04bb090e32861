package coordinator

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

const schemaRefreshTimeout, schemaPollInterval = time.Second, 10 * time.Millisecond

var errNewerSchema = apierror.New(apierror.Unavailable, "another node has a newer schema")

func dependsOnSchema(err error) bool {
	cause, _ := errors.AsType[*apierror.Error](err)
	return cause != nil && (cause.DependsOnSchema || isOutdatedEmbeddingRefusal(cause))
}

// isOutdatedEmbeddingRefusal reports whether a shard has refused a request for a drop or add that its encoding lacks.
func isOutdatedEmbeddingRefusal(err *apierror.Error) bool {
	return hasRefusalMessage(err, apierror.DroppedEmbeddingMessage) || hasRefusalMessage(err, apierror.AddedEmbeddingMessage)
}

func hasRefusalMessage(err *apierror.Error, suffix string) bool {
	return err != nil && err.Code == apierror.InvalidArgument && strings.HasSuffix(err.Message, suffix)
}

// refreshSchema returns a schema at least as new as any committed before the
// call. cause is the error that the local schema gave.
func (c *Coordinator) refreshSchema(ctx context.Context, cause error) (*record.Schema, error) {
	return c.refreshSchemaWithin(ctx, schemaRefreshTimeout, cause)
}

func (c *Coordinator) refreshSchemaWithin(ctx context.Context, timeout time.Duration, cause error) (*record.Schema, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	state, err := c.cluster.Refresh(ctx)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "%s; this node could not confirm that its schema is current: %s",
			apierror.From(cause, apierror.Unavailable).Message, apierror.From(err, apierror.Unavailable).Message)
	}
	return state.Schema, nil
}

// fetchAnnouncedSchema is refreshSchema, but also ends once the node has the newest schema of which it has heard.
// While the metadata group is unavailable, discovery gets that schema from other nodes. It starts only when the voters
// have noticed the loss of their leader, so the wait has the retry timeout, which covers an election.
func (c *Coordinator) fetchAnnouncedSchema(ctx context.Context, cause error) (*record.Schema, error) {
	announced := c.router.GetNewestSchema()
	isOutdated := func() bool { return c.cluster.GetState().Schema.Version < announced.Version }
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for isOutdated() && concurrent.Sleep(ctx, schemaPollInterval) {
			continue
		}
		cancel()
	}()
	schema, err := c.refreshSchemaWithin(ctx, c.retryTimeout, cause)
	if err != nil && !isOutdated() {
		return c.cluster.GetState().Schema, nil
	}
	return schema, err
}

// adoptNewestSchema returns the version of the node's schema, once that is no older than any of which it has heard.
func (c *Coordinator) adoptNewestSchema(ctx context.Context) (version uint64, err error) {
	newest, state := c.router.GetNewestSchema(), c.cluster.GetState()
	if state == nil {
		return 0, nil // The request reports that.
	}
	schema := state.Schema
	if schema.Version < newest.Version {
		if schema, err = c.fetchAnnouncedSchema(ctx, errNewerSchema); err != nil {
			return 0, err
		}
	}
	return schema.Version, nil
}

// callWithCurrentSchema requires that an error which depends on the schema leaves no effect.
func callWithCurrentSchema[Request, Response any](ctx context.Context, c *Coordinator,
	method func(*Coordinator, context.Context, Request) (*Response, error), message Request,
) (*Response, error) {
	if _, err := c.adoptNewestSchema(ctx); err != nil {
		return nil, err
	}
	response, err := method(c, ctx, message)
	if err == nil || !dependsOnSchema(err) {
		return response, err
	}
	if _, err := c.refreshSchema(ctx, err); err != nil {
		return nil, err
	}
	return method(c, ctx, message)
}

// readWithCurrentSchema is callWithCurrentSchema for a request without an effect. It also repeats one during which the
// node has heard of a newer schema, as the read's barriers tell it of any that a majority of a shard knows.
func readWithCurrentSchema[Request, Response any](ctx context.Context, c *Coordinator,
	method func(*Coordinator, context.Context, Request) (*Response, error), message Request,
) (*Response, error) {
	usedVersion, err := c.adoptNewestSchema(ctx)
	if err != nil {
		return nil, err
	}
	response, err := callWithCurrentSchema(ctx, c, method, message)
	if c.router.GetNewestSchema().Version <= usedVersion || ctx.Err() != nil {
		return response, err
	}
	return callWithCurrentSchema(ctx, c, method, message)
}
