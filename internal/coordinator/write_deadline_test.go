package coordinator

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent/clocktest"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestWriteWithAKeyCarriesADeadline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		require.Nil(t, f.writeBatch("key", newPut("a", 1))[0].Error)
		require.NotNil(t, takeCalls[*peerpb.WriteRequest](f)[1][0].Deadline)
	})
}

func TestDelayedClockReadingDoesNotExtendADeadline(t *testing.T) {
	var clocks leaderClocks
	deadline := time.Now().Add(time.Hour)
	_, hasPassed := clocks.convertDeadline(1, deadline).ToTime()
	require.True(t, hasPassed, "without a reading")
	for _, delay := range []time.Duration{0, 20 * time.Minute} {
		clocks.recordReading(1, peerpb.NewStartToken(peerpb.WithStartTime(t.Context(), time.Now().Add(-delay))))
		converted, hasPassed := clocks.convertDeadline(1, deadline).ToTime()
		require.False(t, hasPassed)
		require.True(t, converted.Before(deadline.Add(-delay)))
	}
	_, hasPassed = clocks.convertDeadline(1, time.Now().Add(-time.Second)).ToTime()
	require.True(t, hasPassed)
}

func TestDeadlinePassesDuringASuspendOfTheCoordinator(t *testing.T) {
	var clocks leaderClocks
	clocks.recordReading(1, peerpb.NewStartToken(t.Context()))
	// The write arrived before a suspend of 2 hours, or before a backward step of the wall clock.
	for offset, expected := range map[time.Duration]bool{-2 * time.Hour: true, 2 * time.Hour: false} {
		deadline := clocktest.ShiftWallClock(t, time.Now(), offset).Add(time.Hour)
		_, hasPassed := clocks.convertDeadline(1, deadline).ToTime()
		require.Equal(t, expected, hasPassed, "offset %s", offset)
	}
}
