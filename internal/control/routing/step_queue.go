package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

// StepLimit makes each step hold Weight of Semaphore.
type StepLimit struct {
	Semaphore *semaphore.Weighted
	Weight    int64
	// MustWait, unless nil, holds back the steps of a shard's range while it returns true.
	MustWait func(record.Range) bool
}

// heldStepInterval is the time between the calls of StepLimit.MustWait for a range.
const heldStepInterval = 250 * time.Millisecond

// pendingStep is the next step of a key range.
type pendingStep struct {
	keyRange     record.Range
	failureCount int
	// dueAt is the time of a retry, or zero.
	dueAt time.Time
}

// stepQueue holds the ranges that wait for their turn, so that they need no goroutine.
type stepQueue struct {
	changed chan struct{}

	mutex sync.Mutex
	ready []pendingStep
	// delayed has the retries that are not due, in order of dueAt.
	delayed []pendingStep
	// unfinishedCount also includes the ranges that run, or wait for a retry.
	unfinishedCount int
	failures        []error
}

// replaceStep puts successors in the place of a step that was taken. failure may be nil.
func (q *stepQueue) replaceStep(failure error, successors ...pendingStep) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.ready, q.unfinishedCount = append(q.ready, successors...), q.unfinishedCount+len(successors)-1
	if failure != nil {
		q.failures = append(q.failures, failure)
	}
	concurrent.Signal(q.changed)
}

// delayStep puts retry in the place of a step that was taken.
func (q *stepQueue) delayStep(retry pendingStep) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(q.delayed, retry.dueAt, func(step pendingStep, dueAt time.Time) int {
		return step.dueAt.Compare(dueAt)
	})
	q.delayed = slices.Insert(q.delayed, index, retry)
	concurrent.Signal(q.changed)
}

// takeStep waits for a step. It reports false once all ranges are finished, or ctx has ended.
func (q *stepQueue) takeStep(ctx context.Context) (next pendingStep, exists bool) {
	for ctx.Err() == nil {
		q.mutex.Lock()
		for len(q.delayed) > 0 && time.Until(q.delayed[0].dueAt) <= 0 {
			q.ready, q.delayed = append(q.ready, q.delayed[0]), q.delayed[1:]
		}
		var due <-chan time.Time
		if exists = len(q.ready) > 0; exists {
			next, q.ready = q.ready[0], q.ready[1:]
		} else if len(q.delayed) > 0 {
			due = time.After(time.Until(q.delayed[0].dueAt))
		}
		isFinished := q.unfinishedCount == 0
		q.mutex.Unlock()
		if exists || isFinished {
			return next, exists
		}
		select {
		case <-q.changed:
		case <-due:
		case <-ctx.Done():
		}
	}
	return next, false
}

// StepShardsWithin is StepShards in which the shards take turns as limit requires. Only a running step has a goroutine.
func (r *Router) StepShardsWithin(
	ctx context.Context, limit StepLimit, keyRange record.Range, step ShardStep, shouldRetry func(*apierror.Error) bool,
) error {
	queue := &stepQueue{changed: make(chan struct{}, 1), ready: []pendingStep{{keyRange: keyRange}}, unfinishedCount: 1}
	var running sync.WaitGroup
	for next, exists := queue.takeStep(ctx); exists; next, exists = queue.takeStep(ctx) {
		shards := r.GetTable().FindOverlapping(next.keyRange)
		if limit.MustWait != nil && len(shards) == 1 && limit.MustWait(shards[0].Range) {
			next.dueAt = time.Now().Add(heldStepInterval)
			queue.delayStep(next)
			continue
		}
		if limit.Semaphore.Acquire(ctx, limit.Weight) != nil {
			break
		}
		running.Go(func() {
			defer limit.Semaphore.Release(limit.Weight)
			r.runPendingStep(ctx, queue, next, step, shouldRetry)
		})
	}
	running.Wait()
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.unfinishedCount > 0 {
		return apierror.From(ctx.Err(), apierror.Unavailable)
	}
	return errors.Join(queue.failures...)
}

func (r *Router) runPendingStep(
	ctx context.Context, queue *stepQueue, pending pendingStep, step ShardStep, shouldRetry func(*apierror.Error) bool,
) {
	shards := r.GetTable().FindOverlapping(pending.keyRange)
	if len(shards) > 1 {
		// Neighboring shards may share their nodes.
		successors := make([]pendingStep, len(shards))
		for i, shardIndex := range rand.Perm(len(shards)) {
			successors[i].keyRange = shards[shardIndex].Range
		}
		queue.replaceStep(nil, successors...)
		return
	}
	switch done, err := r.stepShardIfResponsive(ctx, &shards[0], step); {
	case err == nil && done:
		queue.replaceStep(nil)
	case err == nil:
		queue.replaceStep(nil, pendingStep{keyRange: pending.keyRange})
	case !shouldRetry(err):
		queue.replaceStep(NewShardError(shards[0].ID, err))
	default:
		delay := err.RetryAfter
		if err.Code == apierror.Overloaded || !r.CheckRouteChanged(&shards[0]) {
			delay += getRetryDelay(pending.failureCount + 2)
		}
		queue.delayStep(pendingStep{pending.keyRange, pending.failureCount + 1, time.Now().Add(delay)})
	}
}

// stepShardIfResponsive allows one step at a time for a leader that does not respond, and fails the others at once.
// Each would hold its turn until a timeout, while the shards of other nodes wait.
func (r *Router) stepShardIfResponsive(ctx context.Context, shard *Shard, step ShardStep) (bool, *apierror.Error) {
	// A leader that fails its probes may still reply through a relay.
	if health := r.getHealth(shard.Leader); health.failedProbe.Load() && health.lastLeaderReply.getAge() > probeTimeout {
		if !health.stepPending.CompareAndSwap(false, true) {
			err := apierror.New(apierror.Unavailable, "node %s, the last known leader, does not respond",
				r.GetTable().GetNodeName(shard.Leader))
			err.RetryAfter = suspectInterval
			return false, err
		}
		defer health.stepPending.Store(false)
	}
	return r.stepShard(ctx, shard, step)
}
