package builder

import (
	"errors"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/index/component"
)

// advance is one turn: a batch of changes, and the slices of background tasks that the scheduler grants.
func (r *run) advance() (hasMoreWork bool, err error) {
	if err := r.applySchema(); err != nil {
		return false, err
	}
	// Counts with a text wait for this after a restart, so it must not depend on a slice of the backfill.
	if _, err := r.index.ListOutdatedKeys(r.backfill.schema, 1); err != nil {
		return false, err
	}
	start := time.Now()
	select {
	case <-r.builder.urgent:
	default:
	}
	r.index.GetWorkerPool().SetDueTime(r.builder.getDueTime(start))
	weight, isBacklogged, err := r.replayChanges(true)
	if err != nil {
		return false, err
	}
	if err := errors.Join(r.suspendBackfillIfFull(), r.updateCatchUp(isBacklogged)); err != nil {
		return false, err
	}
	if !isBacklogged {
		r.confirmProvisionalFields()
	}
	r.scheduler.BeginSlices(scheduler.Turn{Start: start, IsBacklogged: isBacklogged, Sweep: r.getSweepStats()})
	intakeTime, hasWorked := time.Since(start), false
	for slice, ok := r.scheduler.PlanSlice(time.Now()); ok; slice, ok = r.scheduler.PlanSlice(time.Now()) {
		outcome, err := r.runSlice(slice)
		if err != nil {
			return false, err
		}
		r.scheduler.RecordSlice(time.Now(), outcome)
		hasWorked = hasWorked || outcome != scheduler.Idle
		// A sweep slows intake only when changes are waiting for it.
		if slice.Task == scheduler.Sweep && isBacklogged {
			intakeTime = time.Since(start)
		}
	}
	if weight > 0 {
		r.builder.meter.Record(weight, intakeTime)
	}
	if weight > 0 || hasWorked {
		r.busyTime += time.Since(start)
	}
	return isBacklogged || hasWorked, nil
}

// getDueTime returns when the oldest unindexed change has waited for a part of the lag bound, or the zero time while a
// replica recovers.
func (b *Builder) getDueTime(now time.Time) time.Time {
	const lagBoundDivisor = 5
	var lag time.Duration
	for _, feed := range b.listFeeds() {
		progress := feed.GetProgress()
		if !progress.Ready {
			return time.Time{}
		}
		lag = max(lag, progress.Lag)
	}
	return now.Add(b.config.LagBound/lagBoundDivisor - lag)
}

func (r *run) getSweepStats() scheduler.SweepStats {
	stats := r.index.GetStatsWithoutLimits()
	insertWork := admission.ComputeGraphWork(r.builder.GetSchema().GetMaxDimensions())
	return scheduler.SweepStats{
		RowCount: stats.RowCount, TombstoneCount: stats.TombstoneCount,
		SpareSlotCount: stats.SpareSlotCount, SweepInProgress: stats.SweepInProgress,
		InsertSeconds: float64(insertWork) / r.index.GetWorkRates()[admission.GraphWork],
	}
}

func (r *run) runSlice(slice scheduler.Slice) (scheduler.Outcome, error) {
	start := time.Now()
	isInterrupted := func() bool { return len(r.builder.urgent) > 0 && time.Since(start) >= slice.MinDuration }
	if slice.Task != scheduler.Sweep {
		return r.runSteps(slice.Task, func() bool { return isInterrupted() || time.Since(start) >= slice.MaxDuration })
	}
	isDone := r.index.ReclaimUntil(slice.MaxDuration, isInterrupted)
	failpoint.Reach("builder/after-repair")
	if isDone {
		return scheduler.Finished, nil
	}
	return scheduler.Progressed, nil
}

// runSteps runs steps of task until it has no work, or shouldStop reports true after one.
func (r *run) runSteps(task scheduler.Task, shouldStop func() bool) (scheduler.Outcome, error) {
	for outcome := scheduler.Idle; ; outcome = scheduler.Finished {
		if hasWorked, err := r.runStep(task); !hasWorked || err != nil {
			return outcome, err
		}
		if shouldStop() {
			return scheduler.Progressed, nil
		}
	}
}

// runStep runs the smallest unit of a task other than the sweep, and reports whether it had work to do.
func (r *run) runStep(task scheduler.Task) (hasWorked bool, err error) {
	switch task {
	case scheduler.ReplayRecovering:
		return r.replayRecoveringFeeds()
	case scheduler.ReleaseDropped:
		return r.index.RunTask(component.ReleaseDropped)
	case scheduler.RemoveOrphans:
		return r.removeOrphanRows()
	case scheduler.Reconcile:
		return r.reconcileFirstFeed()
	case scheduler.Backfill:
		return r.advanceBackfill()
	case scheduler.FillCache:
		return r.index.RunTask(component.FillCache)
	case scheduler.Compact:
		return r.index.Compact()
	case scheduler.RefreshCache:
		return r.index.RunTask(component.RefreshCache)
	default:
		return false, fmt.Errorf("task %d has no steps", task)
	}
}

func (r *run) replayRecoveringFeeds() (hasWorked bool, err error) {
	start := time.Now()
	weight, _, err := r.replayChanges(false)
	if weight > 0 {
		r.builder.meter.Record(weight, time.Since(start))
	}
	return weight > 0, err
}

func convertToOutcome(hasWorked bool, err error) (scheduler.Outcome, error) {
	if hasWorked {
		return scheduler.Progressed, err
	}
	return scheduler.Idle, err
}
