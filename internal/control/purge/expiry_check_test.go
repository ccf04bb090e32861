package purge

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestScheduledFieldIsCheckedBeforeEachPurge(t *testing.T) {
	const start, interval = 1_800_000_000, 100
	// Each step loads values before a due time, and loadedLate between its check and its purge.
	type step struct {
		loaded, loadedLate, expected []int64
		isSuspended                  bool
	}
	for name, steps := range map[string][]step{
		"prices": {{}, {loaded: []int64{100, 200}, expected: []int64{100, 200}, isSuspended: true}},
		"prices loaded during a purge": {
			{loadedLate: []int64{100}, expected: []int64{100}},
			{expected: []int64{100}, isSuspended: true},
		},
		"prices after one that is a future time": {
			{loaded: []int64{2 * start}, expected: []int64{2 * start}},
			{loadedLate: []int64{100, 200}, expected: []int64{2 * start, 100, 200}},
			{expected: []int64{2 * start, 100, 200}, isSuspended: true},
		},
		"creation times": {{}, {loaded: []int64{start + 150}, expected: []int64{start + 150}, isSuspended: true}},
		"lifetimes below the interval": {
			{loaded: []int64{0, start + 150}, expected: []int64{0, start + 150}},
			{loaded: []int64{start + 160}, expected: []int64{0}},
			{loaded: []int64{start + 250}, expected: []int64{0}},
		},
		"a backlog that becomes a minority": {
			{loaded: []int64{1}, expected: []int64{1}, isSuspended: true},
			{loaded: []int64{2 * start}, expected: []int64{2 * start}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			manager, c := newClockCluster(start)
			_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
			require.NoError(t, err)
			for i, step := range steps {
				c.values = slices.Concat(c.values, step.loaded)
				c.reports[1].UnixSeconds += interval
				require.NoError(t, manager.startDueExpiry(t.Context()))
				c.values = slices.Concat(c.values, step.loadedLate)
				c.finishPurge(t)
				require.Equal(t, step.expected, c.values, "step %d", i)
				require.Equal(t, step.isSuspended, c.state.Expiry.SuspensionReason != "", "step %d", i)
			}
		})
	}
}

func TestSlowClocksDoNotBypassTheCheck(t *testing.T) {
	const start, interval = 1_800_000_000, 100
	const slowTime = start - secondsPerDay
	for name, clockReadings := range map[string][]int64{
		"suspended":                       {start + interval, slowTime},
		"suspended, with slow due times":  {start + interval, slowTime, slowTime + interval, start - 1},
		"before the check that must fail": {slowTime, slowTime + interval},
	} {
		t.Run(name, func(t *testing.T) {
			manager, c := newClockCluster(start)
			c.values = []int64{2 * start}
			_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
			require.NoError(t, err)
			expected := []int64{2 * start, start - 2, start - 1}
			c.values = slices.Clone(expected)
			for _, unixSeconds := range append(clockReadings, start+5*interval) {
				c.reports[1].UnixSeconds = unixSeconds
				require.NoError(t, manager.startDueExpiry(t.Context()))
				c.finishPurge(t)
			}
			require.Equal(t, expected, c.values)
			require.NotEmpty(t, c.state.Expiry.SuspensionReason)
		})
	}
}

// runExpiryAt sets every reported clock to each of unixTimes, and finishes the purge that is then due.
func (c *clockCluster) runExpiryAt(t *testing.T, manager *Manager, unixTimes ...int64) {
	t.Helper()
	for _, unixTime := range unixTimes {
		for _, report := range c.reports {
			report.UnixSeconds = unixTime
		}
		require.NoError(t, manager.startDueExpiry(t.Context()))
		c.finishPurge(t)
	}
}

func TestOneSlowClockConfirmsNoField(t *testing.T) {
	const start, slowTime, interval = 1_800_000_000, 1_800_000_000 - maxClockSpreadSeconds, 100
	schedule := metadata.Expiry{Field: "price", IntervalSeconds: interval}
	t.Run("new field", func(t *testing.T) {
		manager, c := newClockCluster(start, slowTime, start)
		delete(c.reports, 3)
		c.values = []int64{start - 30}
		_, err := manager.SetExpiry(t.Context(), schedule)
		require.ErrorContains(t, err, "would delete 1 of the 1 records")

		c.values = []int64{start + 60}
		_, err = manager.SetExpiry(t.Context(), schedule)
		require.NoError(t, err)
		c.runExpiryAt(t, manager, start, start+interval)
		require.Empty(t, c.values)
	})
	t.Run("due time", func(t *testing.T) {
		manager, c := newClockCluster(start, slowTime, start)
		delete(c.reports, 3)
		_, err := manager.SetExpiry(t.Context(), schedule)
		require.NoError(t, err)
		c.values = []int64{start - 30}
		c.reports[2].UnixSeconds += interval
		require.NoError(t, manager.startDueExpiry(t.Context()))
		c.finishPurge(t)
		c.runExpiryAt(t, manager, start+interval)
		require.Len(t, c.values, 1)
	})
}

func TestOneFastClockDoesNotSuspendAConfirmedField(t *testing.T) {
	const start, interval = 1_800_000_000, 100
	manager, c := newClockCluster(start, start, start)
	delete(c.reports, 3)
	c.values = []int64{2 * start}
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
	require.NoError(t, err)
	c.values = []int64{start + 50, start + 150, start + 250}
	c.reports[2].UnixSeconds += maxClockSpreadSeconds
	for range 2 {
		require.NoError(t, c.advanceClocks(t, manager, interval))
	}
	require.Equal(t, []int64{start + 250}, c.values)
}

func TestOneFastClockDoesNotPostdateTheCheck(t *testing.T) {
	const start, interval = 1_800_000_050, 100
	manager, c := newClockCluster(start, start+maxClockSpreadSeconds, start)
	delete(c.reports, 3)
	c.values = []int64{2 * start}
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
	require.NoError(t, err)

	c.reports[3] = c.reports[1]
	c.values = append(c.values, start-2, start-1)
	c.runExpiryAt(t, manager, start+interval)
	require.Len(t, c.values, 3)
	require.NotEmpty(t, c.state.Expiry.SuspensionReason)

	c.values = append(c.values, start+3600, start+3600)
	c.runExpiryAt(t, manager, start+2*interval)
	require.Empty(t, c.state.Expiry.SuspensionReason)
	require.Equal(t, []int64{2 * start, start + 3600, start + 3600}, c.values)
}

func TestSettingAScheduleAgainConfirmsItsField(t *testing.T) {
	const start, interval = 1_800_000_000, 100
	schedule := metadata.Expiry{Field: "price", IntervalSeconds: interval}
	manager, c := newClockCluster(start)
	stored, err := manager.SetExpiry(t.Context(), schedule)
	require.NoError(t, err)
	require.Zero(t, stored.CheckedAt)

	c.values = []int64{start + 60}
	_, err = manager.SetExpiry(t.Context(), schedule)
	require.NoError(t, err)
	c.runExpiryAt(t, manager, start+interval)
	require.Empty(t, c.values)
}

func TestOneSlowClockDoesNotBackdateAConfirmedField(t *testing.T) {
	const start = 1_800_000_000
	manager, c := newClockCluster(start, start, start)
	c.values = []int64{2 * start}
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 200})
	require.NoError(t, err)
	delete(c.reports, 3)
	c.reports[2].UnixSeconds -= maxClockSpreadSeconds
	_, err = manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 100})
	require.NoError(t, err)

	c.values = append(c.values, start-50, start-50)
	c.reports[2].UnixSeconds += 100
	require.NoError(t, manager.startDueExpiry(t.Context()))
	c.finishPurge(t)
	require.Len(t, c.values, 3)
	require.NotEmpty(t, c.state.Expiry.SuspensionReason)
}

func TestClocksThatStepBackConfirmNoField(t *testing.T) {
	const start, slowTime, interval = 1_800_000_000, 1_800_000_000 - 3600, 100
	for name, firstTime := range map[string]int64{"suspended": start + interval, "before the first due time": start} {
		t.Run(name, func(t *testing.T) {
			manager, c := newClockCluster(start)
			_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
			require.NoError(t, err)
			c.values = []int64{start - 60}
			c.runExpiryAt(t, manager, firstTime, slowTime, slowTime+interval, start+2*interval)
			require.Len(t, c.values, 1)

			c.values = append(c.values, 2*start)
			c.runExpiryAt(t, manager, start+3*interval)
			require.Equal(t, []int64{2 * start}, c.values)
		})
	}
}

func TestUnconfirmedScheduleFromFastClocksResumesWhenSetAgain(t *testing.T) {
	const start, interval = 1_800_000_000, 100
	manager, c := newClockCluster(start + secondsPerDay)
	schedule := metadata.Expiry{Field: "price", IntervalSeconds: interval}
	_, err := manager.SetExpiry(t.Context(), schedule)
	require.NoError(t, err)
	c.runExpiryAt(t, manager, start)
	require.Greater(t, c.state.Expiry.NextRunAt, int64(start+secondsPerDay))

	_, err = manager.SetExpiry(t.Context(), schedule)
	require.NoError(t, err)
	c.values = []int64{start + 150}
	c.runExpiryAt(t, manager, start+interval, start+2*interval)
	require.Empty(t, c.values)
}

func TestScheduleWithoutACheckContinuesAfterClocksStepBack(t *testing.T) {
	const start, interval = 1_800_000_000, 100
	for _, schedule := range []metadata.Expiry{
		{Field: "expires_at", IntervalSeconds: interval},
		{Field: "price", IntervalSeconds: interval, AllowExpiredMajority: true},
	} {
		manager, c := newClockCluster(start + secondsPerDay)
		_, err := manager.SetExpiry(t.Context(), schedule)
		require.NoError(t, err)
		c.values = []int64{start + 50}
		c.runExpiryAt(t, manager, start, start+interval)
		require.Empty(t, c.values, schedule.Field)
	}
}

func TestTimesWrittenDuringTheCheckConfirmNoField(t *testing.T) {
	const start, interval, countSeconds = 1_800_000_000, 100, 2
	for _, lifetime := range []int64{0, 60} {
		synctest.Test(t, func(t *testing.T) {
			manager, c := newClockCluster(start)
			manager.countByFilter = func(ctx context.Context, filter record.Filter) (uint64, error) {
				time.Sleep(countSeconds * time.Second)
				c.reports[1].UnixSeconds += countSeconds
				c.values = append(c.values, c.reports[1].UnixSeconds+lifetime)
				return c.countByFilter(ctx, filter)
			}
			schedule := metadata.Expiry{Field: "price", IntervalSeconds: interval}
			_, err := manager.SetExpiry(t.Context(), schedule)
			require.Equal(t, lifetime > 0, err == nil, "lifetime %d: %v", lifetime, err)

			c.state.Expiry, c.values = schedule, nil
			require.NoError(t, manager.startDueExpiry(t.Context()))
			require.Equal(t, lifetime > 0, c.state.Expiry.CheckedAt != 0, "lifetime %d", lifetime)
		})
	}
}

func TestSettingAScheduleAgainAtASlowTimeConfirmsNoField(t *testing.T) {
	const start, interval = 1_800_000_050, 100
	const slowTime = start - 3600
	for name, test := range map[string]struct{ initialValues, clockReadings []int64 }{
		"suspended by the step":      {nil, []int64{slowTime}},
		"suspended by a check":       {nil, []int64{start + interval, slowTime}},
		"confirmed, then suspended":  {[]int64{2 * start}, []int64{start + interval, slowTime}},
		"step that suspends nothing": {nil, []int64{start - interval}},
	} {
		t.Run(name, func(t *testing.T) {
			manager, c := newClockCluster(start)
			c.values = test.initialValues
			_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: interval})
			require.NoError(t, err)
			c.values = append(c.values, start-2, start-1)
			c.runExpiryAt(t, manager, test.clockReadings...)
			for _, newInterval := range []int64{interval, 1} {
				_, err = manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: newInterval})
				require.ErrorContains(t, err, "clear the schedule first")
			}
			c.runExpiryAt(t, manager, start+2*interval)
			require.Len(t, c.values, len(test.initialValues)+2)
		})
	}
}

func TestSuspendedScheduleStartsNoPurgeUntilItIsSetAgain(t *testing.T) {
	const start = 1_800_000_000
	manager, c := newClockCluster(start)
	c.values = []int64{start - 1, 2 * start}
	schedule := metadata.Expiry{Field: "expires_at", IntervalSeconds: 1, Suspended: true}
	_, err := manager.SetExpiry(t.Context(), schedule)
	require.NoError(t, err)
	c.runExpiryAt(t, manager, start+1, start+2)
	require.Len(t, c.values, 2)

	schedule.Suspended = false
	_, err = manager.SetExpiry(t.Context(), schedule)
	require.NoError(t, err)
	c.runExpiryAt(t, manager, start+3)
	require.Len(t, c.values, 1)
	require.Empty(t, ListExpiryWarnings(c.state, c.reports))
}
