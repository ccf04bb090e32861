package bench

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// The delay before a retry doubles between these bounds.
const minRetryDelay, maxRetryDelay = 10 * time.Millisecond, 100 * time.Millisecond

// refusalPolicy says what happens to a write that gets OVERLOADED.
type refusalPolicy bool

const (
	dropRefusals  refusalPolicy = false
	retryRefusals refusalPolicy = true
)

// writeOutcome is the final state of a batch.
type writeOutcome struct {
	// counts.Refused includes refusals that were retried.
	counts Counts
	// err is the final error of the first change that was not acknowledged.
	err error
	// retryAfter is the longest delay that the last attempt's refusals request.
	retryAfter time.Duration
}

// writeBatch sends batch and records its results in the model.
func (r *runner) writeBatch(ctx context.Context, service service, batch *model.Batch, policy refusalPolicy) writeOutcome {
	write := &batchWrite{policy: policy, results: make([]*lagboundv1.OperationResult, len(batch.Changes))}
	payload := buildPayload(r.config.Traffic.PayloadBytes)
	for index, change := range batch.Changes {
		operation := r.generator.BuildOperation(change.Kind, change.Listing)
		if change.Kind == workload.Create {
			operation.Payload = payload
		}
		write.operations = append(write.operations, operation)
		write.remaining = append(write.remaining, index)
	}
	ctx, cancel := context.WithTimeout(ctx, r.config.WriteTimeout)
	defer cancel()
	key := rand.Text()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		write.sendAttempt(ctx, service, key)
		if len(write.remaining) == 0 || !concurrent.Sleep(ctx, max(delay, write.outcome.retryAfter)) {
			break
		}
	}
	r.reportViolation(r.model.CompleteBatch(batch, write.results))

	outcome := write.outcome
	for _, result := range write.results {
		if result.GetError() == nil {
			outcome.counts.Succeeded++
			continue
		}
		if outcome.err == nil {
			outcome.err = client.GetResultError(result)
		}
		if result.GetError().GetCode() != client.Overloaded {
			outcome.counts.Failed++
		} else if policy == dropRefusals {
			outcome.counts.Refused++
		}
	}
	return outcome
}

// buildPayload returns a JSON string of size bytes, or no payload if size is 0.
func buildPayload(size int) string {
	if size == 0 {
		return ""
	}
	return `"` + strings.Repeat("x", max(size-2, 0)) + `"`
}

// batchWrite is a batch across its attempts.
type batchWrite struct {
	policy     refusalPolicy
	operations []*lagboundv1.Operation
	results    []*lagboundv1.OperationResult
	// remaining indexes the operations of the next attempt.
	remaining []int
	outcome   writeOutcome
}

// sendAttempt sends the remaining operations once. A retry repeats every
// operation of an id, because the cluster identifies one by its position among them.
func (w *batchWrite) sendAttempt(ctx context.Context, service service, key string) {
	request := &lagboundv1.WriteRequest{IdempotencyKey: key, Operations: make([]*lagboundv1.Operation, len(w.remaining))}
	for i, index := range w.remaining {
		request.Operations[i] = w.operations[index]
	}
	response, err := service.Write(ctx, request)
	if err != nil {
		panic("write with a generated idempotency key: " + err.Error())
	}
	retriedIDs := map[string]bool{}
	w.outcome.retryAfter = 0
	for i, index := range w.remaining {
		previous, result := w.results[index], response.GetResults()[i]
		if previous != nil && previous.GetError() == nil {
			continue
		}
		// Only success settles an unknown outcome.
		if result.GetError() == nil || previous.GetError().GetCode() != client.OutcomeUnknown {
			w.results[index] = result
		}
		w.outcome.retryAfter = max(w.outcome.retryAfter, time.Duration(result.GetError().GetRetryAfterMs())*time.Millisecond)
		switch code := w.results[index].GetError().GetCode(); {
		case code == client.Overloaded && w.policy == retryRefusals:
			w.outcome.counts.Refused++
			retriedIDs[w.operations[index].GetId()] = true
		case code == client.OutcomeUnknown || code == client.Unavailable:
			retriedIDs[w.operations[index].GetId()] = true
		}
	}
	w.remaining = slices.DeleteFunc(w.remaining, func(index int) bool { return !retriedIDs[w.operations[index].GetId()] })
}

// sendChanges sends and measures one batch of the mix.
func (r *runner) sendChanges(ctx context.Context, scheduled time.Time) writeOutcome {
	request := r.beginRequest(writeRequest, scheduled)
	outcome := r.writeBatch(ctx, r.clients.measured,
		r.model.PlanBatch(r.newRandom(), r.config.Traffic.Mix, r.config.Traffic.BatchSize), dropRefusals)
	request.finish(outcome.counts)
	request.recorder.recordOutage(scheduled, outcome.counts.Succeeded > 0)
	r.recordError(writeRequest, outcome.err)
	return outcome
}

// sendPaced sends and measures a batch that must be applied completely.
func (r *runner) sendPaced(ctx context.Context, target target, batch *model.Batch) writeOutcome {
	request := r.beginRequest(target.requestType, time.Now())
	outcome := r.writeBatch(ctx, target, batch, retryRefusals)
	request.finish(outcome.counts)
	return outcome
}
