package shard

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/index/builder"
)

const (
	// barriersPerBound background barriers keep an idle replica provably fresh.
	barriersPerBound  = 10
	barrierRetryDelay = 20 * time.Millisecond
	// clockRateMargin shortens the lag bound to allow for a slow local clock.
	clockRateMargin = 0.98
	// A replica begins to serve only with a backlog below resumeLagShare of the bound.
	resumeLagShare = 0.4
	// It also waits for as long as its lag falls by progressLagShare of the bound in each progressTimeoutShare of it.
	// Its reads and leaderships would take the processors that end its catch-up. See journal/zone-recovery.md.
	progressLagShare, progressTimeoutShare = 0.05, 0.2
)

// barrier says that every write acknowledged before sentAt has a sequence of at
// most sequence. Only local clocks are involved.
type barrier struct {
	sentAt   time.Time
	sequence uint64
}

func isWithinBound(coveredAt, now time.Time, lagBound time.Duration) bool {
	return concurrent.GetElapsedTime(coveredAt, now).Seconds() < clockRateMargin*lagBound.Seconds()
}

// freshness tracks the latest barrier that the index has reached.
type freshness struct {
	// isConnected means that the last background barrier succeeded. Otherwise
	// requests are refused at once, so that they go to another replica.
	isConnected atomic.Bool
	// wasServing is the latest IndexStatus.Serving.
	wasServing atomic.Bool

	mutex     sync.Mutex
	coveredAt time.Time
	pending   []barrier
	latestAt  time.Time
	// progressLag is the lag at progressAt, when a replica that is about to serve last made progress.
	progressLag time.Duration
	progressAt  time.Time
}

// add keeps a barrier if it is at least spacing newer than the previous one.
func (f *freshness) add(completed barrier, spacing time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if concurrent.GetElapsedTime(f.latestAt, completed.sentAt) >= spacing && !completed.sentAt.Before(f.latestAt) {
		const maxPendingCount = 4 * barriersPerBound
		f.pending = append(f.pending[max(len(f.pending)-maxPendingCount, 0):], completed)
		f.latestAt = completed.sentAt
	}
}

// inherit lets the child of a split serve at once. The parent passed its barriers before it applied
// the split, so they precede every write to the child, whose sequences continue the parent's.
func (f *freshness) inherit(parent *freshness) {
	parent.mutex.Lock()
	defer parent.mutex.Unlock()
	f.isConnected.Store(parent.isConnected.Load())
	f.wasServing.Store(parent.wasServing.Load())
	f.coveredAt, f.pending, f.latestAt = parent.coveredAt, slices.Clone(parent.pending), parent.latestAt
}

// getTimes returns the send times of the latest barrier at or below watermark,
// and of the latest of all.
func (f *freshness) getTimes(watermark uint64) (coveredAt, latestAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pending = slices.DeleteFunc(f.pending, func(candidate barrier) bool {
		if candidate.sequence > watermark {
			return false
		}
		f.coveredAt = candidate.sentAt
		return true
	})
	return f.coveredAt, f.latestAt
}

// updateServing takes whether the index is within lagBound, the age of its backlog, and IndexStatus.Lag.
func (f *freshness) updateServing(now time.Time, isFresh bool, backlogAge, lag, lagBound time.Duration) bool {
	if isFresh && f.wasServing.Load() {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	progressStep, isServing := progressLagShare*lagBound.Seconds(), false
	switch {
	case !isFresh || backlogAge.Seconds() > resumeLagShare*lagBound.Seconds():
	case f.wasServing.Load() || lag.Seconds() <= progressStep:
		isServing = true
	case f.progressAt.IsZero() || (f.progressLag-lag).Seconds() >= progressStep:
		f.progressLag, f.progressAt = lag, now
		return false
	case now.Sub(f.progressAt).Seconds() < progressTimeoutShare*lagBound.Seconds():
		return false
	default:
		isServing = true
	}
	f.progressAt = time.Time{}
	f.wasServing.Store(isServing)
	return isServing
}

func (r *Replica) getBarrierInterval() time.Duration { return r.set.config.LagBound / barriersPerBound }

// IndexStatus describes how far a replica's index is behind its shard.
type IndexStatus struct {
	builder.Progress
	// Serving means that the index holds every write that was acknowledged more
	// than the lag bound ago.
	Serving bool
}

// GetIndexStatus returns the current status. Its Lag includes the time for which
// the replica has not confirmed its position with a leader.
func (r *Replica) GetIndexStatus() IndexStatus {
	status := IndexStatus{Progress: r.feed.GetProgress()}
	if !status.Ready {
		r.freshness.wasServing.Store(false)
		return status
	}
	coveredAt, latestAt := r.freshness.getTimes(status.Watermark)
	now, backlogAge := time.Now(), status.Lag
	isFresh := isWithinBound(coveredAt, now, r.set.config.LagBound) && r.checkContent() == nil
	if !latestAt.IsZero() {
		status.Lag = max(status.Lag, now.Sub(latestAt)-r.getBarrierInterval()-barrierRetryDelay)
	}
	status.Serving = r.freshness.updateServing(now, isFresh, backlogAge, status.Lag, r.set.config.LagBound)
	return status
}

// WaitForIndex returns once the index holds the changes up to minSequence and
// every write acknowledged more than the lag bound before the call; or, if
// strong, every write acknowledged before the call. It returns the sequence that
// it waited for.
func (r *Replica) WaitForIndex(ctx context.Context, strong bool, minSequence uint64) (uint64, error) {
	status := r.GetIndexStatus()
	if status.IndexFull {
		return 0, apierror.New(apierror.Unavailable, "shard %d: %v", r.id, builder.ErrIndexFull).
			WithReason(lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL)
	}
	if !status.Ready || !status.Serving && status.Lag > r.set.config.LagBound/2 {
		return 0, fmt.Errorf("shard %d: %w", r.id, builder.ErrNotReady)
	}
	if strong || !status.Serving {
		sequence, err := r.ReadBarrier(ctx)
		if err != nil {
			return 0, err
		}
		minSequence = max(minSequence, sequence)
	}
	if status.Watermark >= minSequence {
		return minSequence, nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.set.config.LagBound)
	defer cancel()
	if err := r.feed.WaitFor(ctx, minSequence); err != nil {
		return 0, fmt.Errorf("the index of shard %d did not reach sequence %d: %w", r.id, minSequence, err)
	}
	return minSequence, nil
}
