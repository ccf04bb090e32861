package builder

import "time"

// compactionSlice outweighs the fixed cost of a turn.
const compactionSlice = 2 * time.Millisecond

// advanceCompaction compacts the index until a reader waits, or for compactionSlice. It reports whether work is left.
// A backlog or a checkpoint pauses the moves, but not the refresh of tags, which searches need.
func (r *run) advanceCompaction(isBacklogged bool) (hasMoreWork bool, err error) {
	for start := time.Now(); ; {
		hasMoreWork = false
		if !isBacklogged {
			hasMoreWork, err = r.index.Compact()
		}
		if err == nil && !hasMoreWork {
			hasMoreWork, err = r.index.RefreshTags()
		}
		if err != nil || !hasMoreWork || len(r.builder.urgent) > 0 || time.Since(start) >= compactionSlice {
			return hasMoreWork, err
		}
	}
}

// finishCompaction compacts and sweeps until neither has work, and reports whether that released memory.
func (r *run) finishCompaction() bool {
	budget := r.builder.config.Index.Budget
	usedBytes := budget.Used()
	for r.ctx.Err() == nil {
		hasWorked, err := r.index.Compact()
		if err != nil || !hasWorked && r.index.GetStats().TombstoneCount == 0 {
			break
		}
		for isSwept := hasWorked; !isSwept && r.ctx.Err() == nil; {
			isSwept = r.index.Reclaim(maxSweepSlice)
		}
	}
	return budget.Used() < usedBytes
}
