package coordinator

import (
	"context"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/retry"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// partSchemaRefreshTimeout replaces schemaRefreshTimeout in a request with several parts, because all of them wait.
// A part that needs longer gets Unavailable, and the Go client retries it alone.
const partSchemaRefreshTimeout = 100 * time.Millisecond

// waitForSchema calls fetchSchema, within partSchemaRefreshTimeout if that applies.
func (d *dispatcher) waitForSchema(
	ctx context.Context, fetchSchema func(context.Context, error) (*record.Schema, error), cause error,
) (*record.Schema, error) {
	if len(d.parts) > 1 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, partSchemaRefreshTimeout)
		defer cancel()
	}
	return fetchSchema(ctx, cause)
}

// setSchema describes to the leaders the schema that has encoded the operations.
func (d *dispatcher) setSchema(schema *record.Schema) {
	d.embeddingSerial, d.logicalTypes = schema.LastEmbeddingSerial, schema.GetLogicalTypeTable()
}

// encodeWithCurrentSchema is encodeOperations, repeated if the node's schema was stale.
func (c *Coordinator) encodeWithCurrentSchema(
	ctx context.Context, d *dispatcher, messages []*lagboundv1.Operation, size int,
) []operation {
	schema := c.cluster.GetState().Schema
	operations := d.encodeOperations(schema, messages, size)
	d.setSchema(schema)
	i := slices.IndexFunc(operations, func(encoded operation) bool { return encoded.err != nil && encoded.err.DependsOnSchema })
	if i < 0 {
		return operations
	}
	current, err := d.waitForSchema(ctx, c.refreshSchema, operations[i].err)
	if err != nil {
		for ; i < len(operations); i++ {
			if failure := operations[i].err; failure != nil && failure.DependsOnSchema {
				operations[i].err = apierror.From(err, apierror.Unavailable)
			}
		}
	} else if current.Version != schema.Version {
		operations = d.encodeOperations(current, messages, size)
		d.setSchema(current)
	}
	return operations
}

// selectFailures returns the indexes of the operations whose error isSelected, and of the later failed ones on their ids.
func selectFailures(operations []operation, isSelected func(*apierror.Error) bool) (indexes []int) {
	var selected map[*operation]bool
	for i := range operations {
		if finished := &operations[i]; finished.err != nil && (isSelected(finished.err) || selected[finished.previous]) {
			if selected == nil {
				selected = map[*operation]bool{}
			}
			selected[finished], indexes = true, append(indexes, i)
		}
	}
	return indexes
}

// repeatOperations returns a copy of operations in which those at indexes were encoded with schema, and dispatched again.
// It leaves out the ones that an earlier attempt may have applied.
func (d *dispatcher) repeatOperations(
	ctx context.Context, schema *record.Schema, operations []operation, indexes []int, messages []*lagboundv1.Operation, size int,
) []operation {
	repeated := d.encodeOperations(schema, messages, size)
	var pending []*operation
	for i := range repeated {
		if _, isSelected := slices.BinarySearch(indexes, i); !isSelected || operations[i].mayBeApplied {
			previous := repeated[i].previous
			repeated[i] = operations[i]
			repeated[i].previous = previous
		} else if repeated[i].err == nil {
			pending = append(pending, &repeated[i])
		}
	}
	d.setSchema(schema)
	d.dispatch(ctx, pending, attempt{deadline: time.Now().Add(d.retryTimeout)})
	return repeated
}

// repeatWithCurrentSchema repeats the operations that a shard has refused for an embedding that was dropped or added,
// and the later operations on their ids. It returns operations with the new results.
func (c *Coordinator) repeatWithCurrentSchema(
	ctx context.Context, d *dispatcher, operations []operation, messages []*lagboundv1.Operation, size int,
) []operation {
	refused := selectFailures(operations, isOutdatedEmbeddingRefusal)
	if len(refused) == 0 {
		return operations
	}
	fetchSchema := c.refreshSchema
	if c.router.GetNewestSchema().EmbeddingSerial > d.embeddingSerial {
		fetchSchema = c.fetchAnnouncedSchema
	}
	schema, err := d.waitForSchema(ctx, fetchSchema, operations[refused[0]].err)
	if err == nil {
		operations, err = d.repeatOperations(ctx, schema, operations, refused, messages, size), errNewerSchema
		refused = selectFailures(operations, func(cause *apierror.Error) bool {
			return hasRefusalMessage(cause, apierror.AddedEmbeddingMessage)
		})
	}
	for _, i := range refused {
		operations[i].fail(apierror.From(err, apierror.Unavailable))
	}
	return operations
}

// mayDependOnEmbeddings reports whether the repeat of an applied operation can fail with err after a change of embeddings.
func mayDependOnEmbeddings(err *apierror.Error) bool {
	return err.Code == apierror.InvalidArgument &&
		(err.DependsOnSchema || err.Reason == lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED)
}

// encoding is what determines the fingerprints of a request's operations.
type encoding struct {
	schema      *record.Schema
	corrections vector.Corrections
}

// listOtherEncodings returns those that an earlier attempt of the request may have had. d describes this attempt.
func (d *dispatcher) listOtherEncodings(state *metadata.State, corrections vector.Corrections) (encodings []encoding) {
	if len(corrections) > 0 && d.corrections == nil {
		encodings = append(encodings, encoding{state.Schema, corrections})
	} else if len(corrections) > 0 {
		encodings = append(encodings, encoding{state.Schema, nil})
	}
	for _, schema := range state.ListFormerSchemas(time.Now()) {
		if encodings = append(encodings, encoding{schema, corrections}); len(corrections) > 0 {
			encodings = append(encodings, encoding{schema, nil})
		}
	}
	return encodings
}

// lookUpFormerEncodings gives a failed operation its saved result, if its idempotency key has applied it under the
// embeddings that the schema had until recently, or on the other side of the activation of version.NearestFloat16.
func (c *Coordinator) lookUpFormerEncodings(
	ctx context.Context, d *dispatcher, operations []operation, messages []*lagboundv1.Operation, size int,
) []operation {
	state, corrections := c.cluster.GetState(), request.GetCorrections(ctx)
	if !d.hasIdempotencyKey() || len(state.FormerEmbeddings)+len(corrections) == 0 {
		return operations
	}
	failed := selectFailures(operations, mayDependOnEmbeddings)
	if len(failed) == 0 {
		return operations
	}
	// The node that took an earlier attempt may have learned of the finalization sooner.
	if len(corrections) > 0 && !state.IsActive(version.NearestFloat16) {
		if _, err := d.waitForSchema(ctx, c.refreshSchema, operations[failed[0]].err); err != nil {
			for _, i := range failed {
				operations[i].err = apierror.From(err, apierror.Unavailable)
			}
			return operations
		}
		state = c.cluster.GetState()
	}
	if !state.IsActive(version.ResultLookups) {
		return operations
	}
	d.isLookup = true
	for _, other := range d.listOtherEncodings(state, corrections) {
		d.corrections = other.corrections
		lookups := d.repeatOperations(ctx, other.schema, operations, failed, messages, size)
		failed = slices.DeleteFunc(failed, func(i int) bool {
			if err := lookups[i].err; err == nil {
				operations[i] = lookups[i]
			} else if retry.IsRetryable(err.Code) {
				operations[i].err = apierror.New(apierror.Unavailable, "%s; an earlier result could not be read: %s",
					operations[i].err.Message, err.Message)
			}
			return lookups[i].err == nil
		})
	}
	return operations
}
