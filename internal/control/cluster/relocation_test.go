package cluster

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/test/testtier"
)

// connectTo lets c's nodes dial the running nodes of other, at their address after prefix.
func (c *testCluster) connectTo(other *testCluster, prefix string) {
	for address, listener := range other.listeners.Range {
		c.listeners.Store(prefix+address.(string), listener)
	}
}

func TestMovedNodesFindAllMembersThroughOneSeed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 7).initialize()
		for _, node := range c.nodes[:4] {
			node.crash()
			node.moveTo(node.self.Name+":2", "n1:2")
		}
		c.nodes[0].join = []string{"n7:1"}
		c.start().waitUntilSettled()
		c.waitUntil(func(t *assert.CollectT) {
			for _, node := range c.nodes {
				for _, peer := range c.nodes {
					require.Equal(t, peer.self.PeerAddress, node.config.Transport.GetAddress(peer.self.ID))
				}
			}
		})
	})
}

func TestNodeThatReturnsToItsAddressNeedsNoSeed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		for _, node := range c.nodes {
			node.crash()
		}
		node := c.nodes[0]
		node.self.PeerAddress, node.join = "n1:2", nil
		require.Empty(t, node.start().config.Transport.GetAddress(c.nodes[1].self.ID))
		node.crash()
		node.self.PeerAddress = "n1:1"
		require.Equal(t, "n2:1", node.start().config.Transport.GetAddress(c.nodes[1].self.ID))
	})
}

// An old copy calls from its own address, is found stale, and joins with a new ID under the same name.
func TestLiveNodeKeepsItsNameAfterACopyHasCalled(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 7).initialize()
		member, original := c.nodes[5], c.nodes[6].self
		peers := member.config.Transport
		for _, address := range []string{"copy:1", original.PeerAddress} {
			peers.SetAddress(original.ID, "copy:1")
			require.True(t, member.probeNamesake(c.newContext(), original, metadata.Node{ID: 2, PeerAddress: address}), address)
		}
		peers.SetAddress(original.ID, "copy:1")
		c.waitUntil(func(t *assert.CollectT) { require.Equal(t, original.PeerAddress, peers.GetAddress(original.ID)) })
	})
}

func TestJoinThatNamesTwoClustersIsRefused(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, other := newTestCluster(t, 3).initialize(), newTestCluster(t, 3).initialize()
		c.connectTo(other, "other-")
		for index := range discovery.DiscoveryFanout + 1 {
			node := c.addNode()
			node.join = slices.Insert([]string{"n1:1", "n2:1", "n3:1"}, index, "other-n1:1")
			err := node.start().waitForFailure()
			require.ErrorIs(t, err, discovery.ErrJoinRefused)
			require.ErrorContains(t, err, fmt.Sprintf("other-n1:1 is in %016x", other.nodes[0].GetState().ClusterID))
		}
		require.Len(t, c.waitUntilSettled().Nodes, 3)
		require.Len(t, other.waitUntilSettled().Nodes, 3)
	})
}

// startSilentListener accepts connections and reads nothing, like a paused process. Closing it closes them.
func startSilentListener(t *testing.T) *bufconn.Listener {
	listener := bufconn.Listen(connectionBufferBytes)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			defer connection.Close()
		}
	}()
	return listener
}
