package shard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusySmallShardLengthensItsEntryInterval(t *testing.T) {
	for commandCount, factor := range map[int]time.Duration{2: 1, 3: 2, 4: 2, 5: 4, 100: 4} {
		require.Equal(t, factor*entryInterval, computeEntryInterval(commandCount, 1.0/60))
		require.Equal(t, entryInterval, computeEntryInterval(commandCount, 1.0/12))
	}
}

func TestFurtherEntriesFollowOnlyWhileCommitsAreSlow(t *testing.T) {
	now := time.Now()
	p := &proposer{queue: make([]*Proposal, 1), inFlightCount: maxEntriesInFlight, clock: entryClock{lastTime: now}}
	hasRoom := func() bool {
		delay, hasRoom := p.getEntryDelayLocked(now.Add(time.Millisecond))
		require.Equal(t, slowEntryInterval-time.Millisecond, delay)
		return hasRoom
	}
	p.recordCommit(maxEntriesInFlight*slowEntryInterval, nil)
	require.False(t, hasRoom())
	p.recordCommit(time.Minute, nil)
	require.True(t, hasRoom())
	p.inFlightCount = maxSlowEntriesInFlight
	require.False(t, hasRoom())
	// Each entry of a leader without a majority has an unknown outcome.
	p.inFlightCount = maxEntriesInFlight
	p.recordCommit(time.Minute, ErrDeadlinePassed)
	require.False(t, hasRoom())
}
