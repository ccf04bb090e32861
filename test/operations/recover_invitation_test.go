package operations

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// requireReplacement waits until each of lost has retired its data, and has joined again.
func requireReplacement(t *testing.T, lost []*localcluster.Node) {
	for _, node := range lost {
		waitForLog(t, node, "is set aside|has run since before its recovery")
		require.Contains(t, readFile(t, node.LogPath), "is set aside")
	}
	for _, node := range lost {
		waitForLog(t, node, "(?s)is set aside.*joined the cluster")
		require.NoError(t, node.WaitUntilReady(newContext(t)))
		require.Len(t, listRetired(t, node, "store"), 1)
	}
}

func startClusterWithRecords(t *testing.T) *testCluster {
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	return c
}

func buildJoinArguments(nodes ...*localcluster.Node) []string {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.PeerAddress)
	}
	return []string{"--join", strings.Join(addresses, ",")}
}

// recoverAtNewAddress starts n1 on directory, with itself and join in its --join, and recovers it without the other nodes.
func (c *testCluster) recoverAtNewAddress(directory string, join ...*localcluster.Node) *localcluster.Node {
	survivor := newCluster(c.t, localcluster.Config{NodeCount: 1}).nodes[0]
	survivor.DataDirectory, survivor.Arguments = directory, buildJoinArguments(append([]*localcluster.Node{survivor}, join...)...)
	require.NoError(c.t, survivor.Start())
	c.recoverWithout(survivor, c.nodes[1:]...)
	waitForLog(c.t, survivor, "has a new incarnation")
	return survivor
}

func restartWithJoin(t *testing.T, node *localcluster.Node, join ...*localcluster.Node) {
	node.Kill()
	node.Arguments = buildJoinArguments(join...)
	require.NoError(t, node.Start())
}

func TestPausedLostNodesAcceptTheInvitationOfAMovedSurvivor(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct {
		movesFirst bool
		joinHost   string
	}{
		"move before the recovery": {true, "127.0.0.1"},
		"move after the recovery":  {false, "127.0.0.1"},
		"host names in --join":     {true, "localhost"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			c.putRecords("a", 10)
			c.requireHealthy(10)
			moved, lost := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0], c.nodes[1:]
			moved.DataDirectory = c.nodes[0].DataDirectory
			join := lost[0].PeerAddress + "," + lost[1].PeerAddress
			moved.Arguments = []string{"--join", strings.ReplaceAll(join, "127.0.0.1", scenario.joinHost)}
			for _, node := range lost {
				require.NoError(t, node.Signal(syscall.SIGSTOP))
			}
			if !scenario.movesFirst {
				c.recoverWithout(c.nodes[0], lost...)
			}
			c.nodes[0].Kill()
			require.NoError(t, moved.Start())
			if scenario.movesFirst {
				c.recoverWithout(moved, lost...)
			}
			waitForLog(t, moved, "has a new incarnation")
			// The restart discards the calls of the former incarnation, which the paused nodes would still answer.
			moved.Kill()
			require.NoError(t, moved.Start())
			for _, node := range lost {
				require.NoError(t, node.Signal(syscall.SIGCONT))
			}
			requireReplacement(t, lost)
		})
	}
}

func TestLostNodesJoinAMovedSurvivorWhoseJoinNamesThemOnlyAfterTheRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	c.Kill()
	moved, lost := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0], c.nodes[1:]
	moved.DataDirectory, moved.Arguments = c.nodes[0].DataDirectory, []string{"--join", moved.PeerAddress}
	require.NoError(t, moved.Start())
	c.recoverWithout(moved, lost...)
	waitForLog(t, moved, "has a new incarnation")
	moved.Kill()
	moved.Arguments = []string{"--join", lost[0].PeerAddress + "," + lost[1].PeerAddress}
	for _, node := range append(lost, moved) {
		require.NoError(t, node.Start())
	}
	requireReplacement(t, lost)
}

func TestEmptiedOriginalRefusesTheInvitationOfARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	require.NoError(t, c.nodes[0].Stop(newContext(t)))
	copied, emptied := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0], c.nodes[1]
	copied.DataDirectory, copied.Arguments = copyDataDirectory(t, c.nodes[0]), []string{"--join", copied.PeerAddress}
	require.NoError(t, copied.Start())
	c.recoverWithout(copied, c.nodes[1:]...)
	waitForLog(t, copied, "has a new incarnation")
	copied.Kill()
	require.NoError(t, c.nodes[0].Start())
	c.putRecords("b", 10)
	c.requireHealthy(20)

	c.Kill()
	require.NoError(t, os.RemoveAll(filepath.Join(emptied.DataDirectory, "current", "store")))
	copied.Arguments = []string{"--join", emptied.PeerAddress}
	require.NoError(t, copied.Start())
	require.NoError(t, emptied.Start())
	waitForLog(t, emptied, "--join names a node outside that cluster")
	require.NoError(t, c.nodes[0].Start())
	require.NoError(t, c.nodes[2].Start())
	require.NoError(t, emptied.WaitUntilReady(newContext(t)))
	c.requireHealthy(20)
}
