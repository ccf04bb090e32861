package purge

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// R643.
func TestStoppedNodesWithoutAReplicaDoNotStopExpiry(t *testing.T) {
	const start = 1_800_000_000
	manager, c := newClockCluster(start, start, start)
	for id := range transport.NodeID(4) {
		c.state.Nodes = append(c.state.Nodes, metadata.Node{ID: 4 + id})
	}
	c.values = []int64{start + 1, 2 * start}
	_, err := manager.SetExpiry(t.Context(), metadata.Expiry{Field: "expires_at", IntervalSeconds: 1})
	require.NoError(t, err)
	require.NoError(t, c.advanceClocks(t, manager, 1))
	require.Equal(t, []int64{2 * start}, c.values)
	require.Empty(t, ListWarnings(c.state, c.reports))
}

// R643.
func TestEveryObstacleOfADueExpiryHasAWarning(t *testing.T) {
	addJobs := func(c *clockCluster, count int) {
		for range count {
			AddUnfilteredJob(c.state)
		}
	}
	for cause, addObstacle := range map[string]func(*Manager, *clockCluster){
		"1 of the 3 nodes reported": func(_ *Manager, c *clockCluster) { delete(c.reports, 2); delete(c.reports, 3) },
		"the limit is 16":           func(_ *Manager, c *clockCluster) { addJobs(c, maxActiveJobs) },
		"purge 1, is still running": func(_ *Manager, c *clockCluster) { addJobs(c, 1); c.state.Expiry.LastPurgeID = 1 },
		"is still being built":      func(_ *Manager, c *clockCluster) { c.state.Schema.Building = record.NewFieldSet(1) },
		"shard 1 is unavailable": func(manager *Manager, _ *clockCluster) {
			manager.countByFilter = func(context.Context, record.Filter) (uint64, error) {
				return 0, errors.New("shard 1 is unavailable")
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			now := time.Now().Unix()
			manager, c := newClockCluster(now, now, now)
			c.state.Expiry = metadata.Expiry{Field: "price", IntervalSeconds: 1, NextRunAt: now - maxExpiryDelaySeconds}
			addObstacle(manager, c)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			manager.superviseExpiry(ctx)
			c.state.Expiry.NextRunAt = now - maxExpiryDelaySeconds // A real cluster discards the changes of a failed update.
			manager.CompleteReport(c.reports[1])
			warnings := ListWarnings(c.state, c.reports)
			require.Len(t, warnings, 1, cause)
			require.Contains(t, warnings[0], "expiry")
			require.Contains(t, warnings[0], cause)
		})
	}
}
