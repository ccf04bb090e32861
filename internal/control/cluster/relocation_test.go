package cluster

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/test/testtier"
)

// connectTo lets c's nodes dial the running nodes of other, at their address after prefix.
func (c *testCluster) connectTo(other *testCluster, prefix string) {
	for address, listener := range other.listeners.Range {
		c.listeners.Store(prefix+address.(string), listener)
	}
}

// These copies are like volume snapshots: only their addresses differ from the originals'.
func TestCopiedNodesNeverDialTheOriginals(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, staging := newTestCluster(t, 3).initialize(), newTestCluster(t, 2)
		for _, node := range c.nodes {
			node.crash()
		}
		for i, node := range staging.nodes {
			node.fs, node.self.ID = c.nodes[i].fs.CrashClone(vfs.CrashCloneCfg{}), c.nodes[i].self.ID
			node.self.PeerAddress, node.join = node.self.Name+":2", []string{"n1:2"}
		}
		state := c.start().waitUntilSettled()
		staging.connectTo(c, "")

		// In the second start, the copies' own addresses are the recorded ones.
		for range 2 {
			staging.start().waitUntil(func(t *assert.CollectT) {
				for _, node := range staging.nodes {
					require.Equal(t, node.self.PeerAddress, node.GetState().FindNode(node.self.ID).PeerAddress)
				}
			})
			_, err := staging.nodes[0].Update(staging.newContext(), incrementPurgeID)
			require.NoError(t, err)
			for _, node := range staging.nodes {
				require.Empty(t, node.config.Transport.GetAddress(c.nodes[2].self.ID))
				node.crash()
			}
		}
		final := c.waitUntilSettled()
		require.Equal(t, state.Nodes, final.Nodes)
		require.Equal(t, state.NextPurgeID, final.NextPurgeID)
	})
}

func TestMovedNodesFindAllMembersThroughOneSeed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 7).initialize()
		for _, node := range c.nodes[:4] {
			node.crash()
			node.self.PeerAddress, node.join = node.self.Name+":2", []string{"n1:2"}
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
			require.True(t, member.probeNamesake(c.newContext(), original, Node{ID: 2, PeerAddress: address}), address)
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
		for index := range discoveryFanout + 1 {
			node := c.addNode()
			node.join = slices.Insert([]string{"n1:1", "n2:1", "n3:1"}, index, "other-n1:1")
			err := node.start().waitForFailure()
			require.ErrorIs(t, err, ErrJoinRefused)
			require.ErrorContains(t, err, fmt.Sprintf("other-n1:1 is in cluster %016x", other.nodes[0].GetState().ClusterID))
		}
		require.Len(t, c.waitUntilSettled().Nodes, 3)
		require.Len(t, other.waitUntilSettled().Nodes, 3)
	})
}

// startClusterAndCopy returns two settled clusters with equal IDs that can dial each other. The copy's ports are 2.
func startClusterAndCopy(t *testing.T) (original, staging *testCluster) {
	original, staging = newTestCluster(t, 3).initialize(), newTestCluster(t, 3)
	for _, node := range original.nodes {
		node.crash()
	}
	for i, node := range staging.nodes {
		node.fs, node.self.ID = original.nodes[i].fs.CrashClone(vfs.CrashCloneCfg{}), original.nodes[i].self.ID
		node.self.PeerAddress, node.join = node.self.Name+":2", []string{"n1:2"}
	}
	staging.start().waitUntilSettled()
	original.start().waitUntilSettled()
	original.connectTo(staging, "")
	staging.connectTo(original, "")
	return original, staging
}

func TestMemberIgnoresASeedInACopyOfItsCluster(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// Either of the two nodes that run twice reveals the copy.
	for name, stopNode := range map[string]func(original, staging *testCluster){
		"the caller runs twice": func(original, _ *testCluster) { original.nodes[1].crash() },
		"the seed runs twice":   func(_, staging *testCluster) { staging.nodes[0].crash() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, staging := startClusterAndCopy(t)
				stopNode(c, staging)
				caller, seed := c.nodes[0], staging.nodes[1]
				_, err := caller.discoverNode(c.newContext(), "n2:2")
				assert.ErrorContains(t, err, "is in a copy of the cluster")
				assert.Equal(t, "n2:1", caller.config.Transport.GetAddress(seed.self.ID))
				assert.Equal(t, "n1:2", seed.config.Transport.GetAddress(caller.self.ID))
			})
		})
	}
}

func TestJoinThatNamesAClusterAndItsCopyIsRefused(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, staging := startClusterAndCopy(t)
		node := c.addNode()
		node.join = []string{"n1:1", "n2:2"}
		err := node.start().waitForFailure()
		require.ErrorIs(t, err, ErrJoinRefused)
		require.ErrorContains(t, err, "--join names both a cluster and a copy of it")
		require.Len(t, c.waitUntilSettled().Nodes, 3)
		require.Len(t, staging.waitUntilSettled().Nodes, 3)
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

func TestMovedNodeIsNotTakenForACopy(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The former address either leads to the node itself, or to a paused process that then ends.
		for _, isSilent := range []bool{false, true} {
			c := newTestCluster(t, 3).initialize()
			node := c.nodes[2]
			node.crash()
			node.self.PeerAddress, node.join = "n3:2", nil
			node.start()
			target, _ := c.listeners.Load("n3:2")
			if isSilent {
				listener := startSilentListener(t)
				c.listeners.Store("n3:1", listener)
				_, err := node.discoverNode(c.newContext(), "n1:1")
				require.ErrorContains(t, err, "a process remains at n3:1")
				require.NoError(t, listener.Close())
				target = listener
			}
			c.listeners.Store("n3:1", target)
			_, err := node.discoverNode(c.newContext(), "n1:1")
			require.NoError(t, err)
			c.waitUntilSettled()
		}
	})
}
