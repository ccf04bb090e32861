package builder

import (
	"errors"
	"time"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/component"
)

const (
	// compactionSlice outweighs the fixed cost of a turn.
	compactionSlice = 2 * time.Millisecond
	// Changes that lack memory are tried again once minReleasedBytes are released.
	minReleasedBytes = 2 << 20
)

// advanceCompaction compacts the index until a reader waits, or for compactionSlice. It reports whether work is left.
// A backlog or a checkpoint pauses the moves, but not the refresh of tags, which searches need.
func (r *run) advanceCompaction(isBacklogged bool) (hasMoreWork bool, err error) {
	for start := time.Now(); ; {
		hasMoreWork = false
		if !isBacklogged || r.isCompactionUrgent {
			hasMoreWork, err = r.index.Compact()
			r.isCompactionUrgent = r.isCompactionUrgent && hasMoreWork
		}
		if err == nil && !hasMoreWork {
			hasMoreWork, err = r.index.RunTask(component.RefreshCache)
		}
		if err != nil || !hasMoreWork || len(r.builder.urgent) > 0 || time.Since(start) >= compactionSlice {
			return hasMoreWork, err
		}
	}
}

// compactAndRetry repeats a write that has failed for lack of memory. It compacts at most about twice as much as
// the write needs, and leaves the rest to advanceCompaction.
func (r *run) compactAndRetry(write func() error) error {
	// Each retry of a write costs about as much as a slice, so their number doubles.
	for sliceCount, retryCount := 1, 1; r.ctx.Err() == nil; sliceCount++ {
		if hasWorked, err := r.index.RunTask(component.ReleaseDropped); err != nil {
			return err
		} else if !hasWorked {
			break
		}
		if sliceCount == retryCount {
			if err := write(); !errors.Is(err, memory.ErrExhausted) {
				return err
			}
			retryCount *= 2
		}
	}
	r.isCompactionUrgent = true
	for targetBytes := int64(minReleasedBytes); ; targetBytes *= 2 {
		hasReachedTarget := r.releaseMemory(targetBytes)
		if err := write(); !hasReachedTarget || !errors.Is(err, memory.ErrExhausted) {
			return err
		}
	}
}

// runWithCellMemory calls write, and again with one cache less for as long as it lacks memory. Admission and
// EstimateField offer the memory of optional cells, and a restore that of any.
func (r *run) runWithCellMemory(write func() error) error {
	for {
		err := write()
		if !errors.Is(err, memory.ErrExhausted) {
			return err
		}
		if hasDropped, dropErr := r.index.RunTask(component.DropCache); !hasDropped || dropErr != nil {
			return err
		}
	}
}

// releaseMemory compacts and sweeps until it has released targetBytes. It reports false if it runs out of work first.
func (r *run) releaseMemory(targetBytes int64) bool {
	budget := r.builder.config.Index.Budget
	for maxUsedBytes := budget.Used() - targetBytes; budget.Used() > maxUsedBytes; {
		hasWorked, err := r.index.ReleaseMemory()
		if err != nil || r.ctx.Err() != nil || !hasWorked && r.index.GetStats().TombstoneCount == 0 {
			return false
		}
		for isSwept := hasWorked; !isSwept && r.ctx.Err() == nil; {
			isSwept = r.index.Reclaim(maxSweepSlice)
		}
	}
	return true
}
