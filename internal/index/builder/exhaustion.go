package builder

import (
	"errors"
	"time"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/index/component"
)

// sweepCheckInterval is how often a sweep that a write waits for checks whether the run has ended.
const sweepCheckInterval = 50 * time.Millisecond

// writeWithRemedies calls write, and repeats it after the remedies from first to last for as long as it lacks memory.
func (r *run) writeWithRemedies(first, last scheduler.Remedy, write func() error) error {
	err, escalation := write(), r.scheduler.BeginEscalation(first, last)
	for errors.Is(err, memory.ErrExhausted) && !escalation.IsOver() && r.ctx.Err() == nil {
		outcome, remedyErr := r.applyRemedy(escalation.Remedy, escalation.Amount, err)
		if remedyErr != nil {
			return remedyErr
		}
		if escalation.RecordOutcome(outcome); outcome != scheduler.Idle {
			err = write()
		}
	}
	return err
}

// applyRemedy takes the error of the write as cause.
func (r *run) applyRemedy(remedy scheduler.Remedy, amount int, cause error) (scheduler.Outcome, error) {
	switch remedy {
	case scheduler.FinishSweep:
		// A row that does not fit leaves its new slot as a tombstone, in every attempt.
		if errors.Is(cause, index.ErrRowWrite) {
			return scheduler.Idle, nil
		}
		return convertToOutcome(r.finishSweep(), nil)
	case scheduler.ReleaseDroppedNow:
		return r.runSteps(scheduler.ReleaseDropped, func() bool {
			amount--
			return amount == 0
		})
	case scheduler.CompactNow:
		return r.releaseMemory(int64(amount) * scheduler.MinReleasedBytes)
	case scheduler.DropCache:
		// Admission and EstimateField offer the memory of optional cells, and a restore that of any.
		return convertToOutcome(r.index.RunTask(component.DropCache))
	default:
		if !r.backfill.holdsMemory() {
			return convertToOutcome(r.suspendProvisionalFields())
		}
		return scheduler.Progressed, r.suspendBackfill()
	}
}

// finishSweep completes a sweep, and reports false if there are no tombstones.
func (r *run) finishSweep() (hasWorked bool) {
	hasWorked = r.index.GetStats().TombstoneCount > 0
	for isDone := !hasWorked; !isDone && r.ctx.Err() == nil; {
		isDone = r.index.Reclaim(sweepCheckInterval)
	}
	return hasWorked
}

// releaseMemory compacts and sweeps until it has released targetBytes, or has run out of work.
func (r *run) releaseMemory(targetBytes int64) (scheduler.Outcome, error) {
	budget := r.builder.config.Index.Budget
	for maxUsedBytes := budget.Used() - targetBytes; budget.Used() > maxUsedBytes; {
		hasWorked, err := r.index.ReleaseMemory()
		if err != nil || r.ctx.Err() != nil || !hasWorked && !r.finishSweep() {
			return scheduler.Finished, err
		}
	}
	return scheduler.Progressed, nil
}
