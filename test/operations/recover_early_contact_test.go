package operations

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// requireOriginalsKept waits until the log of node matches pattern, and fails if a node of c sets its data aside first.
func (c *testCluster) requireOriginalsKept(node *localcluster.Node, pattern string) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		retiredCount := 0
		for _, original := range c.nodes {
			retiredCount += len(listRetired(t, original, ""))
		}
		require.True(t, retiredCount > 0 || regexp.MustCompile(pattern).MatchString(readFile(t, node.LogPath)))
	})
	c.requireNoRetiredData()
}

func TestOriginalsIgnoreARecoveredCopyBeforeItsIncarnation(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	// A copy of a sole survivor elects no leader, so it stays in the incarnation of the originals.
	first, directory := c.nodes[0], c.nodes[0].DataDirectory
	first.DataDirectory = copyDataDirectory(t, first)
	require.NoError(t, first.Start())
	c.recoverWithout(first, c.nodes[1:]...)
	first.Kill()
	copied := c.newNodeOnCopy(copyDataDirectory(t, first))
	first.DataDirectory, c.nodes[1].Arguments = directory, buildJoinArguments(copied)
	require.NoError(t, c.StartNodes())
	c.putRecords("b", 10)
	c.requireHealthy(20)

	first.Kill()
	c.nodes[2].Kill()
	require.NoError(t, copied.Start())
	c.requireOriginalsKept(c.nodes[1], "lacks part of its log that this node has seen")
	require.NoError(t, c.nodes[2].Start())
	c.requireOriginalsKept(copied, "it has seen a part of this node's log that the local log lacks")
	require.NoError(t, first.Start())
	c.requireHealthy(20)
}

func TestLostNodesSetTheirDataAsideForAMovedSurvivorWithoutALeader(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	first, lost := c.nodes[0], c.nodes[1:]
	require.NoError(t, first.Start())
	c.recoverWithout(first, lost...)
	first.Kill()
	for _, node := range lost {
		require.NoError(t, node.Start())
	}
	for _, node := range lost {
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
	survivor := c.newNodeOnCopy(copyDataDirectory(t, first))
	require.NoError(t, survivor.Start())
	for _, node := range lost {
		waitForLog(t, node, "is set aside")
	}
	require.NotContains(t, readFile(t, survivor.LogPath), "has a new incarnation")
}
