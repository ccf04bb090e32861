package scheduler

import "time"

const (
	// A sweep takes at most about as long as one insert for each tombstonesPerInsert tombstones,
	// or for each slotsPerInsert slots if that is less.
	tombstonesPerInsert, slotsPerInsert = 2, 6
	// maxUnpacedSweep of a sweep may be left when the spare slots run out.
	maxUnpacedSweep = 250 * time.Millisecond
	// MaxPacedSlice bounds the slice after a batch that exceeds the admission window.
	MaxPacedSlice = 500 * time.Millisecond
)

// sweepPace divides a sweep among the inserts that the spare slots allow. A sweep frees its slots only at its end,
// so an insert without a spare slot would wait for all the rest. See journal/bugs/B38-creates-after-a-purge.md.
type sweepPace struct {
	insertSeconds float64
	// timeRatio is the time of the sweep for each unit of the time of inserts.
	timeRatio float64
}

func computeSweepPace(stats SweepStats) sweepPace {
	if stats.TombstoneCount <= stats.SpareSlotCount {
		return sweepPace{}
	}
	insertCount := min(stats.TombstoneCount/tombstonesPerInsert, (stats.TombstoneCount+stats.RowCount)/slotsPerInsert)
	pacedCount := max(0, float64(insertCount)-maxUnpacedSweep.Seconds()/stats.InsertSeconds)
	// Without spare slots, the ratio must still leave a window that other kinds of writes can share.
	const maxTimeRatio = 16
	return sweepPace{stats.InsertSeconds, min(pacedCount/float64(max(1, stats.SpareSlotCount)), maxTimeRatio)}
}

// computeSlice returns the time for which the sweep must run after insertCount inserts.
func (p sweepPace) computeSlice(insertCount int) time.Duration {
	return min(time.Duration(float64(insertCount)*p.insertSeconds*p.timeRatio*float64(time.Second)), MaxPacedSlice)
}

// ComputeSweepTimeRatio returns the time that the sweep takes for each unit of the time of inserts.
func ComputeSweepTimeRatio(stats SweepStats) float64 { return computeSweepPace(stats).timeRatio }
