package operations

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// In these tests an operator runs recover on a copy, where fork was meant. The worst result must be a wait.

// recoverCopy recovers a copy of the stopped n1 at a new address, whose --join names only itself.
func (c *testCluster) recoverCopy() *localcluster.Node {
	copied := newMovedNode(c.t, c.nodes[0])
	startNodes(c.t, copied)
	c.recoverWithout(copied, c.nodes[1:]...)
	require.NoError(c.t, copied.WaitUntilReady(newContext(c.t)))
	return copied
}

func TestOriginalsKeepTheirWritesOnMeetingARecoveredCopy(t *testing.T) {
	t.Parallel()
	// Each function starts with all originals stopped, and returns the node whose --join will name them.
	for name, startCopy := range map[string]func(c *testCluster) *localcluster.Node{
		"L75: through the survivor": (*testCluster).recoverCopy,
		"L90: through a replacement": func(c *testCluster) *localcluster.Node {
			return c.startReplacements(c.recoverCopy()).nodes[1]
		},
		"L83: after its repair and a move": func(c *testCluster) *localcluster.Node {
			first, directory := c.nodes[0], c.nodes[0].DataDirectory
			defer func() { first.DataDirectory = directory }()
			first.DataDirectory = copyDataDirectory(c.t, first)
			startNodes(c.t, first)
			c.recoverWithout(first, c.nodes[1:]...)
			recovered := c.startReplacements(first)
			first.Kill()
			moved := newMovedNode(c.t, first)
			startNodes(c.t, moved)
			waitUntilAddressIsRecorded(c.t, moved, append(recovered.nodes[1:], moved)...)
			return moved
		},
		"after its repair": func(c *testCluster) *localcluster.Node {
			return c.startReplacements(c.recoverCopy()).nodes[0]
		},
		"after its second recovery": func(c *testCluster) *localcluster.Node {
			copied := c.recoverCopy()
			killNodes(c.startReplacements(copied).nodes[1:]...)
			c.recoverWithout(copied, c.nodes[1:]...)
			return copied
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			c.Kill()
			copied, originals := startCopy(c), c.nodes[1:]
			startNodes(t, originals...)
			c.putRecords("b", 10)
			restartWithJoin(t, copied, originals...)
			c.requireStopped(originals...)

			// The copy keeps running, and stops no node a second time.
			startNodes(t, c.nodes[0])
			c.requireHealthy(20)
			require.Len(t, c.readVersions("b", 10), 10)
			c.requireNoRetiredData()
		})
	}
}

func TestOriginalsKeepTheirWritesIfOnlyTheirJoinNamesARecoveredCopy(t *testing.T) {
	t.Parallel()
	for name, hasLeader := range map[string]bool{"the copy serves": true, "the copy has no leader": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			c.Kill()
			copied, originals := c.recoverCopy(), c.nodes[1:]
			if !hasLeader {
				copied.Kill()
				copied = newMovedNode(t, copied)
				startNodes(t, copied)
				c.waitUntilNotReady(copied, "is the only voter")
			}
			startNodes(t, originals...)
			c.putRecords("b", 10)
			killNodes(originals...)
			for _, node := range originals {
				restartWithJoin(t, node, copied)
			}
			c.requireStopped(originals...)

			startNodes(t, c.nodes[0])
			c.requireHealthy(20)
			require.Len(t, c.readVersions("b", 10), 10)
			c.requireNoRetiredData()
		})
	}
}

func TestResumeUndoesTheStopForARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.nodes[0].Kill()
	c.putRecords("b", 10)
	copied, originals := newMovedNode(t, c.nodes[0]), c.nodes[1:]
	for _, node := range originals {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
	}
	restartWithJoin(t, copied, originals...)
	c.recoverWithout(copied, originals...)
	for _, node := range originals {
		require.NoError(t, node.Signal(syscall.SIGCONT))
	}
	c.requireStopped(originals...)
	resume := []string{"resume", "--without", c.nodes[0].Name, "--endpoints", originals[0].GRPCAddress}
	requireFailure(t, "stop the copy", resume...)
	require.NoError(t, copied.Signal(syscall.SIGSTOP))
	requireFailure(t, "stop the copy", append(resume, "--timeout", "1m")...)
	copied.Kill()
	requireSuccess(t, resume...)
	require.Len(t, c.readVersions("b", 10), 10)
	c.putRecords("c", 10)

	// A resume does not show that the recovery was a mistake, so the next contact stops them again.
	waitUntilNodesAreReady(t, originals...)
	startNodes(t, copied)
	for _, node := range originals {
		c.waitUntilNotReady(node, "run `lagbound reset`")
	}
}

func TestEmptiedOriginalPrefersItsClusterToARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	recovered, emptied := c.startReplacements(c.recoverCopy()), c.nodes[1]
	require.NoError(t, c.StartNodes())
	c.putRecords("b", 10)
	c.requireHealthy(20)

	c.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(emptied.DataDirectory, "current", "store")))
	for _, node := range recovered.nodes[:2] {
		restartWithJoin(t, node, recovered.nodes[2], emptied)
	}
	require.NoError(t, emptied.Start())
	waitForLog(t, emptied, "(?s)is set aside.*(joined the cluster|waiting for `lagbound init`)")
	require.NotRegexp(t, "(?s)is set aside.*joined the cluster", readFile(t, emptied.LogPath))
	require.NoError(t, c.StartNodes())
	require.NoError(t, emptied.WaitUntilReady(newContext(t)))
	c.requireHealthy(20)
}

// H164
func TestSoleSurvivorAndItsCopyAreRepairedAsTwoIncarnations(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	first, others := c.nodes[0], c.nodes[1:]
	killNodes(others...)
	c.recoverWithout(first, others...)
	first.Kill()
	originalDirectory := first.DataDirectory
	first.DataDirectory = copyDataDirectory(t, first)
	startNodes(t, first)
	c.replaceDisks(others...)
	waitForRecordedRepair(t, c.nodes...)
	c.putRecords("b", 300)

	c.Kill()
	first.DataDirectory = originalDirectory
	startNodes(t, first)
	c.waitUntilNotReady(first, "lagbound recover")
	c.recoverWithout(first)
	replacements := c.startReplacements(first).nodes[1:]
	c.replaceDisks(replacements[1])
	waitForRecordedRepair(t, first, replacements[0], replacements[1])
	killNodes(first, replacements[0], replacements[1])

	startNodes(t, others...)
	c.putRecords("c", 10)
	startNodes(t, first)
	c.requireStopped(others...)
	first.Kill()
	requireSuccess(t, "resume", "--without", first.Name, "--endpoints", others[0].GRPCAddress)
	require.Len(t, c.connectTo(others...).readVersions("c", 10), 10)
	require.NotContains(t, requireSuccess(t, "status", "--endpoints", others[0].GRPCAddress), "is fenced")
	c.requireNoRetiredData()
}
