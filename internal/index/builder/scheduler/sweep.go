package scheduler

import "time"

const (
	// A sweep visits every slot, so it waits until tombstones are one row in
	// sweepRowDivisor, or until deletes have paused for quietDelay.
	sweepRowDivisor = 20
	// A burst may defer it until tombstones are one row in maxDebtDivisor.
	maxDebtDivisor = 6
	minSweepCount  = 256
	quietDelay     = 3 * time.Second
	// quietSweepInterval bounds the cost of sweeps under rare deletes.
	quietSweepInterval = 10 * time.Second

	minSweepSlice  = 2 * time.Millisecond
	idleSweepSlice = 10 * time.Millisecond
	maxSweepSlice  = 50 * time.Millisecond
	// All replicas reach a sweep at the same moment, so one that is not urgent
	// rests sweepRestFactor times as long as it works.
	sweepRestFactor = 2
)

// SweepStats is what the schedule of sweeps depends on.
type SweepStats struct {
	RowCount, TombstoneCount int
	// SpareSlotCount inserts are possible before a sweep must finish.
	SpareSlotCount  int
	SweepInProgress bool
	// InsertSeconds is the measured time of one insert.
	InsertSeconds float64
}

// sweepSchedule decides when tombstones are reclaimed.
type sweepSchedule struct {
	tombstoneCount       int
	lastGrowth, lastDone time.Time
	restUntil            time.Time
	// insertCount embeddings, including those of recovery, were applied since the last call of planSlice.
	insertCount int
}

func (s *sweepSchedule) isDue(now time.Time, stats SweepStats) bool {
	if stats.TombstoneCount > s.tombstoneCount {
		s.lastGrowth = now
	}
	s.tombstoneCount = stats.TombstoneCount
	if stats.SweepInProgress || stats.TombstoneCount == 0 {
		return stats.SweepInProgress
	}
	return stats.TombstoneCount >= max(stats.RowCount/sweepRowDivisor, minSweepCount) ||
		stats.TombstoneCount >= stats.SpareSlotCount ||
		now.Sub(s.lastGrowth) >= quietDelay && now.Sub(s.lastDone) >= quietSweepInterval
}

// canWait reports whether a sweep that is due should give way to other work.
func (s *sweepSchedule) canWait(now time.Time, stats SweepStats, isBacklogged bool) bool {
	if isBacklogged {
		return stats.SpareSlotCount > stats.TombstoneCount && stats.TombstoneCount < stats.RowCount/maxDebtDivisor
	}
	return stats.SpareSlotCount >= stats.TombstoneCount/2 && now.Before(s.restUntil)
}

// recordSlice limits the rest, because the time from start to end may include a pause of the process.
func (s *sweepSchedule) recordSlice(start, end time.Time, outcome Outcome) {
	if outcome == Finished {
		s.lastDone = end
	}
	s.restUntil = end.Add(sweepRestFactor * min(end.Sub(start), maxSweepSlice))
}

// planSlice returns a slice of the sweep if one is due. Under a backlog the slice lasts as long as the batch before it
// did, so both make progress. Otherwise a waiting reader ends it, but not before the time that the inserts require.
func (s *sweepSchedule) planSlice(now time.Time, stats SweepStats, batchTime time.Duration, isBacklogged bool) (Slice, bool) {
	required := computeSweepPace(stats).computeSlice(s.insertCount)
	s.insertCount = 0
	if !s.isDue(now, stats) || required == 0 && s.canWait(now, stats, isBacklogged) {
		return Slice{}, false
	}
	if isBacklogged {
		duration := max(required, min(max(batchTime, minSweepSlice), maxSweepSlice))
		return Slice{Task: Sweep, MinDuration: duration, MaxDuration: duration}, true
	}
	return Slice{Task: Sweep, MinDuration: required, MaxDuration: max(required, idleSweepSlice)}, true
}

// BeginBatch precedes each batch, whose insertCount embeddings the next slice of the sweep must pay for. It reports
// whether the batch may sweep while its workers would otherwise wait.
func (s *Scheduler) BeginBatch(now time.Time, stats SweepStats, insertCount int) (maySweep bool) {
	s.sweep.insertCount += insertCount
	return s.sweep.isDue(now, stats)
}
