package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProcessPauseDoesNotSuspendTheSweep(t *testing.T) {
	var schedule sweepSchedule
	end, stats := time.Now(), SweepStats{RowCount: 1000, TombstoneCount: 80, SpareSlotCount: 1000}
	schedule.recordSlice(end.Add(-time.Minute), end, Progressed)
	require.True(t, schedule.canWait(end, stats, false))
	require.False(t, schedule.canWait(end.Add(time.Second), stats, false))
}

func TestPacedSweepEndsBeforeTheSpareSlots(t *testing.T) {
	const insertSeconds, batchSize, sweepDuration = 200e-6, 1000, 45 * time.Second
	stats := SweepStats{RowCount: 735_000, TombstoneCount: 735_000, SpareSlotCount: 100_000, InsertSeconds: insertSeconds}
	for remaining := sweepDuration; remaining > 0; remaining -= computeSweepPace(stats).computeSlice(batchSize) {
		stats.RowCount, stats.SpareSlotCount = stats.RowCount+batchSize, stats.SpareSlotCount-batchSize
		require.Positive(t, stats.SpareSlotCount)
	}
}

func TestSweepIsNotPacedIfItIsShortOrSlotsAreSpare(t *testing.T) {
	for _, stats := range []SweepStats{
		{},
		{RowCount: 920_000, TombstoneCount: 80_000, SpareSlotCount: 200_000},
		{RowCount: 10_000, TombstoneCount: 700},
	} {
		stats.InsertSeconds = 200e-6
		require.Zero(t, ComputeSweepTimeRatio(stats), "%+v", stats)
	}
}
