package builder

import (
	"time"

	"github.com/lagbound/lagbound/internal/failpoint"
	"github.com/lagbound/lagbound/internal/index"
)

const (
	// A sweep visits every slot, so it waits until tombstones are one row in
	// sweepRowDivisor, or until deletes have paused for quietDelay.
	sweepRowDivisor = 20
	minSweepCount   = 256
	quietDelay      = 3 * time.Second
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

// advanceSweep runs one slice of the sweep if one is due. Under a backlog the
// slice lasts as long as the batch before it did, so both make progress.
// Otherwise a waiting reader ends it.
func (r *run) advanceSweep(batchTime time.Duration, isBacklogged bool) (hasWorked bool) {
	start := time.Now()
	r.sweep.lastSlice = 0
	stats := r.index.GetStats()
	isUrgent := isBacklogged || stats.SpareSlotCount < stats.TombstoneCount/2
	if !r.sweep.isDue(start, stats) || !isUrgent && start.Before(r.sweep.restUntil) {
		return false
	}
	slice := 5 * minSweepSlice
	if isBacklogged {
		slice = min(max(batchTime, minSweepSlice), maxSweepSlice)
	}
	if r.index.ReclaimUntil(slice, func() bool { return !isBacklogged && len(r.builder.urgent) > 0 }) {
		r.sweep.lastDone = time.Now()
	}
	failpoint.Reach("builder/after-repair")
	r.sweep.lastSlice = time.Since(start)
	r.sweep.restUntil = time.Now().Add(sweepRestFactor * r.sweep.lastSlice)
	return true
}
