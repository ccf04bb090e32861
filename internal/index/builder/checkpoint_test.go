package builder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckpointScheduleFollowsTheReplayTime(t *testing.T) {
	for _, test := range []struct {
		elapsedSeconds, busySeconds int
		isCatchingUp, expected      bool
	}{
		{600, 0, false, false},
		{59, 1, false, false}, {60, 1, false, true},
		{9, 3, false, false}, {10, 3, false, true},
		{4, 4, false, true}, {4, 4, true, false}, {10, 10, true, true},
	} {
		elapsed, busyTime := time.Duration(test.elapsedSeconds)*time.Second, time.Duration(test.busySeconds)*time.Second
		require.Equal(t, test.expected, isCheckpointDue(10*time.Second, elapsed, busyTime, test.isCatchingUp), "%+v", test)
	}
}
