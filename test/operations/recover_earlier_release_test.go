package operations

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// startOutdatedCluster returns a cluster of an earlier release, and an unstarted node of the current one whose --join names n1 and n2.
func startOutdatedCluster(t *testing.T) (*testCluster, *localcluster.Node) {
	previousBinary := os.Getenv("LAGBOUND_PREVIOUS_BINARY")
	if previousBinary == "" {
		t.Skip("needs an earlier release in LAGBOUND_PREVIOUS_BINARY")
	}
	c := startCluster(t, localcluster.Config{NodeCount: 3, Binary: previousBinary})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	upgraded := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0]
	upgraded.Arguments = []string{"--join", c.nodes[1].PeerAddress + "," + c.nodes[2].PeerAddress}
	return c, upgraded
}

func TestOutdatedLostNodesSetTheirDataAsideForAMovedSurvivor(t *testing.T) {
	t.Parallel()
	c, moved := startOutdatedCluster(t)
	c.Kill()
	lost := c.nodes[1:]
	moved.DataDirectory = c.nodes[0].DataDirectory
	require.NoError(t, moved.Start())
	c.recoverWithout(moved, lost...)
	waitForLog(t, moved, "has a new incarnation")
	for _, node := range lost {
		require.NoError(t, node.Start())
	}
	for _, node := range lost {
		waitForLog(t, node, "(?s)is set aside.*runs an earlier release than every member")
		waitUntil(t, func(t *assert.CollectT) { require.False(t, node.IsRunning()) })
	}
	for _, node := range lost {
		node.Binary = moved.Binary
		require.NoError(t, node.Start())
	}
	requireReplacement(t, lost)
}

func TestOutdatedOriginalsKeepTheirDataIfARecoveredCopyNamesThem(t *testing.T) {
	t.Parallel()
	c, copied := startOutdatedCluster(t)
	c.Kill()
	copied.DataDirectory = copyDataDirectory(t, c.nodes[0])
	require.NoError(t, copied.Start())
	c.recoverWithout(copied, c.nodes[1:]...)
	waitForLog(t, copied, "has a new incarnation")
	copied.Kill()
	require.NoError(t, c.StartNodes())
	c.putRecords("b", 10)
	c.requireHealthy(20)

	require.NoError(t, copied.Start())
	waitForLog(t, copied, "cannot retire a lost node.*a process remains")
	c.nodes[0].Kill()
	waitUntil(t, func(t *assert.CollectT) {
		require.GreaterOrEqual(t, strings.Count(readFile(t, copied.LogPath), "that the local log lacks"), 2)
	})
	require.NoError(t, c.nodes[0].Start())
	c.requireHealthy(20)
	for _, node := range c.nodes {
		require.Empty(t, listRetired(t, node, ""))
	}
}
