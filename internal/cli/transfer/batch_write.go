package transfer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/retry"
)

// updateOutcome is what the attempts so far did with an update. Checkpoints store these values.
type updateOutcome byte

const (
	outcomeNotApplied updateOutcome = '-'
	outcomeUnknown    updateOutcome = '?'
	outcomeApplied    updateOutcome = '+'
	// outcomeAbandoned is the result of RejectUncertain.
	outcomeAbandoned updateOutcome = 'x'
)

// retryDelay exceeds the time that a call which has used up its timeout leaves unused.
const retryDelay = 500 * time.Millisecond

const abandonedCause = "an interrupted run may have imported this row, and another client may have changed its record since"

// update is the combined effect of a batch's valid rows with one id.
type update struct {
	operation *lagboundv1.Operation
	positions []int64
	// payloadMembers is the JSON object to merge into the stored payload, or empty.
	payloadMembers string
	// rejectionCause is set if the update cannot be applied.
	rejectionCause string
	outcome        updateOutcome
	// isSkipped says that the cluster had the same or a higher source version.
	isSkipped bool
	// keyIndex counts the idempotency keys under which another merge of the payload has failed.
	keyIndex int
	// isKeyIndexUnknown says that an earlier run may have applied a merge under a later key. A repeat of a failed
	// merge would apply it again, so the update has a new, impossible if_version until it reaches an unused key.
	isKeyIndexUnknown bool
}

func (u *update) isRejected() bool { return u.rejectionCause != "" }

func (u *update) isUnknown() bool { return u.outcome == outcomeUnknown }

func (u *update) isFinished() bool {
	return u.isRejected() || u.outcome == outcomeApplied || u.outcome == outcomeAbandoned
}

func listIDs(updates []*update) []string {
	ids := make([]string, len(updates))
	for index, listed := range updates {
		ids[index] = listed.operation.Id
	}
	return ids
}

// batchWriter writes the batches of one run.
type batchWriter struct {
	cluster Cluster
	schema  *record.Schema
	policy  UncertainPolicy
	timeout time.Duration
	// isStopping lets the calls in progress end, so that their outcomes are known, and starts no others.
	isStopping atomic.Bool
}

// writeBatch repeats the write while the cluster makes progress or is merely overloaded, and for w.timeout after that.
// Each call to Write already backs off as the cluster requests.
func (w *batchWriter) writeBatch(ctx context.Context, b *batch, idempotencyKey string) error {
	pending, sentAt := slices.Clone(b.updates), b.sentAt
	for progressTime := time.Now(); ; {
		if pending = slices.DeleteFunc(pending, (*update).isFinished); len(pending) == 0 {
			return nil
		}
		if w.isStopping.Load() {
			return context.Canceled
		}
		if !slices.ContainsFunc(pending, (*update).isUnknown) {
			sentAt = readWallClock()
		}
		err := mergeStoredPayloads(ctx, w.cluster, pending)
		if err == nil && isKeyExpired(sentAt) {
			err = resolveUnknown(ctx, w.cluster, w.schema, pending, w.policy)
		} else if err == nil {
			err = w.sendUpdates(ctx, pending, idempotencyKey, sentAt.Add(keyLifetime))
		}
		if err == nil || w.isStopping.Load() || client.GetCode(err) == client.Overloaded {
			progressTime = time.Now()
			continue
		}
		// A call ends early after an ambiguous attempt, and at client.MaxWriteTimeout.
		_, action := retry.NextAction(retry.State{Timeout: w.timeout, Backoff: retryDelay},
			retry.Outcome{Code: client.GetCode(err), Elapsed: time.Since(progressTime)})
		if !action.ShouldRetry {
			return err
		}
		concurrent.Sleep(ctx, action.Delay)
	}
}

// sendUpdates makes one call to Write, with the unfinished updates that share the key of the first.
// It returns an error if the batch cannot finish, or if a failure prevented all progress.
func (w *batchWriter) sendUpdates(ctx context.Context, updates []*update, idempotencyKey string, keyExpiry time.Time) error {
	keyIndex := updates[0].keyIndex
	updates = slices.DeleteFunc(slices.Clone(updates), func(u *update) bool { return u.isFinished() || u.keyIndex != keyIndex })
	if len(updates) == 0 {
		return nil
	}
	if keyIndex > 0 {
		idempotencyKey = fmt.Sprint(idempotencyKey, "/", keyIndex)
	}
	request := &lagboundv1.WriteRequest{IdempotencyKey: idempotencyKey, Elastic: true}
	for _, pending := range updates {
		request.Operations = append(request.Operations, pending.operation)
	}
	// A deadline would replace the client's shorter timeout.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(time.Until(keyExpiry), cancel).Stop()
	response, err := w.cluster.Write(ctx, request)
	if err != nil {
		return err
	}
	var fatalError, transientError error
	for index, result := range response.GetResults() {
		err := updates[index].recordResult(result)
		if retry.IsRetryable(client.GetCode(err)) {
			transientError = err
		} else if fatalError == nil {
			fatalError = err
		}
	}
	if fatalError != nil || ctx.Err() != nil || slices.ContainsFunc(updates, (*update).isFinished) {
		return fatalError
	}
	return transientError
}

// recordResult returns the result's error, unless that is settled or the next attempt is likely to succeed.
func (u *update) recordResult(result *lagboundv1.OperationResult) error {
	code, reason := result.GetError().GetCode(), result.GetError().GetReason()
	switch {
	// The key identifies the rows, so its reuse means that an earlier attempt applied
	// them, with a payload that was merged from an earlier version.
	case result.GetError() == nil || reason == lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED:
		u.outcome = outcomeApplied
		u.isSkipped = result.GetError() == nil && u.operation.SourceVersion != nil && !result.GetApplied()
	case reason == lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED_AFTER_FAILURE:
		u.keyIndex++
	case u.isKeyIndexUnknown && (code == client.VersionConflict || code == client.NotFound):
		u.isKeyIndexUnknown = false
	case code == client.InvalidArgument || code == client.NotFound:
		u.rejectionCause = result.GetError().GetMessage()
	case code == client.OutcomeUnknown:
		u.outcome = outcomeUnknown
		return client.GetResultError(result)
	case code != client.Overloaded && code != client.VersionConflict:
		return client.GetResultError(result)
	}
	return nil
}

// collectRejections moves the updates that were not applied from b.updates to b.rejections,
// which it sorts. It returns how many of their rows were abandoned.
func (b *batch) collectRejections() (abandonedCount int64) {
	for _, finished := range b.updates {
		if finished.outcome == outcomeAbandoned {
			finished.rejectionCause = abandonedCause
			abandonedCount += int64(len(finished.positions))
		}
		if finished.isRejected() {
			for _, position := range finished.positions {
				b.rejections = append(b.rejections, Rejection{position, finished.rejectionCause})
			}
		}
	}
	b.updates = slices.DeleteFunc(b.updates, (*update).isRejected)
	slices.SortFunc(b.rejections, func(a, b Rejection) int { return cmp.Compare(a.Position, b.Position) })
	return abandonedCount
}
