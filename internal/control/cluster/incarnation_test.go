package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func (c *testCluster) crashAll() {
	for _, node := range c.nodes {
		node.crash()
	}
}

// waitUntilRecorded waits until the running nodes all have each other's addresses in their states, and a leader.
func (c *testCluster) waitUntilRecorded() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		running := c.listRunningNodes()
		for _, node := range running {
			require.True(t, node.hasLeaderContact())
			require.Equal(t, running[0].GetPublicID(), node.GetPublicID())
			for _, peer := range running {
				require.True(t, node.GetState().hasRecordedAddress(peer.self))
			}
		}
	})
}

// startCopy copies the first nodeCount nodes of c to port 2. Both clusters then run, and can dial each other.
func (c *testCluster) startCopy(nodeCount int) *testCluster {
	staging := newTestCluster(c.t, nodeCount)
	c.crashAll()
	for i, node := range staging.nodes {
		node.fs, node.self = c.nodes[i].fs.CrashClone(vfs.CrashCloneCfg{}), c.nodes[i].self
		node.self.PeerAddress, node.join = node.self.Name+":2", []string{"n1:2"}
	}
	c.start().waitUntilRecorded()
	staging.connectTo(c, "")
	staging.start().waitUntilRecorded()
	c.connectTo(staging, "")
	return staging
}

// runWithCopy also covers a cluster that is not upgraded yet, whose copy keeps its incarnation.
func runWithCopy(t *testing.T, test func(t *testing.T, original, staging *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		original := newTestCluster(t, 3).initialize()
		test(t, original, original.startCopy(2))
	})
}

func TestNodeThatJoinsACopyNeverDialsTheOriginals(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithCopy(t, func(t *testing.T, original, staging *testCluster) {
		added := staging.addNode()
		added.self.Name, added.self.PeerAddress, added.join = "added", "added:2", []string{"n1:2"}
		staging.start().waitUntilRecorded()
		require.Empty(t, added.config.Transport.GetAddress(original.nodes[2].self.ID))
	})
}

func TestRecoveredCopyNeverDialsTheOriginals(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	runWithCopy(t, func(t *testing.T, original, staging *testCluster) {
		survivor, lost := staging.nodes[0], original.nodes[2].self
		state := survivor.recordLoss(lost)
		require.Empty(t, survivor.config.Transport.GetAddress(state.FindNodeByName(lost.Name).ID))
		require.NotContains(t, survivor.listMemberAddresses(), lost.PeerAddress)
	})
}

func TestClusterAndItsCopyRefuseEachOtherWhileTheCounterpartsAreDown(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		staging := c.startCopy(3)
		c.nodes[2].crash()
		staging.nodes[0].crash()
		original, copied := c.nodes[0], staging.nodes[2]
		for caller, recipient := range map[*testNode]*testNode{original: copied, copied: original} {
			_, err := caller.discoverNode(c.newContext(), recipient.self.PeerAddress)
			require.ErrorContains(t, err, "is in a copy of the cluster")
			_, err = caller.getClientByAddress(recipient.self.PeerAddress).Poll(c.newContext(), &peerpb.PollRequest{})
			require.ErrorContains(t, err, "belongs to cluster")
			require.NotEqual(t, caller.self.PeerAddress, recipient.config.Transport.GetAddress(caller.self.ID))
		}
		require.NotEqual(t, original.GetPublicID(), copied.GetPublicID())

		added := c.addNode()
		added.join = []string{"n1:1", "n3:2"}
		require.ErrorContains(t, added.start().waitForFailure(), "--join names both a cluster and a copy of it")
	})
}

// recordLoss retires the ID of lost, as a recovery does.
func (n *testNode) recordLoss(lost Node) *State {
	state, err := n.Update(n.cluster.newContext(), func(state *State) error {
		state.recordRecovery([]transport.NodeID{lost.ID}, nil)
		return nil
	})
	require.NoError(n.cluster.t, err)
	return state
}

func TestOriginalThatWasNotCopiedStaysOutOfTheCopy(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		staging := c.startCopy(2)
		// With n2 down, the read makes n3 a witness of the log of n1.
		c.nodes[1].crash()
		uncopied := c.nodes[2]
		_, err := uncopied.Refresh(c.newContext())
		require.NoError(t, err)
		c.nodes[0].crash()
		uncopied.crash()
		uncopied.start()
		for _, address := range []string{"n2:2", "n1:2"} {
			_, err = uncopied.discoverNode(c.newContext(), address)
			require.ErrorContains(t, err, "is in a copy of the cluster")
			staging.nodes[0].recordLoss(uncopied.self)
		}
	})
}

func TestLostNodeLearnsOfARecoveryAfterAMove(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		for _, node := range c.nodes[:2] {
			node.self.PeerAddress, node.join = node.self.Name+":2", []string{"n1:2"}
			node.start()
		}
		c.waitUntilRecorded()
		lost := c.nodes[2]
		c.nodes[0].recordLoss(lost.self)
		lost.join = []string{"n1:2"}
		require.ErrorContains(t, lost.start().waitForFailure(), "is retired")
	})
}

func TestMemberFollowsAMoveThatItMissed(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, test := range map[string]struct {
		address         string
		join, movedJoin []string
	}{
		"through its own join":     {"n3:1", []string{"n2:2"}, []string{"n1:2"}},
		"through the others' join": {"n3:1", nil, []string{"n1:2", "n3:1"}},
		"at a new address":         {"n3:2", []string{"n1:2"}, []string{"n1:2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3).initialize()
				firstID := c.nodes[0].GetPublicID()
				c.crashAll()
				for _, node := range c.nodes[:2] {
					node.self.PeerAddress, node.join = node.self.Name+":2", test.movedJoin
					node.start()
				}
				c.waitUntilRecorded()
				require.NotEqual(t, firstID, c.nodes[0].GetPublicID())
				c.nodes[2].self.PeerAddress, c.nodes[2].join = test.address, test.join
				c.start().waitUntilSettled()
			})
		})
	}
}

func TestMovesOfSingleNodesKeepTheIncarnation(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		firstID := c.nodes[0].GetPublicID()
		for i, node := range c.nodes {
			node.crash()
			node.self.PeerAddress, node.join = node.self.Name+":2", []string{c.nodes[(i+1)%3].self.PeerAddress}
			c.start().waitUntilRecorded()
			require.Equal(t, firstID, node.GetPublicID())
		}
	})
}

func TestOlderCopyNeverDialsAnOriginalThatJoinedLater(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		older := c.nodes[0]
		older.self.PeerAddress, older.join = "n1:2", nil
		older.start()

		// This is the state of a more recent copy of n2, which has recorded its own address.
		state, joined := older.GetState().Clone(), Node{ID: 7, Name: "n4", PeerAddress: "n4:1"}
		state.Version, state.Nodes = state.Version+10, append(state.Nodes, joined)
		state.Nodes[1].PeerAddress = "n2:2"
		encoded, err := encodeState(state)
		require.NoError(t, err)
		require.NoError(t, older.adoptState(encoded))
		for range 2 {
			older.config.Transport.SetAddress(state.Nodes[1].ID, "n2:2")
			assert.Equal(t, []string{"n3", "n4"}, older.reviewFormerAddresses())
			assert.Empty(t, older.config.Transport.GetAddress(joined.ID))
			older.crash()
			older.start()
		}
	})
}

func (n *testNode) newIncarnationState() *encodedState {
	state := n.GetState().Clone()
	state.Version++
	state.Incarnations = []Incarnation{{ID: 7, FirstVersion: state.Version}}
	for i := range state.Nodes {
		state.Nodes[i].clearAddresses()
	}
	encoded, err := encodeState(state)
	require.NoError(n.cluster.t, err)
	return encoded
}

func TestEnteringAnIncarnationIsAtomic(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, address := range []string{"n1:1", "n1:2"} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3).initialize()
			c.crashAll()
			node := c.nodes[0]
			var crashedDisks []*vfs.MemFS
			node.beforeFileOperation = func() { crashedDisks = append(crashedDisks, node.fs.CrashClone(vfs.CrashCloneCfg{})) }
			node.self.PeerAddress, node.join = address, nil
			node.start()
			synctest.Wait()
			crashedDisks = nil
			require.NoError(t, node.adoptState(node.newIncarnationState()))
			node.crash()
			node.beforeFileOperation = nil
			require.NotEmpty(t, crashedDisks)
			for index, disk := range crashedDisks {
				node.fs = disk
				hasEntered := len(node.start().GetState().Incarnations) > 0
				require.Equal(t, address != "n1:1" && !hasEntered, node.isDetached(), "crash at operation %d", index)
				node.crash()
				node.self.PeerAddress = "n1:3"
				require.True(t, node.start().isDetached(), "move after a crash at operation %d", index)
				node.crash()
				node.self.PeerAddress = address
			}
		})
	}
}

// This test is not parallel, because the failpoint hook is global.
func TestRestartBeforeAnIncarnationRecordsTheAddressIsNoMove(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		node := c.nodes[0]
		node.self.PeerAddress, node.join = "n1:2", nil
		encoded := node.start().newIncarnationState()
		removeHook := failpoint.SetHook(func(name string) {
			assert.Empty(t, node.GetPublicID(), "the node reports its original's ID at %s", name)
		})
		err := node.adoptState(encoded)
		removeHook()
		require.NoError(t, err)
		require.NotEmpty(t, node.GetPublicID())
		for _, address := range []string{"n1:2", "n1:2", "n1:3"} {
			node.crash()
			node.self.PeerAddress = address
			require.Equal(t, address != "n1:2", node.start().isDetached(), address)
		}
	})
}
