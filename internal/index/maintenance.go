package index

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/component"
)

// A compaction starts when it would add more than minGainEighths to the unassigned memory.
const minGainEighths = 1

// RunTask runs one slice of a task that is no step of a compaction, and reports whether it had work to do.
func (x *Index) RunTask(task component.Task) (hasWorked bool, err error) {
	if x.rows.IsClosed() {
		return false, nil
	}
	if task == component.ReleaseDropped {
		if hasWorked, err := x.closeDroppedMembers(); hasWorked || err != nil {
			return hasWorked, err
		}
	}
	return x.runFirstTask(false, task)
}

// runFirstTask runs tasks in order, each in every structure, until one has work to do.
func (x *Index) runFirstTask(isUrgent bool, tasks ...component.Task) (hasWorked bool, err error) {
	for _, task := range tasks {
		for structure := range x.iterateStructures {
			if hasWorked, err := structure.RunTask(task, isUrgent); hasWorked || err != nil {
				return hasWorked, err
			}
		}
	}
	return false, nil
}

// Compact runs one slice of a compaction if one is due, and reports whether it had work to do. A compaction moves
// the highest items of each array to its lowest free indexes, and returns the end of the array to the budget.
// A moved slot leaves a tombstone, so there may be more work after Reclaim.
func (x *Index) Compact() (hasWorked bool, err error) {
	// A checkpoint relies on a replay of whatever changes while it is written, and no log has the moves.
	if x.rows.IsClosed() || x.saved.isWriting.Load() || !x.isCompacting && !x.isCompactionDue() {
		return false, nil
	}
	x.isCompacting, err = x.runFirstTask(false, component.CompactValues, component.RefreshCache,
		component.CompactRowIndexes, component.CompactRows, component.CompactEntries)
	return x.isCompacting, err
}

// ReleaseMemory is Compact for changes that wait for memory. It aborts a checkpoint in progress, and leaves
// most tags to component.RefreshCache.
func (x *Index) ReleaseMemory() (hasWorked bool, err error) {
	if x.rows.IsClosed() || !x.isCompacting && !x.isCompactionDue() {
		return false, nil
	}
	if x.saved.stopReads() {
		x.saved.pending.Abort()
	}
	x.isCompacting, err = x.runFirstTask(true, component.CompactValues,
		component.CompactRowIndexes, component.CompactRows, component.CompactEntries)
	return x.isCompacting, err
}

// StartCompaction makes a compaction due, however little it would gain.
func (x *Index) StartCompaction() { x.isCompacting = true }

func (x *Index) isCompactionDue() bool {
	model := x.getMemoryModel()
	unassignedBytes := max(0, model.ComputeUnassignedBytes(capacity.AllCaches))
	return model.EstimateCompactionGain() > unassignedBytes*failpoint.Vary[int64](minGainEighths, 0)/8
}

// Reclaim runs one slice of a sweep, which reclaims the tombstones of one component after the other. It starts a sweep
// if there are tombstones, and reports whether the sweep is complete.
func (x *Index) Reclaim(maxDuration time.Duration) (isDone bool) {
	return x.ReclaimUntil(maxDuration, func() bool { return false })
}

// ReclaimUntil is like Reclaim, and also returns soon after shouldStop, which
// several goroutines call, reports true.
func (x *Index) ReclaimUntil(maxDuration time.Duration, shouldStop func() bool) (isDone bool) {
	if x.rows.IsClosed() {
		return true
	}
	start, remaining := time.Now(), maxDuration
	for i, m := range x.listMembers()[x.sweptCount.Load():] {
		if i > 0 && (remaining <= 0 || shouldStop()) || !m.Sweep(remaining, shouldStop) {
			return false
		}
		x.sweptCount.Add(1)
		remaining = maxDuration - time.Since(start)
	}
	x.sweptCount.Store(0)
	return true
}
