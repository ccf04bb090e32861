package statemachine

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// ComputeOperationLimit returns the most operations that an entry of entryVersion may have. An entry before
// deferralVersion cannot end early, so its author must assume that each record is as large as schema allows.
func ComputeOperationLimit(entryVersion uint32, schema *record.Schema) int {
	if entryVersion >= deferralVersion {
		return math.MaxInt
	}
	return maxEntryFieldBytes / max(schema.ComputeMaxFieldsBytes()-uncountedFieldBytes, 1)
}

// CountOperations returns the number of records that a Write or a Purge accesses, and 0 for other commands.
func CountOperations(command Command) int {
	switch command := command.(type) {
	case *Write:
		return len(command.operations)
	case *Purge:
		return len(command.Keys)
	default:
		return 0
	}
}

// Divide returns writes of at most operationLimit operations that have the effect of w if they are applied in order.
func (w *Write) Divide(operationLimit int) []*Write {
	if len(w.operations) <= operationLimit {
		return []*Write{w}
	}
	var parts []*Write
	for start, offset := 0, 0; start < len(w.operations); start += operationLimit {
		end := min(start+operationLimit, len(w.operations))
		// NewWrite has accepted these operations before.
		part, _ := NewWrite(w.encoded[offset:w.ends[end-1]], w.idempotencyKey, sliceOptional(w.ordinals, start, end))
		part.Deadline, part.savesFullResults = w.Deadline, w.savesFullResults
		part.hasSuccessors = sliceOptional(w.hasSuccessors, start, end)
		parts, offset = append(parts, part), w.ends[end-1]
	}
	return parts
}

// sliceOptional returns the elements from start to end that values has.
func sliceOptional[T any](values []T, start, end int) []T {
	return values[min(start, len(values)):min(end, len(values))]
}

// Append adds the result of the next part of a divided Write.
func (r *Result) Append(next Result) {
	for _, failure := range next.Errors {
		r.Errors = append(r.Errors, OperationError{Index: len(r.Versions) + failure.Index, Error: failure.Error})
	}
	r.Versions, r.Found = append(r.Versions, next.Versions...), append(r.Found, next.Found...)
}

// IsTruncated reports whether some operations were not attempted. Later ones must not precede them.
func (r *Result) IsTruncated() bool {
	return slices.ContainsFunc(r.Errors, func(failure OperationError) bool {
		return failure.Error == errDeferred || failure.Error == errTermChanged
	})
}

// DeferRemaining extends r to operationCount operations, with those that it lacks to be proposed again.
func (r *Result) DeferRemaining(operationCount int) {
	for i := len(r.Versions); i < operationCount; i++ {
		r.Errors = append(r.Errors, OperationError{Index: i, Error: errDeferred})
		r.Versions, r.Found = append(r.Versions, 0), append(r.Found, false)
	}
}
