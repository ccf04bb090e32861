package operations

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestEmptiedOriginalPrefersItsClusterToARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	require.NoError(t, c.nodes[0].Stop(newContext(t)))
	directory := copyDataDirectory(t, c.nodes[0])
	c.putRecords("b", 10)
	c.Kill()
	named, unnamed := c.nodes[1], c.nodes[2]
	c.recoverAtNewAddress(directory, named)
	require.NoError(t, unnamed.Start())
	waitForLog(t, unnamed, "(?s)msg=started.*msg=started.*a peer address did not answer")
	require.NoError(t, named.Start())
	waitForLog(t, named, "(?s)is set aside.*(joined the cluster|cannot join the cluster.*cannot join the cluster)")
	require.NotRegexp(t, "(?s)is set aside.*joined the cluster", readFile(t, named.LogPath))
	require.NoError(t, c.nodes[0].Start())
	require.NoError(t, named.WaitUntilReady(newContext(t)))
	c.requireHealthy(20)
	require.Empty(t, listRetired(t, unnamed, ""))
}

func TestLostNodesJoinACopiedSurvivorWhoseJoinChangesToHostNames(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	lost := c.nodes[1:]
	survivor := c.recoverAtNewAddress(copyDataDirectory(t, c.nodes[0]), lost...)
	survivor.Kill()
	survivor.Arguments[1] = strings.ReplaceAll(survivor.Arguments[1], "127.0.0.1", "localhost")
	require.NoError(t, survivor.Start())
	for _, node := range lost {
		restartWithJoin(t, node, survivor, lost[0], lost[1])
	}
	requireReplacement(t, lost)
}

func TestEmptiedOriginalRefusesTheInvitationOfAReplacementInARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	require.NoError(t, c.nodes[0].Stop(newContext(t)))
	copied, emptied := c.recoverAtNewAddress(copyDataDirectory(t, c.nodes[0])), c.nodes[2]
	replacement := newCluster(t, localcluster.Config{NodeCount: 3}).nodes[1]
	restartWithJoin(t, replacement, copied)
	require.NoError(t, replacement.WaitUntilReady(newContext(t)))
	require.NoError(t, c.nodes[0].Start())
	c.putRecords("b", 10)
	c.requireHealthy(20)

	c.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(emptied.DataDirectory, "current", "store")))
	restartWithJoin(t, replacement, copied, emptied)
	require.NoError(t, emptied.Start())
	waitForLog(t, emptied, "(?s)is set aside.*(joined the cluster|--join names a node outside that cluster)")
	require.NotRegexp(t, "(?s)is set aside.*joined the cluster", readFile(t, emptied.LogPath))
	require.NoError(t, c.nodes[0].Start())
	require.NoError(t, c.nodes[1].Start())
	require.NoError(t, emptied.WaitUntilReady(newContext(t)))
	c.requireHealthy(20)
}

// startReplacements replaces the lost nodes of survivor at new addresses, and returns the cluster of the new nodes.
func startReplacements(t *testing.T, survivor *localcluster.Node) *testCluster {
	recovered := newCluster(t, localcluster.Config{NodeCount: 3})
	for _, node := range recovered.nodes[1:] {
		restartWithJoin(t, node, survivor)
	}
	waitForRecordedRepair(t, survivor, recovered.nodes[1], recovered.nodes[2])
	return recovered
}

// requireNoInvitationAccepted fails if a node of c sets its data aside within several rounds of discovery.
func (c *testCluster) requireNoInvitationAccepted() {
	c.t.Helper()
	time.Sleep(5 * time.Second)
	for _, node := range c.nodes {
		require.NotContains(c.t, readFile(c.t, node.LogPath), "is set aside")
	}
}

func TestOriginalsKeepTheirDataIfTheyStartAfterTheRepairOfARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.nodes[0].Kill()
	c.putRecords("b", 10)
	c.Kill()
	startReplacements(t, c.recoverAtNewAddress(copyDataDirectory(t, c.nodes[0]), c.nodes...))
	restartNodes(t, c.nodes[1:]...)
	c.requireNoInvitationAccepted()
	require.NoError(t, c.nodes[0].Start())
	c.requireHealthy(20)
}

func TestPausedOriginalsKeepTheirDataInASecondRecoveryOfACopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.nodes[0].Kill()
	copied, originals := c.recoverAtNewAddress(copyDataDirectory(t, c.nodes[0])), c.nodes[1:]
	startReplacements(t, copied).Kill()
	restartWithJoin(t, copied, originals...)
	c.putRecords("b", 10)
	for _, node := range originals {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
	}
	c.recoverWithout(copied, originals...)
	for _, node := range originals {
		require.NoError(t, node.Signal(syscall.SIGCONT))
	}
	c.requireNoInvitationAccepted()
	require.Len(t, c.readVersions("b", 10), 10)
}
