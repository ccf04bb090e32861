package coordinator

import (
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// operation is one write on its way to a shard leader. Operations on one id are
// in one shard, so one goroutine handles them, in order.
type operation struct {
	hash    uint64
	encoded []byte
	// partIndex selects one of dispatcher.parts.
	partIndex int32
	// previous is the part's preceding operation on the same id, and ordinal is
	// the number of those.
	previous     *operation
	ordinal      uint32
	hasSuccessor bool
	isDelete     bool
	// mayBeApplied is set once an attempt ends with an unknown outcome.
	mayBeApplied bool

	found   bool
	version uint64
	// detail is nil for most operations.
	detail *peerpb.OperationDetail
	err    *apierror.Error
}

// fail ends the operation. After an unknown outcome only success is definite,
// because the earlier attempt may still be applied.
func (o *operation) fail(cause *apierror.Error) {
	if o.mayBeApplied && cause.Code != apierror.OutcomeUnknown {
		cause = apierror.New(apierror.OutcomeUnknown, "an attempt may have been applied, and its retry failed with %v", cause)
	}
	o.err = cause
}

// failIfPreviousFailed ends the operation if it would overtake a failed one.
func (o *operation) failIfPreviousFailed() bool {
	if o.previous == nil || o.previous.err == nil {
		return false
	}
	cause := o.previous.err
	code := cause.Code
	if code == apierror.OutcomeUnknown {
		code = apierror.Unavailable
	}
	o.fail(&apierror.Error{
		Code: code, RetryAfter: cause.RetryAfter, Message: "not applied, because an earlier operation on the same id failed",
	})
	return true
}

var encoderPool = sync.Pool{New: func() any { return new(request.OperationEncoder) }}

// writePart is consecutive operations of a request, with their own idempotency key. Most requests are one part.
type writePart struct {
	operationCount int
	idempotencyKey []byte
	// deadline is zero if only that of the request applies.
	deadline time.Time
}

var errPartTimeout = apierror.New(apierror.Unavailable, "not sent, because the timeout_ms of its part has passed")

// removeUnsendable fails the operations that must not be sent, and returns the others.
func (d *dispatcher) removeUnsendable(operations []*operation) []*operation {
	now := time.Now()
	return slices.DeleteFunc(operations, func(pending *operation) bool {
		// The part's caller may have sent its next write, which this one would overwrite.
		if deadline := d.parts[pending.partIndex].deadline; !deadline.IsZero() && !now.Before(deadline) {
			pending.fail(errPartTimeout)
			return true
		}
		return pending.failIfPreviousFailed()
	})
}

// parseParts returns at least one part. Either all have an idempotency key, or none.
func parseParts(message *lagboundv1.WriteRequest) ([]writePart, error) {
	if len(message.Parts) == 0 {
		key, err := request.ParseIdempotencyKey(message.IdempotencyKey)
		return []writePart{{operationCount: len(message.Operations), idempotencyKey: key}}, err
	}
	if message.IdempotencyKey != "" {
		return nil, apierror.New(apierror.InvalidArgument, "idempotency_key and parts are both set, expected one of them")
	}
	parts, operationCount := make([]writePart, len(message.Parts)), uint64(0)
	for i, part := range message.Parts {
		key, err := request.ParseIdempotencyKey(part.GetIdempotencyKey())
		if err != nil {
			return nil, err
		}
		if key == nil {
			return nil, apierror.New(apierror.InvalidArgument, "parts[%d].idempotency_key is empty, expected a key", i)
		}
		parts[i] = writePart{operationCount: int(part.GetOperationCount()), idempotencyKey: key}
		if part.GetTimeoutMs() > 0 {
			parts[i].deadline = time.Now().Add(time.Duration(part.GetTimeoutMs()) * time.Millisecond)
		}
		operationCount += uint64(part.GetOperationCount())
	}
	if operationCount != uint64(len(message.Operations)) {
		return nil, apierror.New(apierror.InvalidArgument, "the operation_count of parts sums to %d, expected the %d of operations",
			operationCount, len(message.Operations))
	}
	return parts, nil
}

// encodeOperations validates messages. An invalid one gets its error, and the
// others are encoded into one buffer of about size bytes.
func (d *dispatcher) encodeOperations(schema *record.Schema, messages []*lagboundv1.Operation, size int) []operation {
	encoder := encoderPool.Get().(*request.OperationEncoder)
	defer encoderPool.Put(encoder)
	operations := make([]operation, len(messages))
	latest := make(map[record.Key]*operation, d.parts[0].operationCount)
	buffer := make([]byte, 0, size)
	partIndex, partEnd := int32(0), d.parts[0].operationCount
	for i, message := range messages {
		for ; i == partEnd; partEnd += d.parts[partIndex].operationCount {
			partIndex++
			clear(latest)
		}
		current, key := &operations[i], record.NewKey(message.GetId())
		current.hash, current.partIndex = key.Hash(), partIndex
		current.isDelete = message.GetOp() == lagboundv1.OperationKind_OPERATION_KIND_DELETE
		if current.previous = latest[key]; current.previous != nil {
			current.ordinal, current.previous.hasSuccessor = current.previous.ordinal+1, true
		}
		latest[key] = current
		encoded, err := encoder.Append(buffer, schema, key, request.CorrectEmbeddings(schema, message, d.corrections))
		if err != nil {
			current.fail(apierror.From(err, apierror.InvalidArgument))
			continue
		}
		current.encoded, buffer = encoded[:len(encoded):len(encoded)], encoded[len(encoded):]
	}
	return operations
}
