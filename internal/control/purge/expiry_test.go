package purge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/bits"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestEachDueTimeStartsAtMostOnePurge(t *testing.T) {
	const day = 24 * time.Hour
	expiry, err := NewExpiry("expires_at", 0, "03:30")
	require.NoError(t, err)
	due := time.Date(2027, 1, 8, 3, 30, 0, 0, time.UTC)
	expiry.ScheduleAfter(due.Add(-day))
	state := &metadata.State{
		Expiry: expiry, Schema: &record.Schema{Fields: []record.Field{{Name: "expires_at", Type: record.Int64}}},
	}
	requirePurgeCount := func(now time.Time, expectedCount int) {
		t.Helper()
		require.NoError(t, startExpiry(state, expiryCheck{}, clusterTime{lower: now.Unix(), upper: now.Unix()}))
		require.Len(t, state.Purges, expectedCount)
	}
	requirePurgeCount(due.Add(-time.Second), 0)
	requirePurgeCount(due, 1)
	requirePurgeCount(due.Add(day), 1) // The first purge is still running.
	state.Purges[0].State = metadata.PurgeDone
	requirePurgeCount(due, 1) // A new leader, whose clock may be behind.
	requirePurgeCount(due.Add(5*day), 2)
	require.Equal(t, due.Add(6*day).Unix(), state.Expiry.NextRunAt)
}

// clockCluster is led by this process, and its nodes report the given times.
type clockCluster struct {
	Cluster
	state   *metadata.State
	reports map[transport.NodeID]*peerpb.NodeReport
	// values has one element for each record, which is the value of all its fields.
	values []int64
}

// newClockCluster has one node for each of unixTimes. Each holds a replica, and the first five are the metadata voters.
func newClockCluster(unixTimes ...int64) (*Manager, *clockCluster) {
	fields := []record.Field{{ID: 0, Name: "expires_at", Type: record.Int64}, {ID: 1, Name: "price", Type: record.Int64}}
	c := &clockCluster{
		state:   &metadata.State{Schema: &record.Schema{Fields: fields}},
		reports: map[transport.NodeID]*peerpb.NodeReport{},
	}
	for i, unixTime := range unixTimes {
		id := transport.NodeID(i + 1)
		c.state.Nodes = append(c.state.Nodes, metadata.Node{ID: id, Name: fmt.Sprint("n", i+1)})
		c.reports[id] = &peerpb.NodeReport{UnixSeconds: unixTime}
		c.state.Shards = append(c.state.Shards, metadata.Shard{ID: uint64(id), Members: []transport.NodeID{id}})
		if i < 5 {
			c.state.Metadata.Members = append(c.state.Metadata.Members, id)
		}
	}
	manager := &Manager{cluster: c, countByFilter: c.countByFilter, logger: slog.New(slog.DiscardHandler)}
	manager.countWithStoreFallback = func(ctx context.Context, filter record.Filter) (uint64, error) {
		return manager.countByFilter(ctx, filter) // A test may replace countByFilter.
	}
	return manager, c
}

func (c *clockCluster) countByFilter(_ context.Context, filter record.Filter) (count uint64, _ error) {
	for _, value := range c.values {
		if filter[0].Matches(record.NewInt64(value)) {
			count++
		}
	}
	return count, nil
}

// finishPurge applies the running purge, if there is one, to c.values.
func (c *clockCluster) finishPurge(t *testing.T) {
	if job := FindActiveJob(c.state); job != nil {
		filter, err := record.DecodeFilter(job.Filter)
		require.NoError(t, err)
		c.values = slices.DeleteFunc(c.values, func(value int64) bool { return filter[0].Matches(record.NewInt64(value)) })
		job.State = metadata.PurgeDone
	}
}

func (c *clockCluster) GetState() *metadata.State { return c.state }

func (c *clockCluster) Refresh(context.Context) (*metadata.State, error) { return c.state, nil }

func (c *clockCluster) CollectReports(context.Context) map[transport.NodeID]*peerpb.NodeReport {
	return c.reports
}

func (c *clockCluster) Update(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	return c.state, mutate(c.state)
}

func TestClockOfAMinorityExpiresNoRecordEarly(t *testing.T) {
	// The leader's clock is 400 days ahead of the other two.
	leaderTime := time.Now().Unix()
	trueTime := leaderTime - 400*secondsPerDay
	manager, fake := newClockCluster(leaderTime, trueTime, trueTime)
	expiry, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "expires_at", IntervalSeconds: 1})
	require.NoError(t, err)
	require.Equal(t, trueTime+1, expiry.NextRunAt)
	require.NoError(t, manager.startDueExpiry(t.Context()))
	require.Empty(t, fake.state.Purges)

	delete(fake.reports, 2)
	delete(fake.reports, 3)
	require.ErrorContains(t, manager.startDueExpiry(t.Context()), "1 of the 3")

	fake.reports[2] = &peerpb.NodeReport{UnixSeconds: trueTime + 5}
	require.ErrorContains(t, manager.startDueExpiry(t.Context()), "to agree within 60 s")

	fake.reports[3] = fake.reports[2]
	require.NoError(t, manager.startDueExpiry(t.Context()))
	require.Len(t, fake.state.Purges, 1)
	filter, err := record.DecodeFilter(fake.state.Purges[0].Filter)
	require.NoError(t, err)
	require.Zero(t, filter[0].Upper.Value.Compare(record.NewInt64(trueTime+5)))
}

func TestWrongClocksOfMostMetadataVotersExpireNoRecordEarly(t *testing.T) {
	const trueTime = 1_800_000_000
	manager, c := newClockCluster(slices.Repeat([]int64{trueTime - 1}, 60)...)
	c.values = []int64{trueTime, trueTime + 1}
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "expires_at", IntervalSeconds: 1})
	require.NoError(t, err)
	for id, report := range c.reports {
		report.UnixSeconds = trueTime
		if id <= 3 {
			report.UnixSeconds += 400 * secondsPerDay
		}
	}
	require.NoError(t, manager.startDueExpiry(t.Context()))
	c.finishPurge(t)
	require.Equal(t, []int64{trueTime + 1}, c.values)
}

func TestExpiryFieldIsRefusedIfItsRecordsCannotBeCounted(t *testing.T) {
	manager, c := newClockCluster(1)
	expiry := metadata.Expiry{Field: "price", IntervalSeconds: 1}
	countError := errors.New("shard 1 is unavailable")
	manager.countByFilter = func(context.Context, record.Filter) (uint64, error) { return 0, countError }
	_, err := manager.SetExpiry(t.Context(), expiry)
	require.ErrorIs(t, err, countError)

	c.state.Expiry = expiry
	require.ErrorIs(t, manager.startDueExpiry(t.Context()), countError)
	require.Empty(t, c.state.Purges)

	c.state.Expiry, c.state.Schema.Building = metadata.Expiry{}, record.Filter{{Field: 1}}.GetFieldSet()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = manager.SetExpiry(ctx, expiry)
	require.ErrorContains(t, err, "still being built")
}

func TestNoMinorityOfClocksAndOutagesAdvancesTheTime(t *testing.T) {
	const trueTime = 1_800_000_000
	for nodeCount := 1; nodeCount <= 8; nodeCount++ {
		// Half of an even count is no majority.
		times := slices.Repeat([]int64{trueTime}, nodeCount)
		copy(times, slices.Repeat([]int64{math.MaxInt32}, nodeCount/2))
		for downMask := range 1 << nodeCount {
			manager, c := newClockCluster(times...)
			maps.DeleteFunc(c.reports, func(id transport.NodeID, _ *peerpb.NodeReport) bool { return downMask>>(id-1)&1 != 0 })
			now, err := manager.readClusterTime(t.Context())
			correctCount := nodeCount - nodeCount/2 - bits.OnesCount(uint(downMask>>(nodeCount/2)))
			require.Equal(t, correctCount > nodeCount/2, err == nil, "%d nodes, down mask %b", nodeCount, downMask)
			require.True(t, err != nil || now == clusterTime{trueTime, trueTime}, "%d nodes, down mask %b", nodeCount, downMask)
		}
	}
}

func (c *clockCluster) IsLeader() bool { return true }

func TestExpiryContinuesAfterFastClocksAreCorrected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trueTime := time.Now().Unix()
		fastTime := trueTime + 400*secondsPerDay
		manager, c := newClockCluster(fastTime, fastTime, fastTime)
		c.values = []int64{fastTime + 1}
		expiry, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 60})
		require.NoError(t, err)
		superviseExpiry := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
			defer cancel()
			manager.superviseExpiry(ctx)
		}

		// Neither one clock that is behind, with another node down, nor a small step repeats a due time.
		c.reports[1].UnixSeconds = trueTime
		delete(c.reports, 3)
		superviseExpiry()
		c.reports[2].UnixSeconds = fastTime - 30
		superviseExpiry()
		require.Equal(t, expiry, c.state.Expiry)

		c.reports[2].UnixSeconds = trueTime
		superviseExpiry()
		require.Equal(t, trueTime+60, c.state.Expiry.NextRunAt)

		c.values = []int64{trueTime + 30, trueTime + 90}
		c.reports[1].UnixSeconds, c.reports[2].UnixSeconds = trueTime+60, trueTime+60
		superviseExpiry()
		c.finishPurge(t)
		require.Equal(t, []int64{trueTime + 90}, c.values)
	})
}

func TestExpiryStartsWhileTheIndexesLagWithinALongBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager, c := newClockCluster(100)
		c.state.LagBound, c.values = time.Hour, []int64{99, 200, 300}
		manager.countByFilter = func(ctx context.Context, filter record.Filter) (uint64, error) {
			if !concurrent.Sleep(ctx, c.state.LagBound) {
				return 0, ctx.Err()
			}
			return c.countByFilter(ctx, filter)
		}
		_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "price", IntervalSeconds: 1})
		require.NoError(t, err)
		c.reports[1].UnixSeconds++
		require.NoError(t, manager.startDueExpiry(t.Context()))
		c.finishPurge(t)
		require.Equal(t, []int64{200, 300}, c.values)
	})
}

// isolatedCluster reaches no metadata leader.
type isolatedCluster struct{ *clockCluster }

func (isolatedCluster) Refresh(ctx context.Context) (*metadata.State, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRequestsToAnIsolatedNodeLeaveTimeForAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager, c := newClockCluster(1)
		manager.cluster = isolatedCluster{c}
		ctx, cancel := context.WithTimeout(t.Context(), requestTimeout)
		defer cancel()
		_, err := manager.CancelJob(ctx, JobID{"purge", 1})
		require.ErrorContains(t, err, "UNAVAILABLE")
		_, err = manager.SetExpiry(ctx, metadata.Expiry{Field: "price", IntervalSeconds: 1})
		require.ErrorContains(t, err, "UNAVAILABLE")
		require.NoError(t, ctx.Err())
	})
}

// slowCluster takes longer than cluster.RefreshTimeout for each Refresh.
type slowCluster struct{ Cluster }

func (slowCluster) Refresh(ctx context.Context) (*metadata.State, error) {
	time.Sleep(cluster.RefreshTimeout + time.Second)
	return &metadata.State{Purges: []metadata.Purge{{ID: 1, State: metadata.PurgeCanceling}}}, ctx.Err()
}

func TestGetJobWaitsForSlowDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		manager, c := newClockCluster(1)
		manager.cluster = slowCluster{c}
		job, err := manager.GetJob(t.Context(), JobID{"purge", 1})
		require.NoError(t, err)
		require.Equal(t, metadata.PurgeCanceling, job.State)
	})
}
