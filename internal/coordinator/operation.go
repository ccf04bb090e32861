package coordinator

import (
	"sync"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// operation is one write on its way to a shard leader. Operations on one id are
// in one shard, so one goroutine handles them, in order.
type operation struct {
	hash    uint64
	encoded []byte
	// previous is the request's preceding operation on the same id, and ordinal is
	// the number of those.
	previous     *operation
	ordinal      uint32
	hasSuccessor bool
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

// encodeOperations validates messages. An invalid one gets its error, and the
// others are encoded into one buffer of about size bytes.
func encodeOperations(
	schema *record.Schema, messages []*lagboundv1.Operation, corrections vector.Corrections, size int,
) []operation {
	encoder := encoderPool.Get().(*request.OperationEncoder)
	defer encoderPool.Put(encoder)
	operations := make([]operation, len(messages))
	latest := make(map[record.Key]*operation, len(messages))
	buffer := make([]byte, 0, size)
	for i, message := range messages {
		current, key := &operations[i], record.NewKey(message.GetId())
		current.hash = key.Hash()
		if current.previous = latest[key]; current.previous != nil {
			current.ordinal, current.previous.hasSuccessor = current.previous.ordinal+1, true
		}
		latest[key] = current
		encoded, err := encoder.Append(buffer, schema, key, request.CorrectEmbeddings(schema, message, corrections))
		if err != nil {
			current.fail(apierror.From(err, apierror.InvalidArgument))
			continue
		}
		current.encoded, buffer = encoded[:len(encoded):len(encoded)], encoded[len(encoded):]
	}
	return operations
}
