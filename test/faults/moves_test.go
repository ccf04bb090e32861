package faults

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

// move is the replacement of one follower of the only shard by the only node without a replica.
type move struct {
	*testCluster
	// sender is the leader, which streams the snapshot.
	sender, source, destination *testNode
}

func prepareMove(t *testing.T, seed uint64) move {
	c, nodes := startScenario(t, clusterConfig{seed: seed, nodeCount: 4, shardCount: 1, lagBound: 2 * time.Second})
	c.StartWorkload()
	m, shard := move{testCluster: c}, c.GetStatus(nodes[0]).Shards[0]
	for _, node := range nodes {
		switch {
		case node.Name == shard.Leader:
			m.sender = node
		case slices.ContainsFunc(shard.Replicas, func(replica *lagboundv1.ReplicaStatus) bool { return replica.Node == node.Name }):
			m.source = node
		default:
			m.destination = node
		}
	}
	require.NotContains(t, []*testNode{m.sender, m.source, m.destination}, (*testNode)(nil), "the nodes of %v", shard)
	return m
}

// begin decommissions the source through coordinator, and returns once hasReachedStep is true.
func (m move) begin(coordinator *testNode, hasReachedStep func() bool) {
	m.logEvent("decommission %s", m.source)
	m.waitUntilFired(func() bool {
		// The call blocks until the move has ended, and the move outlasts its timeout.
		driver.RunWithTimeout(200*time.Millisecond, func(ctx context.Context) {
			_, _ = coordinator.client.Service.Decommission(ctx, &lagboundv1.DecommissionRequest{Name: m.source.Name})
		})
		return hasReachedStep()
	})
}

// pauseDestination holds the destination between the receipt of the snapshot and its installation.
func (m move) pauseDestination() (hasPaused func() bool) {
	return m.pauseDestinationAt("snapshot/before-ingest")
}

func (m move) pauseDestinationAt(failpoint string) (hasPaused func() bool) {
	m.destination.inject(faultinject.Faults{PausedFailpoint: failpoint})
	return func() bool { return faultinject.HasPaused(m.destination.controlDirectory) }
}

func (m move) complete() {
	m.decommission(m.source.Name, func() *testNode { return m.sender })
	m.source.isDecommissioned.Store(true)
	m.source.kill()
	m.Converge()
}

// crashDuring kills victim once hasReachedStep is true, and requires progress
// without it. The move must finish after its restart.
func (m move) crashDuring(victim *testNode, hasReachedStep func() bool) {
	m.begin(m.getNodes(victim, m.destination)[0], hasReachedStep)
	victim.kill()
	forEach(m.getNodes(), (*testNode).heal)
	m.holdFault(victim, m.source)
	victim.start()
	m.complete()
}

// TestMoveSurvivesCrashOfDestination requires that each failpoint is reached.
func TestMoveSurvivesCrashOfDestination(t *testing.T) {
	t.Parallel()
	const reconcileFailpoint, renameFailpoint = "builder/after-reconcile", "shipping/before-rename"
	for i, failpoint := range []string{
		"snapshot/after-ingest", "host/after-stage", "host/before-install", "snapshot/before-ingest", "snapshot/before-sort",
		"snapshot/before-results", "host/after-install", reconcileFailpoint, renameFailpoint,
	} {
		t.Run(failpoint, func(t *testing.T) {
			if i > 0 {
				testtier.RequireLong(t)
			}
			m := prepareMove(t, uint64(5000+i))
			if failpoint == reconcileFailpoint {
				// The destination builds its own index only if it cannot install a peer's.
				m.begin(m.sender, m.pauseDestinationAt(renameFailpoint))
				require.NoError(t, os.RemoveAll(m.destination.getPath("checkpoint-import")))
			}
			m.crashDuring(m.destination, m.destination.arm(faultinject.Trigger{Failpoint: failpoint}))
		})
	}
}

func TestMoveSurvivesCrashOfSenderOrSource(t *testing.T) {
	t.Parallel()
	for i, role := range []string{"sender", "source"} {
		t.Run(role, func(t *testing.T) {
			m := prepareMove(t, uint64(5100+i))
			m.crashDuring([]*testNode{m.sender, m.source}[i], m.pauseDestination())
		})
	}
}

// TestStalledMoveAndOpenBackupDoNotStopSlotReuse deletes records while two long readers are unfinished.
func TestStalledMoveAndOpenBackupDoNotStopSlotReuse(t *testing.T) {
	m := prepareMove(t, 5150)
	m.StopWorkload()
	records := generatePuts(100, 2000)
	m.Write(m.getNodes(), records...)
	m.waitUntilIndexed()
	m.begin(m.sender, m.pauseDestination())
	m.WaitUntil("a backup's snapshot is open", func(ctx context.Context) error {
		_, err := m.sender.client.Service.ReadBackup(ctx, &lagboundv1.ReadBackupRequest{})
		return err
	})
	m.Write([]*testNode{m.sender}, generateDeletes(listWriteIDs(records)...)...)
	// A strong query at each replica, so that the tombstones exist before the wait.
	for _, node := range m.getNodes(m.destination) {
		m.Query(node, newSearch(1, 10, true))
	}
	m.waitUntilTombstonesAreReclaimed(m.sender)
	m.destination.heal()
	m.complete()
}

// TestSplitSurvivesCrash requires that each failpoint is reached in the split that follows a join.
func TestSplitSurvivesCrash(t *testing.T) {
	t.Parallel()
	for i, failpoint := range []string{"split/before-flush", "split/after-flush", "digest/after-scan"} {
		t.Run(failpoint, func(t *testing.T) {
			if i > 0 {
				testtier.RequireLong(t)
			}
			c, nodes := startScenario(t, clusterConfig{seed: uint64(5200 + i), shardCount: 1, lagBound: 2 * time.Second})
			if failpoint == "digest/after-scan" {
				// Verify completes the first digests, so the next scan is that of a split's half.
				_, err := c.Verify()
				require.NoError(t, err)
			}
			c.StartWorkload()
			victim := c.findLeader()
			hasFired := victim.arm(faultinject.Trigger{Failpoint: failpoint})
			c.startNewNode()
			c.waitUntilFired(hasFired)
			c.holdFault(victim)
			victim.restartAfterCrash(hasFired)
			c.Converge()
			require.Greater(t, len(c.GetStatus(nodes[0]).Shards), 1, "count of shards")
		})
	}
}
