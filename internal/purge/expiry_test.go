package purge

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cluster"
	"github.com/lagbound/lagbound/internal/peerpb"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/transport"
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

// clockCluster is led by this process, and its nodes report the given times.
type clockCluster struct {
	Cluster
	state   *cluster.State
	reports map[transport.NodeID]*peerpb.NodeReport
}

func (c *clockCluster) GetState() *cluster.State { return c.state }

func (c *clockCluster) Refresh(context.Context) (*cluster.State, error) { return c.state, nil }

func (c *clockCluster) CollectReports(context.Context) map[transport.NodeID]*peerpb.NodeReport {
	return c.reports
}

func (c *clockCluster) Update(_ context.Context, mutate func(*cluster.State) error) (*cluster.State, error) {
	return c.state, mutate(c.state)
}

func TestClockOfAMinorityExpiresNoRecordEarly(t *testing.T) {
	// The leader's clock is 400 days ahead of the other two.
	leaderTime := time.Now().Unix()
	trueTime := leaderTime - 400*secondsPerDay
	field := record.Field{Name: "expires_at", Type: record.Int64}
	metadata := &clockCluster{
		state: &cluster.State{Schema: &record.Schema{Fields: []record.Field{field}}, Metadata: cluster.Shard{Members: []transport.NodeID{1, 2, 3}}},
		reports: map[transport.NodeID]*peerpb.NodeReport{
			1: {UnixSeconds: leaderTime}, 2: {UnixSeconds: trueTime}, 3: {UnixSeconds: trueTime},
		},
	}
	manager := &Manager{cluster: metadata}
	expiry, err := manager.SetExpiry(t.Context(), cluster.Expiry{Field: field.Name, IntervalSeconds: 1})
	require.NoError(t, err)
	require.Equal(t, trueTime+1, expiry.NextRunAt)
	require.NoError(t, manager.startDueExpiry(t.Context()))
	require.Empty(t, metadata.state.Purges)

	delete(metadata.reports, 2)
	delete(metadata.reports, 3)
	require.ErrorContains(t, manager.startDueExpiry(t.Context()), "1 of the 3")

	metadata.reports[2] = &peerpb.NodeReport{UnixSeconds: trueTime + 5}
	require.NoError(t, manager.startDueExpiry(t.Context()))
	require.Len(t, metadata.state.Purges, 1)
	filter, err := record.DecodeFilter(metadata.state.Purges[0].Filter)
	require.NoError(t, err)
	require.Zero(t, filter[0].Upper.Value.Compare(record.NewInt64(trueTime+5)))
}

func TestExpiryFieldIsRefusedIfItsRecordsCannotBeCounted(t *testing.T) {
	schema := &record.Schema{Fields: []record.Field{{Name: "price", Type: record.Int64}}}
	manager := &Manager{cluster: &clockCluster{
		state:   &cluster.State{Schema: schema, Metadata: cluster.Shard{Members: []transport.NodeID{1}}},
		reports: map[transport.NodeID]*peerpb.NodeReport{1: {UnixSeconds: 1}},
	}}
	countError := errors.New("shard 1 is unavailable")
	failCount := func(context.Context, record.Filter) (uint64, error) { return 0, countError }
	require.ErrorIs(t, manager.CheckExpiryField(t.Context(), "price", failCount), countError)

	schema.Building = record.Filter{{Field: schema.Fields[0].ID}}.GetFieldSet()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorContains(t, manager.CheckExpiryField(ctx, "price", failCount), "still being built")
}
