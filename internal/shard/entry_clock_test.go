package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowCommitDoesNotAgeSavedResults(t *testing.T) {
	var clock entryClock
	start := time.Now()
	require.Zero(t, clock.takeElapsed(1, start, false))
	require.Equal(t, maxCountedCommitDelay, clock.takeElapsed(1, start.Add(4*time.Minute), true))
	clock.skipCommitDelay(start.Add(8 * time.Minute))
	require.Equal(t, 10*time.Minute+maxCountedCommitDelay, clock.takeElapsed(1, start.Add(18*time.Minute), false))
	require.Equal(t, 5*time.Millisecond, clock.takeElapsed(1, start.Add(18*time.Minute+5*time.Millisecond), true))
}
