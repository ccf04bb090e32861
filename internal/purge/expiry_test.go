package purge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cluster"
	"github.com/lagbound/lagbound/internal/record"
)

func TestEachDueTimeStartsAtMostOnePurge(t *testing.T) {
	const day = 24 * time.Hour
	expiry, err := NewExpiry("expires_at", 0, "03:30")
	require.NoError(t, err)
	due := time.Date(2027, 1, 8, 3, 30, 0, 0, time.UTC)
	expiry.ScheduleAfter(due.Add(-day))
	state := &cluster.State{Expiry: expiry, Schema: &record.Schema{Fields: []record.Field{{Name: "expires_at", Type: record.Int64}}}}
	requirePurgeCount := func(now time.Time, expectedCount int) {
		t.Helper()
		require.NoError(t, startExpiry(state, now))
		require.Len(t, state.Purges, expectedCount)
	}
	requirePurgeCount(due.Add(-time.Second), 0)
	requirePurgeCount(due, 1)
	requirePurgeCount(due.Add(day), 1) // The first purge is still running.
	state.Purges[0].State = cluster.PurgeDone
	requirePurgeCount(due, 1) // A new leader, whose clock may be behind.
	requirePurgeCount(due.Add(5*day), 2)
	require.Equal(t, due.Add(6*day).Unix(), state.Expiry.NextRunAt)
}
