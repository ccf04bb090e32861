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
		require.Equal(t, test.expected, IsCheckpointDue(10*time.Second, elapsed, busyTime, test.isCatchingUp), "%+v", test)
	}
}
