package purge

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// advanceClocks adds seconds to every reported clock, and finishes the purge that is then due.
func (c *clockCluster) advanceClocks(t *testing.T, manager *Manager, seconds int64) error {
	for _, report := range c.reports {
		report.UnixSeconds += seconds
	}
	defer c.finishPurge(t)
	return manager.startDueExpiry(t.Context())
}

// L133.
func TestNoCheckPassesWhileClocksDisagree(t *testing.T) {
	const start, skew = 1_800_000_000, 600
	manager, c := newClockCluster(start, start, start)
	c.values = []int64{2 * start}
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 1})
	require.NoError(t, err)
	delete(c.reports, 3)
	c.reports[1].UnixSeconds += skew // The clock of n2 has fallen behind.
	err = c.advanceClocks(t, manager, 1)

	c.values = append(c.values, start+skew/2, start+skew/2)
	err = errors.Join(err, c.advanceClocks(t, manager, skew))
	require.Len(t, c.values, 3)
	require.Empty(t, c.state.Purges)
	require.EqualValues(t, start, c.state.Expiry.CheckedAt)
	require.ErrorContains(t, err, "UNAVAILABLE")
}

// L133, with clocks that agree. The same readings come from one slow clock and from one fast clock.
func TestValuesLoadedAfterACheckCountAsPassedByItsLatestClock(t *testing.T) {
	const start = 1_800_000_000
	for _, skew := range []int64{4, 15, maxClockSpreadSeconds} {
		for _, interval := range []int64{1, 100} {
			manager, c := newClockCluster(start, start, start)
			c.values = []int64{2 * start}
			_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
			require.NoError(t, err)
			delete(c.reports, 3)
			c.reports[2].UnixSeconds -= skew
			require.NoError(t, c.advanceClocks(t, manager, 200))
			require.Len(t, c.state.Purges, 1)

			c.values = append(c.values, start+200-skew/2, start+200-skew/2)
			for range 2 * maxClockSpreadSeconds {
				require.NoError(t, c.advanceClocks(t, manager, 1))
			}
			require.Len(t, c.values, 3, "skew %d, interval %d", skew, interval)
			require.NotEmpty(t, c.state.Expiry.SuspensionReason)
		}
	}
}

// R109.
func TestScheduleIsRefusedWhileClocksDisagree(t *testing.T) {
	const start = 1_800_000_000
	schedule := metadata.Expiry{Field: "price", IntervalSeconds: 1}
	for _, skew := range []int64{-secondsPerDay, -61, 61, secondsPerDay} {
		manager, c := newClockCluster(start, start+skew, start)
		delete(c.reports, 3)
		c.values = []int64{2 * start}
		_, err := manager.SetExpiry(t.Context(), schedule)
		require.ErrorContains(t, err, "UNAVAILABLE")
		require.ErrorContains(t, err, "n1 has 2027-01-15T08:00:00Z")
		require.Zero(t, c.state.Expiry)

		c.reports[3] = c.reports[1]
		_, err = manager.SetExpiry(t.Context(), schedule)
		require.NoError(t, err)
		c.values = append(c.values, start+3, start+3)
		require.NoError(t, c.advanceClocks(t, manager, 5))
		require.Equal(t, []int64{2 * start}, c.values)
	}
}

// R127.
func TestClocksWithinAMinuteConfirmAField(t *testing.T) {
	const start, lifetime = 1_800_000_000, 70
	for _, skew := range []int64{7, 60} {
		manager, c := newClockCluster(start, start+skew)
		c.values = []int64{2 * start}
		_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 1})
		require.NoError(t, err)
		c.values = append(c.values, start+lifetime, start+lifetime)
		for range lifetime {
			require.Len(t, c.values, 3)
			require.NoError(t, c.advanceClocks(t, manager, 1))
		}
		require.Equal(t, []int64{2 * start}, c.values)
	}
}

// R108.
func TestUnconfirmedScheduleResumesAfterFastClocksAreCorrected(t *testing.T) {
	const start = 1_800_000_000
	manager, c := newClockCluster(start + 3600)
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 1})
	require.NoError(t, err)
	c.runExpiryAt(t, manager, start)
	c.values = []int64{start + 2, start + secondsPerDay, start + secondsPerDay}
	c.runExpiryAt(t, manager, start+1, start+2)
	require.Equal(t, []int64{start + secondsPerDay, start + secondsPerDay}, c.values)
	require.Empty(t, c.state.Expiry.SuspensionReason)
}

func TestWarningNamesClocksThatDisagree(t *testing.T) {
	const start = 1_800_000_000
	_, c := newClockCluster(start, start-3600, start)
	require.Empty(t, ListExpiryWarnings(c.state, c.reports))
	delete(c.reports, 3)
	require.Equal(t, []string{"expiry waits for the clocks of 2 of the 3 nodes to agree within 60 s: " +
		"n2 has 2027-01-15T07:00:00Z, n1 has 2027-01-15T08:00:00Z; synchronize them with NTP",
	}, ListExpiryWarnings(c.state, c.reports))
}
