package operations

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
)

// waitUntilAddressIsRecorded waits until the stored metadata of each of members has the peer address of moved.
func waitUntilAddressIsRecorded(t *testing.T, moved *localcluster.Node, members ...*localcluster.Node) {
	waitUntil(t, func(t *assert.CollectT) {
		for _, member := range members {
			state, err := node.ReadClusterState(member.DataDirectory)
			require.NoError(t, err)
			require.Equal(t, moved.PeerAddress, state.FindNodeByName(moved.Name).PeerAddress)
		}
	})
}

// H17: a machine that is paused accepts no connection, like one whose process has ended.
func TestUndeclaredCopyDoesNotDisplaceItsUnreachableOriginal(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	original := c.nodes[0]
	original.Kill()
	copied := newCopiedNode(t, original)
	copied.Arguments = append(copied.Arguments, "--moved-from", c.nodes[1].PeerAddress)
	restartWithJoin(t, copied, c.nodes...)
	c.putRecords("b", 10)
	waitForLog(t, copied, "still not ready.*--moved-from "+original.PeerAddress)
	c.requireNoReadOrWrite(copied)
	startNodes(t, original)
	c.requireHealthy(20)
	c.requireNoRetiredData()
}

// H33 is the case with a node down.
func TestClientContinuesAfterAMoveOfTheWholeCluster(t *testing.T) {
	t.Parallel()
	for name, movedCount := range map[string]int{"all nodes run": 3, "one node is down": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			firstID := c.client.GetClusterID()
			c.Kill()
			for _, member := range c.nodes {
				member.Arguments = append(member.Arguments, "--moved-from", member.PeerAddress,
					"--advertise-peer-addr", strings.Replace(member.PeerAddress, "127.0.0.1", "localhost", 1))
			}
			startNodes(t, c.nodes[:movedCount]...)
			if movedCount < len(c.nodes) {
				c.waitUntilNotReady(c.nodes[0], "resume --without n3`")
				requireSuccess(t, "resume", "--without", "n3", "--endpoints", c.nodes[0].GRPCAddress)
			}
			c.putRecords("b", 10)
			require.NoError(t, c.StartNodes())
			c.requireHealthy(20)
			require.Equal(t, firstID, c.client.GetClusterID())
			c.requireNoRetiredData()
		})
	}
}
