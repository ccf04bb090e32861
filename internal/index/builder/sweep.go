package builder

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/index"
)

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

	minSweepSlice = 2 * time.Millisecond
	maxSweepSlice = 50 * time.Millisecond
	// All replicas reach a sweep at the same moment, so one that is not urgent
	// rests sweepRestFactor times as long as it works.
	sweepRestFactor = 2
)

// sweepSchedule decides when tombstones are reclaimed.
type sweepSchedule struct {
	tombstoneCount       int
	lastGrowth, lastDone time.Time
	lastSlice            time.Duration
	restUntil            time.Time
	// embeddingCount embeddings, including those of recovery, were applied since the last call of advanceSweep.
	embeddingCount int
}

func (s *sweepSchedule) isDue(now time.Time, stats index.Stats) bool {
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
func (s *sweepSchedule) canWait(now time.Time, stats index.Stats, isBacklogged bool) bool {
	if isBacklogged {
		return stats.SpareSlotCount > stats.TombstoneCount && stats.TombstoneCount < stats.RowCount/maxDebtDivisor
	}
	return stats.SpareSlotCount >= stats.TombstoneCount/2 && now.Before(s.restUntil)
}

// recordSlice limits the rest, because the time from start to end may include a pause of the process.
func (s *sweepSchedule) recordSlice(start, end time.Time) {
	s.lastSlice = end.Sub(start)
	s.restUntil = end.Add(sweepRestFactor * min(s.lastSlice, maxSweepSlice))
}

// advanceSweep runs one slice of the sweep if one is due. Under a backlog the
// slice lasts as long as the batch before it did, so both make progress.
// Otherwise a waiting reader ends it, but not before the time that the batch's embeddings require.
func (r *run) advanceSweep(batchTime time.Duration, embeddingCount int, isBacklogged bool) (hasWorked bool) {
	start := time.Now()
	r.sweep.lastSlice = 0
	stats := r.index.GetStats()
	requiredSlice := r.getSweepPace(stats).computeSlice(embeddingCount)
	if !r.sweep.isDue(start, stats) || requiredSlice == 0 && r.sweep.canWait(start, stats, isBacklogged) {
		return false
	}
	slice := 5 * minSweepSlice
	if isBacklogged {
		slice = min(max(batchTime, minSweepSlice), maxSweepSlice)
	}
	shouldStop := func() bool { return !isBacklogged && len(r.builder.urgent) > 0 && time.Since(start) >= requiredSlice }
	if r.index.ReclaimUntil(max(slice, requiredSlice), shouldStop) {
		r.sweep.lastDone = time.Now()
	}
	failpoint.Reach("builder/after-repair")
	r.sweep.recordSlice(start, time.Now())
	return true
}
