package builder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index"
)

func TestProcessPauseDoesNotSuspendTheSweep(t *testing.T) {
	var schedule sweepSchedule
	end, stats := time.Now(), index.Stats{RowCount: 1000, TombstoneCount: 80, SpareSlotCount: 1000}
	schedule.recordSlice(end.Add(-time.Minute), end)
	require.True(t, schedule.canWait(end, stats, false))
	require.False(t, schedule.canWait(end.Add(time.Second), stats, false))
}
