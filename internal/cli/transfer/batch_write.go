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
	// outcomeUnverified is outcomeSkipped before verifySkipped has compared the row with its record.
	outcomeUnverified updateOutcome = 'u'
	// outcomeSkipped says that the cluster had the same or a higher source version.
	outcomeSkipped  updateOutcome = 's'
	outcomeRejected updateOutcome = 'r'
	// outcomeDiffering is the rejection of verifySkipped.
	outcomeDiffering updateOutcome = 'd'
	// outcomeAbandoned is the result of RejectUncertain.
	outcomeAbandoned updateOutcome = 'x'
)

// retryDelay exceeds the time that a call which has used up its timeout leaves unused.
const retryDelay = 500 * time.Millisecond

const abandonedCause = "an interrupted run may have imported this row, and another client may have changed its record since"

// update is a valid row, or the result of combineRows.
type update struct {
	operation *lagboundv1.Operation
	// uncorrected is the row before request.CorrectEmbeddings, or nil if that changed nothing.
	uncorrected *lagboundv1.Operation
	position    int64
	// payloadMembers is the JSON object to merge into the stored payload, or empty.
	payloadMembers string
	// rejectionCause is set with outcomeRejected.
	rejectionCause string
	outcome        updateOutcome
	// isInRound says that the batch's current round sends the update.
	isInRound bool
	// keyIndex counts the idempotency keys under which another merge of the payload has failed.
	keyIndex int
	// isKeyIndexUnknown says that an earlier run may have applied a merge under a later key. A repeat of a failed
	// merge would apply it again, so the update has a new, impossible if_version until it reaches an unused key.
	isKeyIndexUnknown bool
	// combinedRows is the argument of combineRows, or nil.
	combinedRows []*update
	// needsSeparateRounds says that the cluster may reject some rows of a combined update, and accept others.
	needsSeparateRounds bool
}

func (u *update) isMerge() bool { return u.payloadMembers != "" }

func (u *update) rejectRow(cause string) { u.outcome, u.rejectionCause = outcomeRejected, cause }

func (u *update) isRejected() bool {
	return u.outcome == outcomeRejected || u.outcome == outcomeDiffering || u.outcome == outcomeAbandoned
}

func (u *update) isUnknown() bool { return u.outcome == outcomeUnknown }

func (u *update) isUnverified() bool { return u.outcome == outcomeUnverified }

func (u *update) isFinished() bool {
	return u.outcome != outcomeNotApplied && u.outcome != outcomeUnknown
}

func (u *update) hasLeftRound() bool { return !u.isInRound || u.isFinished() }

// groupByID returns the updates of each id, in their order.
func groupByID(updates []*update) (groups [][]*update) {
	indexByID := make(map[string]int, len(updates))
	for index, grouped := range updates {
		if groupIndex, isFound := indexByID[grouped.operation.Id]; isFound {
			groups[groupIndex] = append(groups[groupIndex], grouped)
		} else {
			indexByID[grouped.operation.Id], groups = len(groups), append(groups, updates[index:index+1:index+1])
		}
	}
	return groups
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

// writeRound repeats the write while the cluster makes progress or is merely overloaded, and for w.timeout after that.
// Each call to Write already backs off as the cluster requests.
func (w *batchWriter) writeRound(ctx context.Context, b *batch, idempotencyKey string) error {
	updates := combineMerges(slices.DeleteFunc(slices.Clone(b.updates), (*update).hasLeftRound))
	defer copyOutcomesToRows(updates)
	pending, sentAt := slices.Clone(updates), b.sentAt
	for progressTime := time.Now(); ; {
		pending = slices.DeleteFunc(pending, (*update).hasLeftRound)
		if len(pending) == 0 && !slices.ContainsFunc(b.updates, (*update).isUnverified) {
			return nil
		}
		if w.isStopping.Load() {
			return context.Canceled
		}
		if !slices.ContainsFunc(pending, (*update).isUnknown) {
			sentAt = readWallClock()
		}
		err := mergeStoredPayloads(ctx, w.cluster, w.schema, pending)
		switch {
		case err != nil:
		case len(pending) == 0:
			err = verifySkipped(ctx, w.cluster, w.schema, b.updates)
		case isKeyExpired(sentAt):
			err = resolveUnknown(ctx, w.cluster, w.schema, pending, w.policy)
		default:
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
	groups := groupByID(updates)
	request := &lagboundv1.WriteRequest{IdempotencyKey: idempotencyKey, Elastic: true}
	for _, pending := range slices.Concat(groups...) {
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
	results := response.GetResults()
	if len(results) != len(updates) {
		return fmt.Errorf("a write of %d operations returned %d results", len(updates), len(results))
	}
	for _, group := range groups {
		err := recordResults(group, results[:len(group)])
		results = results[len(group):]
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

// recordResults records the results of the updates with one id, and returns the error of the first that failed.
// A key identifies an operation by its index among those on its id, so the group is repeated whole or not at all.
func recordResults(group []*update, results []*lagboundv1.OperationResult) error {
	unknownIndex := slices.IndexFunc(results, func(result *lagboundv1.OperationResult) bool {
		return result.GetError().GetCode() == client.OutcomeUnknown
	})
	wasUnknown := group[0].isUnknown()
	for index, current := range group {
		err := current.recordResult(results[index])
		if results[index].GetError() == nil {
			continue
		}
		switch {
		case !current.isFinished() && (wasUnknown || unknownIndex >= 0):
			for _, repeated := range group {
				repeated.outcome = outcomeUnknown
			}
		case current.isFinished() || index > 0:
			for _, deferred := range group[index:] {
				if deferred.isInRound = false; !deferred.isFinished() {
					deferred.outcome = outcomeNotApplied
				}
			}
		}
		return err
	}
	return nil
}

// recordResult returns the result's error, unless that is settled or the next attempt is likely to succeed.
func (u *update) recordResult(result *lagboundv1.OperationResult) error {
	code, reason := result.GetError().GetCode(), result.GetError().GetReason()
	switch {
	case result.GetError() == nil && u.operation.SourceVersion != nil && !result.GetApplied():
		u.outcome = outcomeUnverified
	// The key identifies the rows, so its reuse means that an earlier attempt applied
	// them, with a payload that was merged from an earlier version.
	case result.GetError() == nil || reason == lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED:
		u.outcome = outcomeApplied
	case reason == lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED_AFTER_FAILURE:
		u.keyIndex++
	case u.combinedRows != nil && (code == client.InvalidArgument || code == client.VersionConflict && u.needsSeparateRounds):
		u.outcome, u.needsSeparateRounds = outcomeRejected, true
	case u.isKeyIndexUnknown && (code == client.VersionConflict || code == client.NotFound):
		u.isKeyIndexUnknown = false
	case code == client.InvalidArgument || code == client.NotFound:
		u.rejectRow(result.GetError().GetMessage())
	case code != client.Overloaded && code != client.VersionConflict:
		return client.GetResultError(result)
	}
	return nil
}

// collectRejections moves the updates that were not applied from b.updates to b.rejections,
// which it sorts. It returns how many of them have outcomeAbandoned and outcomeDiffering.
func (b *batch) collectRejections() (abandonedCount, differingCount int64) {
	for _, finished := range b.updates {
		if finished.outcome == outcomeAbandoned {
			finished.rejectionCause = abandonedCause
			abandonedCount++
		}
		if finished.outcome == outcomeDiffering {
			finished.rejectionCause = fmt.Sprintf("the record has this source_version, %d, and other values: "+
				"to apply the row, raise it, or add --ignore-columns source_version", finished.operation.GetSourceVersion())
			differingCount++
		}
		if finished.isRejected() {
			b.rejections = append(b.rejections, Rejection{finished.position, finished.rejectionCause})
		}
	}
	b.updates = slices.DeleteFunc(b.updates, (*update).isRejected)
	slices.SortFunc(b.rejections, func(a, b Rejection) int { return cmp.Compare(a.Position, b.Position) })
	return abandonedCount, differingCount
}
