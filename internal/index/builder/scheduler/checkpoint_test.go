package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckpointScheduleFollowsTheReplayTime(t *testing.T) {
	for _, test := range []struct {
		elapsedSeconds, busyMilliseconds int
		isCatchingUp, expected           bool
	}{
		{600, 0, false, false},
		{59, 1, false, false}, {60, 1, false, true},
		{10, 999, false, false}, {1, 1000, false, true},
		{4, 4000, true, false}, {10, 10_000, true, true},
	} {
		elapsed, busyTime := time.Duration(test.elapsedSeconds)*time.Second, time.Duration(test.busyMilliseconds)*time.Millisecond
		require.Equal(t, test.expected, IsCheckpointDue(10*time.Second, 0, elapsed, busyTime, test.isCatchingUp), "%+v", test)
	}
}

func TestShortRetentionMakesACheckpointDueSooner(t *testing.T) {
	const interval = 10 * time.Second
	for retention, expectedAge := range map[time.Duration]time.Duration{
		3 * time.Second: interval, 30 * time.Second: 30 * time.Second, time.Hour: time.Minute,
	} {
		require.False(t, IsCheckpointDue(interval, retention, expectedAge-1, time.Millisecond, false), retention)
		require.True(t, IsCheckpointDue(interval, retention, expectedAge, time.Millisecond, false), retention)
		require.False(t, IsCheckpointDue(interval, retention, time.Hour, 0, false), retention)
	}
}
