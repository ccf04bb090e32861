package statemachine

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// SupportsDeferral reports whether a coordinator of entryVersion sends deferred operations again.
func SupportsDeferral(entryVersion uint32) bool { return entryVersion >= deferralVersion }

// ComputeOperationLimit returns the most operations that an entry of entryVersion may have. An entry before
// deferralVersion cannot end early, so its author must assume that each record is as large as schema allows.
func ComputeOperationLimit(entryVersion uint32, schema *record.Schema) int {
	if SupportsDeferral(entryVersion) {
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

// TakeNextPart returns a write of at most operationLimit operations that follow those in result, or nil after the last.
// A part does not know the failures of earlier parts, so operations on those ids are added to result as failed instead.
func (w *Write) TakeNextPart(result *Result, operationLimit int) *Write {
	if len(result.Versions) == 0 && len(w.operations) <= operationLimit {
		return w
	}
	causes := map[record.Key]*apierror.Error{}
	for _, failure := range slices.Backward(result.Errors) {
		causes[w.operations[failure.Index].Key] = failure.Error
	}
	start := len(result.Versions)
	for ; start < len(w.operations) && causes[w.operations[start].Key] != nil; start++ {
		operation := &w.operations[start]
		result.appendFailure(newEarlierFailureError(operation, causes[operation.Key]))
	}
	end := start
	for end < len(w.operations) && end-start < operationLimit && causes[w.operations[end].Key] == nil {
		end++
	}
	if start == end {
		return nil
	}
	// NewWrite has accepted these operations before.
	part, _ := NewWrite(w.sliceEncoded(start, end), w.idempotencyKey, sliceOptional(w.ordinals, start, end))
	part.Deadline, part.savesFullResults = w.Deadline, w.savesFullResults
	part.hasSuccessors = sliceOptional(w.hasSuccessors, start, end)
	return part
}

// ListOperationCosts returns the weight and the keyword cost of each operation.
func (w *Write) ListOperationCosts(getCost func(record.Value) int) []admission.Request {
	costs := make([]admission.Request, len(w.operations))
	for i := range w.operations {
		costs[i] = admission.Request{Weight: computeWeight(&w.operations[i]), KeywordBytes: sumValueCosts(&w.operations[i], getCost)}
	}
	return costs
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
	for len(r.Versions) < operationCount {
		r.appendFailure(errDeferred)
	}
}

func (r *Result) appendFailure(cause *apierror.Error) {
	r.Errors = append(r.Errors, OperationError{Index: len(r.Versions), Error: cause})
	r.Versions, r.Found = append(r.Versions, 0), append(r.Found, false)
}
