package statemachine

import (
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// HasIdempotencyKey reports whether the write may have saved results.
func (w *Write) HasIdempotencyKey() bool { return len(w.idempotencyKey) > 0 }

// ReadSavedResults answers a write that cannot be logged, and changes nothing. An operation that its idempotency key has
// applied gets that result, and any other one refusal. state is the shard's, and must be no newer than view.
func (w *Write) ReadSavedResults(
	view *store.View, state *store.ShardState, refusal *apierror.Error,
) (result Result, hasSavedResult bool, _ error) {
	history, err := (&transaction{view: view, state: state, transactionBuffers: &transactionBuffers{}}).loadHistory(w)
	if err != nil {
		return Result{}, false, err
	}
	for i := range w.operations {
		saved, _ := history.saved.findResult(w.getOperationID(i))
		if !saved.hasSucceeded() || history.checkReuse(i) != nil {
			result.appendFailure(refusal)
			continue
		}
		hasSavedResult = true
		result.Versions, result.Found = append(result.Versions, saved.version), append(result.Found, saved.found)
		if saved.hasDetail() {
			result.Details = append(result.Details, OperationDetail{i, saved.isSkipped, saved.incremented})
		}
	}
	return result, hasSavedResult, nil
}

var errRefusedBeforeSuccess = apierror.New(apierror.Unavailable,
	"not applied, because the shard is overloaded; other operations of the request were applied earlier")

// KeepSuccessesAfterRefusals gives another code to the Overloaded operations before the last success. A coordinator takes
// that code for the end of a log entry, and would discard the later results.
func (r *Result) KeepSuccessesAfterRefusals() {
	for i := range r.Errors {
		if laterCount := len(r.Versions) - r.Errors[i].Index; laterCount > len(r.Errors)-i {
			r.Errors[i].Error = errRefusedBeforeSuccess
		}
	}
}
