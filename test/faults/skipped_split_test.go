package faults

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/testtier"
)

const firstSplitMessage = `"split a shard" shard=1 new_shard=2 `

func (n *testNode) countLogMessages(message string) int {
	content, err := os.ReadFile(n.LogPath)
	require.NoError(n.cluster.t, err)
	return strings.Count(string(content), message)
}

// waitForNewLogMessage calls action, and waits until the node logs message once more.
func (n *testNode) waitForNewLogMessage(message string, action func()) {
	previousCount := n.countLogMessages(message)
	action()
	n.cluster.WaitUntil(fmt.Sprintf("%s logs %q", n, message), func(context.Context) error {
		if n.countLogMessages(message) == previousCount {
			return fmt.Errorf("the log still has %d such messages", previousCount)
		}
		return nil
	})
}

// noRetention keeps no Raft log for an absent member, like a disk without room for it.
var noRetention = patch{
	"internal/replication/replica/retention.go", "unneededIndex := r.unneededIndex", "unneededIndex := r.lastIndex",
}

const childTransferFailpoint = "test/before-child-transfer"

// childTransferPatches add childTransferFailpoint to the sender of a snapshot of shard 2.
var childTransferPatches = []patch{
	{"internal/replication/host/snapshot_send.go", `"sync"`, `"sync"; "github.com/lagbound/lagbound/internal/base/failpoint"`},
	{"internal/replication/host/snapshot_send.go", "source, err := machine.OpenSnapshot()",
		`if g.id == 2 { failpoint.Reach("` + childTransferFailpoint + `") }; source, err := machine.OpenSnapshot()`},
}

// restartUntilTruncated begins a segment of the Raft log, which retains 16, with each start.
func (n *testNode) restartUntilTruncated() {
	time.Sleep(time.Second) // The node stores its commit index.
	for range 17 {
		n.kill()
		n.waitForNewLogMessage("opened the storage", n.start)
	}
	time.Sleep(3 * time.Second) // The node completes its startup check and truncates its log.
}

// reserveSplit adds a node, and returns it once one of nodes has reserved a split, which waits until that one heals.
func (c *testCluster) reserveSplit(nodes []*testNode) (joined *testNode) {
	for _, node := range nodes {
		node.inject(faultinject.Faults{PausedFailpoint: "cluster/split-reserved"})
	}
	joined = c.startNewNode()
	c.waitUntilFired(func() bool {
		return slices.ContainsFunc(nodes, func(node *testNode) bool { return faultinject.HasPaused(node.controlDirectory) })
	})
	return joined
}

// prepareSkippedSplit uses only process crashes to make leader the only node that has applied a split.
// Both followers are down. crashed has the split entry, and lagging needs a snapshot of the parent.
func prepareSkippedSplit(t *testing.T, replaceAfter time.Duration) (c *testCluster, leader, lagging, crashed *testNode) {
	binary := buildPatched(t, "no-retention", append([]patch{noRetention}, childTransferPatches...))
	c, nodes := startScenario(t, clusterConfig{seed: 5300, shardCount: 1, binary: binary, replaceAfter: replaceAfter})
	c.Write(nodes, generatePuts(100, 200)...)
	c.reserveSplit(nodes)
	leader = c.findLeader()
	followers := c.getNodes(leader)
	lagging, crashed = followers[0], followers[1]

	// lagging misses the split entry. crashed acknowledges it, and crashes before it applies it.
	lagging.kill()
	lagging.heal()
	leader.waitForNewLogMessage(firstSplitMessage, func() {
		hasFired := crashed.arm(faultinject.Trigger{Failpoint: "apply/before-commit"})
		leader.heal()
		c.waitUntilFired(hasFired)
	})
	crashed.heal()
	crashed.Kill()
	leader.restartUntilTruncated()
	return c, leader, lagging, crashed
}

// startSkippedSplit lets the lagging follower skip the split. crashed is still down.
func startSkippedSplit(t *testing.T) (c *testCluster, leader, crashed *testNode) {
	c, leader, lagging, crashed := prepareSkippedSplit(t, time.Minute)
	lagging.waitForNewLogMessage("installed a snapshot", lagging.start)
	require.Zero(t, lagging.countLogMessages(firstSplitMessage), "times that %s applied the split", lagging)
	return c, leader, crashed
}

func TestSplitChildRecoversFromOneReplicaWhileAFollowerIsDown(t *testing.T) {
	c, leader, crashed := startSkippedSplit(t)
	c.decommission(crashed.Name, func() *testNode { return leader })
	crashed.isDecommissioned.Store(true)
	c.Converge()
}

func TestSplitChildRecoversAfterBothFollowersSkipTheSplit(t *testing.T) {
	testtier.RequireLong(t)
	replacementTimeout := time.Minute + recoveryTimeout
	c, leader, crashed := startSkippedSplit(t)
	isCrashed := func(replica *lagboundv1.ReplicaStatus) bool { return replica.Node == crashed.Name }
	for start := time.Now(); slices.ContainsFunc(c.GetStatus(leader).Shards[0].Replicas, isCrashed); time.Sleep(time.Second) {
		require.Less(t, time.Since(start), replacementTimeout, "time until the parent replaces %s", crashed)
	}
	crashed.start()
	c.Converge()
}

// The child's records are then only in the parent replica of a node that has yet to apply the split.
func TestSplitChildRecoversAfterItsOnlyReplicaIsLost(t *testing.T) {
	testtier.RequireLong(t)
	c, leader, lagging, crashed := prepareSkippedSplit(t, time.Minute)
	hasFired := lagging.arm(faultinject.Trigger{Failpoint: "snapshot/after-ingest"})
	lagging.start()
	c.waitUntilFired(hasFired)
	leader.kill()
	lagging.restartAfterCrash(hasFired)
	crashed.start()
	c.decommission(leader.Name, func() *testNode { return crashed })
	leader.isDecommissioned.Store(true)
	c.Converge()
	require.Zero(t, lagging.countLogMessages(firstSplitMessage), "times that %s applied the split", lagging)
}

func TestSplitChildRecoversAfterCrashesDuringItsFirstTransfer(t *testing.T) {
	testtier.RequireLong(t)
	c, leader, lagging, crashed := prepareSkippedSplit(t, time.Minute)
	// The first crash follows the install of the parent, and the others interrupt that of the child.
	for _, name := range []string{
		"snapshot/after-ingest", "snapshot/before-sort", "snapshot/before-ingest", "snapshot/before-results",
	} {
		hasFired := lagging.arm(faultinject.Trigger{Failpoint: name})
		lagging.start()
		c.waitUntilFired(hasFired)
		lagging.Kill()
		leader.kill()
		leader.start()
	}
	lagging.heal()
	lagging.start()
	c.decommission(crashed.Name, func() *testNode { return leader })
	crashed.isDecommissioned.Store(true)
	c.Converge()
}

// startParentWithoutChild lets leader and lagging commit entries of the parent, while only leader has the child.
func startParentWithoutChild(t *testing.T, replaceAfter time.Duration) (c *testCluster, leader, lagging, crashed *testNode) {
	c, leader, lagging, crashed = prepareSkippedSplit(t, replaceAfter)
	leader.inject(faultinject.Faults{PausedFailpoint: childTransferFailpoint})
	lagging.waitForNewLogMessage(`"installed a snapshot" shard=1 `, lagging.start)
	c.waitUntilFired(func() bool { return faultinject.HasPaused(leader.controlDirectory) })
	return c, leader, lagging, crashed
}

// loseOnlyChildReplica requires that crashed creates the child from its unapplied split entry.
func (c *testCluster) loseOnlyChildReplica(leader, lagging, crashed *testNode) {
	leader.kill()
	require.Zero(c.t, lagging.countLogMessages(`"installed a snapshot" shard=2 `), "snapshots of the child at %s", lagging)
	crashed.waitForNewLogMessage(firstSplitMessage, crashed.start)
	c.decommission(leader.Name, func() *testNode { return lagging })
	leader.isDecommissioned.Store(true)
	c.Converge()
}

func TestUnappliedSplitSurvivesASnapshotOfTheParent(t *testing.T) {
	c, leader, lagging, crashed := startParentWithoutChild(t, time.Minute)
	time.Sleep(2 * time.Second) // lagging applies the first entry of the new term.
	leader.kill()
	lagging.restartUntilTruncated()
	c.loseOnlyChildReplica(leader, lagging, crashed)
	require.Positive(t, crashed.countLogMessages(`"installed a snapshot" shard=1 `), "snapshots of the parent at %s", crashed)
}

func TestUnappliedSplitSurvivesTheRepairOfTheParent(t *testing.T) {
	const replaceAfter = 10 * time.Second
	c, leader, lagging, crashed := startParentWithoutChild(t, replaceAfter)
	const newTargetMessage = `"a group has a new target" group=1 `
	require.Eventually(t, func() bool {
		return leader.countLogMessages(newTargetMessage)+lagging.countLogMessages(newTargetMessage) > 0
	}, replaceAfter+recoveryTimeout, time.Second, "the parent's target replaces %s", crashed)
	time.Sleep(10 * time.Second) // The parent would remove crashed by now.
	c.loseOnlyChildReplica(leader, lagging, crashed)
}
