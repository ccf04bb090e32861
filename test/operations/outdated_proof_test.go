package operations

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
)

// requireNoResumeAdvice requires that neither the status at waiting nor its readiness names the command.
func (c *testCluster) requireNoResumeAdvice(waiting *localcluster.Node, expected string) {
	c.t.Helper()
	for _, path := range []string{"/v1/status", "/readyz"} {
		waitUntil(c.t, func(t *assert.CollectT) {
			_, body := c.sendRequest(http.MethodGet, waiting.GetURL(path), "", "")
			require.Contains(t, body, expected)
			require.NotContains(t, body, "lagbound resume")
		})
	}
}

// L442
func TestProofOfARollbackOutlastsRebootsAndResume(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	witness, restored, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
	lagging.Kill()
	snapshot := copyDataDirectory(t, restored)
	c.putRecords("lost", 10)
	c.Kill()
	rollBackInPlace(t, restored.DataDirectory, snapshot)
	startAndWaitForLog(t, lagging, restored)
	for range 2 {
		c.requireNoResumeAdvice(restored, "was rolled back")
		requireFailure(t, "node n2 waits for n1", "resume", "--without", witness.Name, "--endpoints", lagging.GRPCAddress)
		restored.Kill()
		restored.Arguments = []string{"--trust-disk"}
		rebootNodes(t, restored)
	}
	c.requireUnavailable(restored)

	c.recoverWithout(lagging, witness)
	waitUntilNodesAreReady(t, lagging, restored)
	c.replaceDisks(witness)
	c.requireHealthy(10)
	require.NoFileExists(t, filepath.Join(restored.DataDirectory, "current", "outdated"))
}

func TestConfirmationEndsTheProofOfARollback(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	copied := c.copyCluster()
	startNodes(t, c.nodes...)
	waitUntilNodesAreReady(t, c.nodes...)
	c.putRecords("undone", 10)
	c.Kill()
	for i, process := range c.nodes {
		replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
	}
	startNodes(t, c.nodes...)
	waitUntilNodesAreReady(t, c.nodes...)
	c.Kill()
	rebootNodes(t, c.nodes[1:]...)
	c.waitUntilNotReady(c.nodes[1], "lagbound resume --without n1")
	requireSuccess(t, "resume", "--without", "n1", "--endpoints", c.nodes[1].GRPCAddress)
	require.Len(t, c.readVersions("a", 10), 10)
}

// startClusterWithReplacedMember returns a cluster whose n1 is down, and the running nodes. The last has taken n1's replicas.
func startClusterWithReplacedMember(t *testing.T) (*testCluster, []*localcluster.Node) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, Arguments: []string{"--replace-after", "5s"}})
	c.putRecords("a", 10)
	return c, c.replaceFirstNodeWithSpare()
}

// replaceFirstNodeWithSpare kills n1, and returns the running nodes. c must have 10 records.
func (c *testCluster) replaceFirstNodeWithSpare() []*localcluster.Node {
	t := c.t
	c.requireHealthy(10)
	spare, err := c.AddNode()
	require.NoError(t, err)
	spare.Binary, spare.Arguments = c.nodes[0].Binary, append(slices.Clone(c.nodes[0].Arguments), "--spare")
	startNodes(t, spare)
	waitUntilNodesAreReady(t, spare)
	survivor, lost := c.nodes[0], append(slices.Clone(c.nodes[1:]), spare)
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(survivor.DataDirectory)
		require.NoError(t, err)
		require.Len(t, state.Nodes, 4)
	})
	survivor.Kill()
	waitUntilReplicasHaveMoved(t, survivor, lost)
	return lost
}

func waitUntilReplicasHaveMoved(t *testing.T, stopped *localcluster.Node, running []*localcluster.Node) {
	waitUntil(t, func(t *assert.CollectT) {
		for _, process := range running {
			state, err := node.ReadClusterState(process.DataDirectory)
			require.NoError(t, err)
			for _, group := range state.ListGroups() {
				require.False(t, group.HasReplica(state.FindNodeByName(stopped.Name).ID))
			}
		}
	})
	waitUntilNodesAreReady(t, running...)
}

// W441
func TestLostNodesAwaitASurvivorThatIsNoVoter(t *testing.T) {
	t.Parallel()
	c, lost := startClusterWithReplacedMember(t)
	survivor, spare := c.nodes[0], lost[2]
	killNodes(lost...)
	startNodes(t, survivor)
	c.recoverWithout(survivor, lost...)
	survivor.Kill()
	rebootNodes(t, lost...)
	c.waitUntilNotReady(spare, "waits for n1 to confirm")
	c.requireUnavailable(spare)

	startNodes(t, survivor)
	c.requireStopped(lost...)
	requireFailure(t, "run `lagbound reset`", "resume", "--without", survivor.Name, "--endpoints", spare.GRPCAddress)
	c.Kill()
	rebootNodes(t, lost...)
	c.requireNoResumeAdvice(spare, "the cluster was recovered at "+survivor.PeerAddress)
}

// W1103
func TestOnlyARebootOfAMajorityAwaitsAReplacedMember(t *testing.T) {
	t.Parallel()
	c, running := startClusterWithReplacedMember(t)
	killNodes(running[0])
	rebootNodes(t, running[0])
	waitUntilNodesAreReady(t, running...)
	for _, rebooted := range [][]*localcluster.Node{running[:2], running} {
		killNodes(rebooted...)
		rebootNodes(t, rebooted...)
		c.waitUntilNotReady(running[0], "lagbound resume --without n1`")
		requireSuccess(t, "resume", "--without", "n1", "--endpoints", running[0].GRPCAddress)
		waitUntilNodesAreReady(t, running...)
		require.Len(t, c.readVersions("a", 10), 10)
	}
}

// 690
func TestRebootAwaitsNoReplacedMemberThatHadOnlySomeKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 5, Arguments: []string{"--replace-after", "5s"}})
	c.putRecords("a", 10)
	waitUntilNodesAreReady(t, c.nodes...)
	dead, running := c.nodes[0], c.nodes[1:]
	dead.Kill()
	waitUntilReplicasHaveMoved(t, dead, running)
	killNodes(running...)
	rebootNodes(t, running...)
	waitUntilNodesAreReady(t, running...)
	require.Len(t, c.readVersions("a", 10), 10)
	c.putRecords("b", 10)
}

func TestLostNodesAwaitASurvivorThatWasASpare(t *testing.T) {
	t.Parallel()
	c, running := startClusterWithReplacedMember(t)
	c.requireWaitForFormerSpare(running)
}

// W731
func TestLostNodesAwaitASurvivorThatWasASpareBeforeTheFinalization(t *testing.T) {
	t.Parallel()
	c := startStoppedRelease(t, getPreviousBinary(t))
	for _, process := range c.nodes {
		process.Binary = newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0].Binary
		process.Arguments = append(process.Arguments, "--replace-after", "5s", "--postpone-finalization")
	}
	startNodes(t, c.nodes...)
	c.requireWaitForFormerSpare(c.replaceFirstNodeWithSpare())
}

// requireWaitForFormerSpare moves the replicas of the spare in running back to n1, and then recovers from that spare.
func (c *testCluster) requireWaitForFormerSpare(running []*localcluster.Node) {
	t := c.t
	survivor, lost := running[2], []*localcluster.Node{c.nodes[0], running[0], running[1]}
	startNodes(t, lost[0])
	waitUntilNodesAreReady(t, lost[0])
	survivor.Kill()
	waitUntilReplicasHaveMoved(t, survivor, lost)
	killNodes(lost...)
	startNodes(t, survivor)
	c.recoverWithout(survivor, lost...)
	survivor.Kill()
	rebootNodes(t, lost...)
	c.waitUntilNotReady(lost[0], "waits for "+survivor.Name+" to confirm")
	c.requireUnavailable(lost[0])
}

// The nodes restart without a reboot, and have removed the survivor, so only their contact with it can stop them.
func TestLostNodesAwaitASurvivorThatIsNoMember(t *testing.T) {
	t.Parallel()
	c, lost := startClusterWithReplacedMember(t)
	survivor := c.nodes[0]
	requireSuccess(t, "decommission", survivor.Name, "--endpoints", lost[0].GRPCAddress)
	killNodes(lost...)
	startNodes(t, survivor)
	c.recoverWithout(survivor, lost...)
	startNodes(t, lost...)
	c.requireStopped(lost...)
	c.Kill()
	rebootNodes(t, lost...)
	c.requireUnavailable(lost[0])
}

// H443
func TestRetiredDirectoryReturnsWithItsLocalStamp(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	absent, returning := c.nodes[0], c.nodes[2]
	killNodes(absent, returning)
	getPath := func(names ...string) string {
		return filepath.Join(returning.DataDirectory, filepath.Join(names...))
	}
	require.NoError(t, os.Rename(getPath("current", "store"), getPath("store")))
	require.NoError(t, returning.Start())
	waitForLog(t, returning, "(?s)is set aside.*msg=started")
	returning.Kill()

	require.NoError(t, os.Rename(getPath("current"), getPath("unused")))
	require.NoError(t, os.Rename(listRetired(t, returning, "")[0], getPath("current")))
	require.NoError(t, os.Remove(getPath("current", "retirement")))
	require.NoError(t, os.Rename(getPath("store"), getPath("current", "store")))
	startNodes(t, returning)
	waitUntilNodesAreReady(t, returning)
	require.Len(t, c.readVersions("a", 10), 10)
}

// H444
func TestLaterNodeWaitsForAResetAfterARollbackOfTheCluster(t *testing.T) {
	t.Parallel()
	c, copied, later := killClusterWithLaterNode(t)
	startNodes(t, later)
	for i, process := range c.nodes {
		replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
		startNodes(t, process)
	}
	c.waitUntilNotReady(later, "rolled back without node n4")
	c.requireNoReadOrWrite(later)
	c.connectTo(c.nodes...).requireHealthy(10)
	c.requireNoRetiredData()
	resetAndJoin(t, c.nodes[0], later)
}

// H452
func TestMachineOfAReplacedNodeWaitsForAReset(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	former, replacement := c.nodes[2], newNamesake(t, c.nodes[2])
	former.Kill()
	restartWithJoin(t, replacement, c.nodes[0])
	waitForRecordedRepair(t, c.nodes[0], c.nodes[1], replacement)
	waitUntilNodesAreReady(t, replacement)
	replacement.Kill()
	require.NoError(t, former.Start())
	c.waitUntilNotReady(former, "its name belongs to the member at "+replacement.PeerAddress)
	startNodes(t, replacement)
	waitUntilNodesAreReady(t, replacement)
	require.Empty(t, listRetired(t, replacement, ""))

	replacement.Kill()
	resetAndJoin(t, c.nodes[0], former)
	c.requireHealthy(10)
}

// 691: a start that ends before it has saved an identity leaves only a part of `current`.
func TestReplacementJoinsAfterAnInterruptedFirstStart(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	replacement := newNamesake(t, c.nodes[2])
	c.nodes[2].Kill()
	require.NoError(t, os.MkdirAll(filepath.Join(replacement.DataDirectory, "current", "store"), 0o700))
	restartWithJoin(t, replacement, c.nodes[0])
	waitUntilNodesAreReady(t, replacement)
	c.connectTo(replacement).requireHealthy(10)
}

// 692
func TestRollbackOfTheClusterResumesWithoutAReplacedMember(t *testing.T) {
	t.Parallel()
	c, running := startClusterWithReplacedMember(t)
	killNodes(running...)
	var copies []string
	for _, process := range running {
		copies = append(copies, copyDataDirectory(t, process))
	}
	startNodes(t, running...)
	c.putRecords("undone", 10)
	killNodes(running...)
	for i, process := range running {
		replaceDirectory(t, process.DataDirectory, copies[i])
	}
	startNodes(t, running...)
	for _, process := range running {
		waitForLog(t, process, "the data directory was rolled back")
		c.waitUntilNotReady(process, "lagbound resume --without n1`")
	}
	requireSuccess(t, "resume", "--without", "n1", "--endpoints", running[0].GRPCAddress)
	waitUntilNodesAreReady(t, running...)
	require.Len(t, c.readVersions("a", 10), 10)
}

// killClusterWithLaterNode returns a killed cluster, and copies of its first three nodes from before later joined.
func killClusterWithLaterNode(t *testing.T) (c, copied *testCluster, later *localcluster.Node) {
	c = startClusterWithRecords(t)
	copied = c.copyCluster()
	require.NoError(t, c.StartNodes())
	later, err := c.AddNode()
	require.NoError(t, err)
	startNodes(t, later)
	waitUntilNodesAreReady(t, later)
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(later.DataDirectory)
		require.NoError(t, err)
		require.Contains(t, slices.Concat(state.Shards[0].Members, state.Shards[len(state.Shards)-1].Members),
			state.FindNodeByName(later.Name).ID)
	})
	c.putRecords("undone", 10)
	c.Kill()
	return c, copied, later
}

// 693
func TestResumeIsRefusedBesideAWitnessThatJoinedLater(t *testing.T) {
	t.Parallel()
	c, copied, later := killClusterWithLaterNode(t)
	restored := c.nodes[:2]
	for i, process := range restored {
		replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
	}
	rebootNodes(t, restored[0], restored[1], later)
	for _, process := range restored {
		waitUntil(t, func(t *assert.CollectT) {
			_, status := c.sendRequest("GET", process.GetURL("/v1/status"), "", "")
			require.Contains(t, status, "is no member, and has newer metadata")
		})
	}
	resume := []string{"resume", "--without", "n3", "--endpoints", restored[0].GRPCAddress}
	requireFailure(t, "has seen a later state of its data directory", resume...)
	require.NoError(t, later.Signal(syscall.SIGSTOP))
	requireFailure(t, later.PeerAddress+" is no member that it knows, and has not answered", append(resume, "--timeout", "1m")...)
	c.requireUnavailable(restored[0])

	later.Kill()
	requireSuccess(t, resume...)
	waitUntilNodesAreReady(t, restored...)
	require.Len(t, c.connectTo(restored...).readVersions("a", 10), 10)
}

// L801
func TestTrustedDiskWaitsBesideAWitnessThatJoinedLater(t *testing.T) {
	t.Parallel()
	c, copied, later := killClusterWithLaterNode(t)
	restored := c.nodes[:2]
	startNodes(t, later)
	for i, process := range restored {
		replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
		process.Arguments = append(process.Arguments, "--trust-disk")
	}
	rebootNodes(t, restored...)
	for _, process := range restored {
		waitForLog(t, process, "despite --trust-disk.*has seen a later state|continuing without a peer's confirmation")
	}
	c.requireUnavailable(restored[0])

	later.Kill()
	waitUntilNodesAreReady(t, restored...)
	require.Len(t, c.connectTo(restored...).readVersions("a", 10), 10)
}

// W731: each of two copysets has half of the keys, so a recovery needs a node of each.
func TestLostNodesAwaitASurvivorBesideADecommissionedOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 6, Arguments: []string{"--replace-after", "5s"}})
	c.putRecords("a", 10)
	waitUntilNodesAreReady(t, c.nodes...)
	survivor := c.nodes[0]
	state, err := node.ReadClusterState(survivor.DataDirectory)
	require.NoError(t, err)
	index := slices.IndexFunc(c.nodes, func(process *localcluster.Node) bool {
		return slices.Contains(state.Shards[0].Target, state.FindNodeByName(process.Name).ID) !=
			slices.Contains(state.Shards[0].Target, state.FindNodeByName(survivor.Name).ID)
	})
	removed, lost := c.nodes[index], slices.Concat(c.nodes[1:index], c.nodes[index+1:])
	killNodes(survivor, removed)
	waitUntilReplicasHaveMoved(t, survivor, lost)
	waitUntilReplicasHaveMoved(t, removed, lost)
	requireSuccess(t, "decommission", "--endpoints", lost[0].GRPCAddress, removed.Name)
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(lost[0].DataDirectory)
		require.NoError(t, err)
		require.Nil(t, state.FindNodeByName(removed.Name))
	})
	killNodes(lost...)
	rebootNodes(t, lost...)
	c.waitUntilNotReady(lost[0], "lagbound resume --without "+survivor.Name+"`")
	c.requireUnavailable(lost[0])

	requireSuccess(t, "resume", "--without", survivor.Name, "--endpoints", lost[0].GRPCAddress)
	waitUntilNodesAreReady(t, lost...)
	require.Len(t, c.connectTo(lost...).readVersions("a", 10), 10)
}
