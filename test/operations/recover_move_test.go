package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestLostNodesSetTheirDataAsideAcrossAMove(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasSurvivorMoved, haveLostMoved, returnFirst, keepJoin bool }{
		"of the survivor":   {hasSurvivorMoved: true},
		"of the lost nodes": {haveLostMoved: true},
		"of both":           {hasSurvivorMoved: true, haveLostMoved: true},
		"of the survivor, which is down when they return": {hasSurvivorMoved: true, returnFirst: true},
		"of the lost nodes, which return first":           {haveLostMoved: true, returnFirst: true},
		"of the survivor, which their --join omits":       {hasSurvivorMoved: true, keepJoin: true},
		"of the survivor, which their --join omits, and which is down when they return": {
			hasSurvivorMoved: true, returnFirst: true, keepJoin: true,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			c.putRecords("a", 10)
			c.requireHealthy(10)
			c.Kill()
			moved := newCluster(t, localcluster.Config{NodeCount: 3})
			nodes, join := append([]*localcluster.Node(nil), c.nodes...), ""
			for i, node := range c.nodes {
				if i == 0 && test.hasSurvivorMoved || i > 0 && test.haveLostMoved {
					moved.nodes[i].DataDirectory, nodes[i] = node.DataDirectory, moved.nodes[i]
				}
				join += "," + nodes[i].PeerAddress
			}
			for i, node := range nodes {
				if i == 0 || !test.keepJoin {
					node.Arguments = []string{"--join", join[1:]}
				}
			}
			survivor, lost := nodes[0], nodes[1:]
			if test.haveLostMoved {
				for _, node := range lost {
					require.NoError(t, node.Start())
				}
				for _, node := range lost {
					waitForLog(t, node, "has a new incarnation")
				}
				for _, node := range lost {
					node.Kill()
				}
			}
			require.NoError(t, survivor.Start())
			c.recoverWithout(survivor, lost...)
			if test.hasSurvivorMoved {
				waitForLog(t, survivor, "has a new incarnation")
			}

			if test.returnFirst {
				survivor.Kill()
			}
			for _, node := range lost {
				require.NoError(t, node.Start())
			}
			if test.returnFirst {
				for _, node := range lost {
					require.NoError(t, node.WaitUntilReady(newContext(t)))
				}
				require.NoError(t, survivor.Start())
			}
			for _, node := range lost {
				waitForLog(t, node, "is set aside")
			}
			waitUntil(t, func(t *assert.CollectT) {
				status, output := runCommand("status", "--endpoints", survivor.GRPCAddress)
				require.Zero(t, status, output)
				require.NotContains(t, output, "down")
			})
			for _, node := range lost {
				require.NoError(t, node.WaitUntilReady(newContext(t)))
				require.Len(t, listRetired(t, node, "store"), 1)
			}
		})
	}
}

func TestOriginalKeepsItsWritesIfOnlyItsJoinNamesARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	c.Kill()
	copied, originals := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0], c.nodes[1:]
	copied.DataDirectory, copied.Arguments = copyDataDirectory(t, c.nodes[0]), []string{"--join", copied.PeerAddress}
	require.NoError(t, copied.Start())
	c.recoverWithout(copied, originals...)
	waitForLog(t, copied, "has a new incarnation")

	for _, node := range originals {
		node.Arguments = []string{"--join", copied.PeerAddress}
	}
	require.NoError(t, originals[0].Start())
	waitForLog(t, originals[0], "its --join names no node of this cluster")
	require.NoError(t, originals[1].Start())
	for _, node := range originals {
		require.NoError(t, node.WaitUntilReady(newContext(t)))
		require.Empty(t, listRetired(t, node, "store"))
	}

	// A --join that leads to the originals, here by another name, makes the copy a node that has moved.
	copied.Kill()
	aliases := strings.ReplaceAll(originals[0].PeerAddress+","+originals[1].PeerAddress, "127.0.0.1", "localhost")
	copied.Arguments = []string{"--join", aliases}
	require.NoError(t, copied.Start())
	for _, node := range originals {
		waitForLog(t, node, "is set aside")
	}
}

func TestOriginalsThatRanThroughTheRecoveryOfACopyIgnoreItsInvitation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	require.NoError(t, c.nodes[0].Stop(newContext(t)))
	copied, originals := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0], c.nodes[1:]
	copied.DataDirectory, copied.Arguments = copyDataDirectory(t, c.nodes[0]), []string{"--join", copied.PeerAddress}
	c.putRecords("b", 10)
	require.NoError(t, copied.Start())
	c.recoverWithout(copied, originals...)
	waitForLog(t, copied, "has a new incarnation")

	copied.Kill()
	copied.Arguments = []string{"--join", originals[0].PeerAddress + "," + originals[1].PeerAddress}
	require.NoError(t, copied.Start())
	for _, node := range originals {
		waitForLog(t, node, "is set aside|has run since before its recovery")
		require.Empty(t, listRetired(t, node, "store"))
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
	require.Len(t, c.readVersions("b", 10), 10)
}
