package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func (c *testCluster) crashAll() {
	for _, node := range c.nodes {
		node.crash()
	}
}

// moveTo declares that a stopped node has a new peer address.
func (n *testNode) moveTo(address string, join ...string) *testNode {
	n.movedFrom, n.self.PeerAddress, n.join = n.self.PeerAddress, address, join
	return n
}

func (n *testNode) getIncarnationID() uint64 { return n.GetIdentity().Incarnation.ID }

// waitUntilRecorded waits until the running nodes all have each other's addresses in their states, and a leader.
func (c *testCluster) waitUntilRecorded() {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		running := c.listRunningNodes()
		for _, node := range running {
			require.True(t, node.HasLeaderContact())
			require.Equal(t, running[0].getIncarnationID(), node.GetState().GetIncarnation().ID)
			for _, peer := range running {
				recorded := node.GetState().FindNode(peer.self.ID)
				require.NotNil(t, recorded)
				require.Equal(t, peer.self.PeerAddress, recorded.PeerAddress)
			}
		}
	})
}

// copyNodes returns stopped copies of the first nodeCount nodes of c, on port 2. Both clusters share one network.
func (c *testCluster) copyNodes(nodeCount int) *testCluster {
	copied := newTestCluster(c.t, nodeCount)
	copied.listeners = c.listeners
	for i, node := range copied.nodes {
		node.fs, node.self = c.nodes[i].fs.CrashClone(vfs.CrashCloneCfg{}), c.nodes[i].self
		node.self.PeerAddress, node.join = node.self.Name+":2", []string{"n1:2", "n2:2", "n3:2", "n1:1", "n2:1", "n3:1"}
	}
	return copied
}

func (n *testNode) recoverWithout(names ...string) error {
	_, err := n.Recover(n.cluster.newContext(), &lagboundv1.RecoverRequest{LostNodes: names, AcceptDataLoss: true})
	return err
}

// requireUndisturbed lets many rounds of discovery pass, in which no running node may fail or meet a successor.
func (c *testCluster) requireUndisturbed() {
	c.t.Helper()
	time.Sleep(50 * c.pollInterval)
	for _, node := range c.listRunningNodes() {
		require.Empty(c.t, node.failures, node.self.PeerAddress)
		require.Zero(c.t, node.successorID.Load(), node.self.PeerAddress)
	}
}

func TestForkAndItsOriginIgnoreEachOther(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for _, omitted := range [][]string{nil, {"n3"}, {"n2", "n3"}} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, 3).initialize()
			c.crashAll()
			staging := c.copyNodes(3 - len(omitted))
			for _, node := range c.nodes {
				node.join = staging.nodes[0].join
			}
			expected, original, copied := c.start().waitUntilSettled(), c.nodes[2], staging.start().nodes[0]
			requireSeparation := func() {
				for caller, recipient := range map[*testNode]*testNode{original: copied, copied: original} {
					_, err := caller.getClientByAddress(recipient.self.PeerAddress).Poll(c.newContext(), &peerpb.PollRequest{})
					require.ErrorContains(t, err, "belongs to cluster")
				}
				staging.requireUndisturbed()
				c.requireUndisturbed()
				require.Equal(t, "n1:1", original.config.Transport.GetAddress(copied.self.ID))
				require.NotContains(t, copied.config.Transport.ListAddresses(), original.self.PeerAddress)
				state := c.waitUntilSettled()
				require.Equal(t, expected.Nodes, state.Nodes)
				require.Equal(t, expected.NextPurgeID, state.NextPurgeID)
			}

			_, err := copied.Update(c.newContext(), incrementPurgeID)
			requireCode(t, err, apierror.Unavailable, "`--moved-from n1:1`")
			requireCode(t, copied.recoverWithout("n2", "n3"), apierror.Unavailable, "`--moved-from n1:1`")
			requireCode(t, c.nodes[0].Fork(c.newContext(), omitted), apierror.InvalidArgument, "fork takes only copies")
			if len(omitted) > 0 {
				requireCode(t, copied.Fork(c.newContext(), nil), apierror.InvalidArgument, "n3 waits at an address")
			}
			requireSeparation()

			require.NoError(t, copied.Fork(c.newContext(), omitted))
			forkID := copied.getIncarnationID()
			require.NoError(t, copied.Fork(c.newContext(), omitted))
			staging.crashAll()
			staging.start().waitUntilRecorded()
			require.Equal(t, forkID, copied.getIncarnationID())
			_, err = copied.Update(c.newContext(), incrementPurgeID)
			require.NoError(t, err)

			added := staging.addNode()
			added.self.Name, added.self.PeerAddress, added.join = "added", "added:2", []string{"n1:1", "n1:2"}
			require.ErrorContains(t, added.start().waitForFailure(), "--join names two clusters")
			added.join = []string{"n1:2"}
			staging.start().waitUntilRecorded()
			require.NotContains(t, added.config.Transport.ListAddresses(), original.self.PeerAddress)
			requireSeparation()
		})
	}
}

func TestForkRefusesCopiesFromDifferentTimes(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.nodes[2].crash()
		olderDisk := c.nodes[1].fs.CrashClone(vfs.CrashCloneCfg{})
		for range 3 {
			_, err := c.waitForLeader().Update(c.newContext(), incrementPurgeID)
			require.NoError(t, err)
		}
		staging := c.copyNodes(2)
		staging.nodes[1].fs = olderDisk
		newer := staging.start().nodes[0]
		requireCode(t, newer.Fork(c.newContext(), []string{"n3"}), apierror.InvalidArgument, "the copies of n2 are older")
		require.NoError(t, newer.Fork(c.newContext(), []string{"n2", "n3"}))
		staging.requireUndisturbed()
	})
}

func TestMoveKeepsTheIncarnation(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		address         string
		join, movedJoin []string
	}{
		"the last node is found by its own join": {"n3:1", []string{"n2:2"}, []string{"n1:2"}},
		"the last node is found at its address":  {"n3:1", nil, []string{"n1:2"}},
		"the last node has moved too":            {"n3:2", []string{"n1:2"}, []string{"n1:2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3).initialize()
				firstID := c.nodes[0].getIncarnationID()
				c.crashAll()
				for _, node := range c.nodes[:2] {
					node.moveTo(node.self.Name+":2", test.movedJoin...).start()
				}
				c.waitUntilRecorded()
				c.nodes[2].moveTo(test.address, test.join...)
				require.Equal(t, firstID, c.start().waitUntilSettled().GetIncarnation().ID)

				// The flag of an earlier move declares no further one.
				c.nodes[0].crash()
				moved := c.nodes[1]
				moved.crash()
				moved.self.PeerAddress = "n2:3"
				require.ErrorContains(t, moved.start().CheckAttached(), "`--moved-from n2:2`")
				moved.crash()
				moved.movedFrom = "n2:2"
				moved.start()
				c.waitUntilRecorded()
			})
		})
	}
}

func TestLostNodeMeetsItsSuccessorWhicheverSideCalls(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		survivorAddress        string
		survivorJoin, lostJoin []string
	}{
		"at the survivor's recorded address": {survivorAddress: "n1:1"},
		"through the survivor's join":        {survivorAddress: "n1:2", survivorJoin: []string{"n2:1", "n3:1"}},
		"through the lost nodes' join":       {survivorAddress: "n1:2", lostJoin: []string{"n1:2"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3).initialize()
				c.crashAll()
				survivor, lost := c.nodes[0].moveTo(test.survivorAddress, test.survivorJoin...), c.nodes[1:]
				require.NoError(t, survivor.start().recoverWithout("n2", "n3"))
				survivor.crash()
				for _, node := range lost {
					node.join = test.lostJoin
					node.start()
				}
				c.waitUntilRecorded()
				survivor.start()
				for _, node := range lost {
					c.waitUntil(func(t *assert.CollectT) { require.Equal(t, survivor.getIncarnationID(), node.successorID.Load()) })
					require.Contains(t, node.discoverer.DescribeSuccessor(), test.survivorAddress)
				}
				time.Sleep(50 * c.pollInterval)
				for _, node := range c.nodes {
					require.Empty(t, node.failures, "a node would set its data aside")
				}
				require.Zero(t, survivor.successorID.Load())
			})
		})
	}
}

func TestAnonymousCallerInstallsNoMetadataOrAddress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		member, caller := c.nodes[0], c.addNode()
		caller.self.ID, caller.join = c.nodes[1].self.ID, nil
		c.nodes[1].crash()
		state := member.GetState().Clone()
		state.Version += 1000
		encoded, err := metadata.EncodeState(state)
		require.NoError(t, err)
		client := caller.start().getClientByAddress("n1:1")
		_, err = client.Publish(c.newContext(), newPublishRequest(encoded))
		require.ErrorContains(t, err, "belongs to cluster")
		_, err = client.Discover(c.newContext(), &peerpb.DiscoverRequest{Node: metadata.NewDescriptor(caller.self)})
		require.NoError(t, err)
		require.Equal(t, "n2:1", member.config.Transport.GetAddress(caller.self.ID))
	})
}

// startClusterOfFive returns five nodes that each have a replica of every shard.
func startClusterOfFive(t *testing.T) *testCluster {
	c := newTestCluster(t, 5)
	_, err := c.start().nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{Replicas: 5})
	require.NoError(t, err)
	c.waitUntilSettled()
	return c
}

func TestRecoveryResumesIfOnlyOneSurvivorHasEnteredItsIncarnation(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for name, test := range map[string]struct {
		coordinatorIndex int
		losesSecondNode  bool
	}{"at that survivor": {}, "at the other survivor": {coordinatorIndex: 1}, "without the other": {losesSecondNode: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c, lostNames := startClusterOfFive(t), []string{"n3", "n4", "n5"}
				c.crashAll()
				first, second := c.nodes[0].start(), c.nodes[1].start()
				originalID := first.getIncarnationID()
				interrupted := identity.Recover.PlanTransition(
					[]identity.Identity{first.GetIdentity(), second.GetIdentity()}, metadata.ListNodeIDs(first.GetState().Nodes[2:]), 7)
				require.NoError(t, first.EnterIncarnation(c.newContext(), originalID, interrupted))
				first.crash()
				first.start()
				_, err := first.serveJoin(c.newContext(), &peerpb.JoinRequest{Node: metadata.NewDescriptor(c.addNode().self)})
				requireCode(t, err, apierror.Unavailable, "repeat `lagbound recover n3 n4 n5")
				c.requireUndisturbed()

				if test.losesSecondNode {
					second.crash()
					lostNames = append(lostNames, second.self.Name)
				}
				require.NoError(t, c.nodes[test.coordinatorIndex].recoverWithout(lostNames...))
				c.waitUntilRecorded()
				incarnation := first.GetState().GetIncarnation()
				require.True(t, incarnation.Succeeds(originalID))
				require.Equal(t, test.losesSecondNode, incarnation.Succeeds(interrupted.ID))
				require.Equal(t, !test.losesSecondNode, incarnation.ID == interrupted.ID)

				interrupted.ID = 9
				require.ErrorContains(t, first.EnterIncarnation(c.newContext(), originalID, interrupted), "expected")
			})
		})
	}
}

func TestForkResumesAfterACrashAtAnyFileOperation(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		staging := c.copyNodes(3)
		first := staging.nodes[0]
		var crashedDisks []*vfs.MemFS
		first.beforeFileOperation = func() { crashedDisks = append(crashedDisks, first.fs.CrashClone(vfs.CrashCloneCfg{})) }
		var identities []identity.Identity
		for _, node := range staging.start().nodes {
			identities = append(identities, node.GetIdentity())
		}
		synctest.Wait()
		crashedDisks = nil
		transition := identity.Fork.PlanTransition(identities, nil, 7)
		require.NoError(t, first.EnterIncarnation(c.newContext(), first.getIncarnationID(), transition))
		staging.crashAll()
		require.NotEmpty(t, crashedDisks)

		for index, disk := range append(crashedDisks, first.fs) {
			staging = c.copyNodes(3)
			staging.nodes[0].fs = disk
			self := staging.start().nodes[0].GetIdentity()
			require.True(t, self.IsDetached || self.Incarnation.ID == transition.ID, "crash at operation %d", index)
			require.NoError(t, staging.nodes[index%2].Fork(c.newContext(), nil), "crash at operation %d", index)
			require.True(t, staging.waitUntilSettled().GetIncarnation().IsFork())
			staging.crashAll()
		}
	})
}

func TestUnfinishedForkHasNoPublicID(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		copied := c.copyNodes(2).start().nodes[0]
		self := copied.GetIdentity()
		transition := identity.Fork.PlanTransition([]identity.Identity{self}, nil, 7)
		require.NoError(t, copied.EnterIncarnation(c.newContext(), self.Incarnation.ID, transition))
		id, _ := copied.GetPublicIDs()
		require.Empty(t, id, "a client would keep it, and the repeat chooses another")

		require.NoError(t, copied.Fork(c.newContext(), []string{"n3"}))
		id, _ = copied.GetPublicIDs()
		require.NotEmpty(t, id)
		// A copy whose confirmation outlasts the command must not wait for the vacancy of n3.
		witnesses, _ := copied.GetCopyMetadata().ListMembers()
		require.ElementsMatch(t, []transport.NodeID{c.nodes[0].self.ID, c.nodes[1].self.ID}, witnesses)
	})
}
