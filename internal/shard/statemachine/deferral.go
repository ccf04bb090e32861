package statemachine

import (
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// An entry commits atomically, and an operation of a few bytes copies all fields of its record several times.
// To bound that memory, an entry ends early, or else commits in parts. See journal/large-records.md.
const (
	// deferralVersion is the first entry version that ends early.
	deferralVersion = 3
	// Up to uncountedFieldBytes per operation, the size of the entry is a sufficient bound.
	uncountedFieldBytes = 128
	maxEntryFieldBytes  = 256 << 10
)

// errDeferred is the only Overloaded result. All later operations of the entry get it too, and are to be proposed again.
var errDeferred = apierror.NewOverloaded(time.Millisecond, "the log entry is full of changes to large records")

// errDeferredCreate replaces errDeferred for an operation on an absent record of a full shard. A coordinator
// sends all of those first, so that one entry refuses them.
var errDeferredCreate = apierror.NewOverloaded(time.Millisecond, "the shard is full, and lacks the record").
	WithReason(lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL)

// IsDeferred reports whether the command had no effect, because its entry ended before it.
func (r *Result) IsDeferred() bool {
	return len(r.Errors) > 0 && r.Errors[0] == OperationError{Index: 0, Error: errDeferred}
}

func (t *transaction) isEntryFull() bool {
	return t.entryFieldBytes >= maxEntryFieldBytes && t.header.Version >= deferralVersion
}

func (t *transaction) countFieldBytes(target *row) {
	t.entryFieldBytes += getCountedFieldBytes(target.record.Fields)
}

func getCountedFieldBytes(fields record.Fields) int { return max(0, len(fields)-uncountedFieldBytes) }
