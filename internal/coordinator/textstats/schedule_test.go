package textstats

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateBuilds polls for an hour, in which the texts change until writeDuration. It returns the time spent in builds,
// and when the last one ended.
func simulateBuilds(buildDuration, writeDuration time.Duration) (busyDuration, lastEnd time.Duration) {
	var s schedule
	start := time.Unix(1e9, 0)
	for now := time.Duration(0); now < time.Hour; now += pollInterval {
		if s.recordPoll(start.Add(now), 1+uint64(min(now, writeDuration))) {
			s.recordBuild(start.Add(now), start.Add(now+buildDuration), now >= writeDuration)
			now += buildDuration
			busyDuration, lastEnd = busyDuration+buildDuration, now
		}
	}
	return busyDuration, lastEnd
}

func TestBuildsAreRareDuringWritesAndCurrentSoonAfter(t *testing.T) {
	for _, buildDuration := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 9 * time.Second} {
		for _, writeDuration := range []time.Duration{time.Second, 908 * time.Second, 50 * time.Minute} {
			busyDuration, lastEnd := simulateBuilds(buildDuration, writeDuration)
			require.LessOrEqual(t, busyDuration, writeDuration/busyCostFactor+2*buildDuration)
			require.Greater(t, lastEnd, writeDuration)
			require.Less(t, lastEnd, writeDuration+30*time.Second)
		}
	}
}

func TestInexactBuildIsRepeatedWithoutAChange(t *testing.T) {
	var s schedule
	now := time.Unix(1e9, 0)
	require.True(t, s.recordPoll(now, 7))
	s.recordBuild(now, now, false)
	require.True(t, s.recordPoll(now.Add(pollInterval), 7))
	s.recordBuild(now, now, true)
	require.False(t, s.recordPoll(now.Add(time.Hour), 7))
}

func TestBurstAfterAnIdlePeriodCausesOneBuildAtItsEnd(t *testing.T) {
	var s schedule
	now := time.Unix(1e9, 0)
	require.True(t, s.recordPoll(now, 1))
	s.recordBuild(now, now.Add(time.Second), true)
	now = now.Add(time.Hour)
	require.False(t, s.recordPoll(now, 1))
	const lastVersion = 40
	for version := uint64(2); version <= lastVersion; version++ {
		now = now.Add(pollInterval)
		require.False(t, s.recordPoll(now, version))
	}
	require.True(t, s.recordPoll(now.Add(pollInterval), lastVersion))
}
