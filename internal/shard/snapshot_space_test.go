package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyALastingShortageReplacesAReplica(t *testing.T) {
	var shortage spaceShortage
	now := time.Unix(1e9, 0)
	refuseAfter := func(delay time.Duration) bool {
		now = now.Add(delay)
		shortage.recordRefusal(now)
		return shortage.isLasting(now)
	}
	require.False(t, shortage.isLasting(now))
	require.False(t, refuseAfter(0))
	require.False(t, refuseAfter(shortageTimeout/2))
	require.True(t, refuseAfter(shortageTimeout/2))
	require.False(t, shortage.isLasting(now.Add(shortageTimeout)))
	require.False(t, refuseAfter(2*maxRefusalInterval))
	require.True(t, refuseAfter(shortageTimeout))
	shortage.reset()
	require.False(t, shortage.isLasting(now))
}
