package statemachine

import (
	"slices"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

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

// TakeFirstOperations returns a write of at most count operations. count must be positive.
func (w *Write) TakeFirstOperations(count int) *Write {
	if len(w.operations) <= count {
		return w
	}
	// NewWrite has accepted these operations before.
	part, _ := NewWrite(w.sliceEncoded(0, count), w.idempotencyKey, w.ordinals[:min(count, len(w.ordinals))])
	part.Deadline, part.LogicalTypes, part.savesFullResults = w.Deadline, w.LogicalTypes, w.savesFullResults
	part.hasSuccessors = w.hasSuccessors[:min(count, len(w.hasSuccessors))]
	part.hasDeferredDelete = slices.ContainsFunc(w.operations[count:], func(operation record.Operation) bool {
		return operation.Kind == record.Delete
	})
	return part
}

// ListOperationCosts returns the part of each operation's cost that needs no stored record, apart from its disk space.
func (w *Write) ListOperationCosts() []admission.Cost {
	costs := make([]admission.Cost, len(w.operations))
	for i := range w.operations {
		costs[i] = sumValueCosts(w.operations[i : i+1])
		costs[i].Weight = computeWeight(&w.operations[i])
	}
	return costs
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
