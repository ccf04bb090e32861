package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestMemberFollowsANodeThatHasMovedAgain(t *testing.T) {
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
		c.nodes[0].crash()
		moved, unmoved := c.nodes[1], c.nodes[2]
		moved.crash()
		moved.self.PeerAddress = "n2:3"
		for _, node := range []*testNode{moved, unmoved} {
			node.join = []string{"n2:3", "n3:1"}
			node.start()
		}
		c.waitUntilRecorded()
		_, err := unmoved.Refresh(c.newContext())
		require.NoError(t, err)
	})
}

func TestOriginalIgnoresARecoveredCopyInItsJoin(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		staging, original := c.startCopy(2), c.nodes[2]
		// With n2 down, the read makes n3 a witness of the log of n1.
		c.nodes[1].crash()
		_, err := original.Refresh(c.newContext())
		require.NoError(t, err)
		c.nodes[0].crash()
		original.crash()
		staging.nodes[0].recordLoss(original.self)
		original.join = []string{"n1:2"}
		c.nodes[1].start()
		original.start()
		c.waitUntilRecorded()
		_, err = original.discoverNode(c.newContext(), "n1:2")
		require.ErrorContains(t, err, "lacks part of its log")
	})
}

func TestRecoveredCopyInvitesNoOriginalAtALearnedAddress(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		copied, original := c.startCopy(2).nodes[0], c.nodes[2]
		recovered := copied.GetState().Clone()
		recovered.Nodes = []Node{*recovered.FindNode(copied.self.ID)}
		recovered.LostNodes = []transport.NodeID{c.nodes[1].self.ID, original.self.ID}
		peer, err := copied.inspectAddress(c.newContext(), original.self.PeerAddress)
		require.NoError(t, err)
		err = copied.discoverOtherIncarnation(c.newContext(), recovered, peer.address, peer)
		require.False(t, original.isInvitedBy(recovered))
		require.ErrorContains(t, err, "--join names no node of its cluster")
	})
}

func TestCopyWithoutAnIncarnationIsNoNodeThatMissedAMove(t *testing.T) {
	t.Parallel()
	moved := &State{Nodes: []Node{{ID: 1}}, Incarnations: []Incarnation{{ID: 5}}}
	recovered := &encodedState{State: &State{Nodes: []Node{{ID: 1, PeerAddress: "n1:1"}}}}
	require.True(t, moved.hasKeptAddress(inspection{node: Node{ID: 1, PeerAddress: "n1:1"}, state: recovered}))
	require.False(t, moved.hasKeptAddress(inspection{node: Node{ID: 1, PeerAddress: "n1:2"}, state: recovered}))
}

func TestEmptyNodeWaitsForALostNodeOnlyIfTheRecoveredClusterSeeksIt(t *testing.T) {
	t.Parallel()
	survivor, lost := Node{ID: 1, PeerAddress: "n1:1"}, Node{ID: 2, PeerAddress: "n2:1"}
	otherLost, replacement := Node{ID: 3, PeerAddress: "n3:1"}, Node{ID: 4, PeerAddress: "n3:2"}
	original := &State{ClusterID: 1, Nodes: []Node{survivor, lost, otherLost}, Metadata: Shard{Members: []transport.NodeID{1, 2, 3}}}
	survivor.PeerAddress = "n1:2"
	recovered := &State{
		ClusterID: 1, Nodes: []Node{survivor, replacement}, LostNodes: []transport.NodeID{2, 3}, Incarnations: []Incarnation{{ID: 5}},
	}
	returned := inspection{node: lost, state: &encodedState{State: original}, address: "alias:1"}
	for seed, expected := range map[string]bool{"n2:1": true, "n3:1": true, "alias:1": true, "n1:2": false} {
		for _, node := range recovered.Nodes {
			member := inspection{node: node, state: &encodedState{State: recovered}, seeds: []string{seed}}
			require.Equal(t, expected, returned.mayFollow(member), "node %d with --join %s", node.ID, seed)
		}
	}
}

func TestNodeThatEntersAnIncarnationNeverListsItsFormerAddresses(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		node, isEntering, checkCount := c.nodes[0], false, 0
		node.beforeFileOperation = func() {
			if isEntering {
				checkCount++
				assert.Empty(t, node.listMemberAddresses(), "file operation %d", checkCount)
			}
		}
		node.self.PeerAddress, node.join = "n1:2", nil
		next := node.start().newIncarnationState().Clone()
		// This member has entered the incarnation at its former address.
		unmoved := c.nodes[1].self
		next.FindNode(unmoved.ID).PeerAddress = unmoved.PeerAddress
		encoded, err := encodeState(next)
		require.NoError(t, err)
		synctest.Wait()
		isEntering = true
		require.NoError(t, node.adoptState(encoded))
		isEntering = false
		require.Positive(t, checkCount)
		require.Equal(t, unmoved.PeerAddress, node.config.Transport.GetAddress(unmoved.ID))
	})
}

func TestFetchingAStampDoesNotCountAsAnAcceptedStream(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 2).start()
		caller, recipient := c.nodes[0], c.nodes[1]
		_, err := caller.host.FetchWitnessedStamp(c.newContext(), recipient.self.ID, recipient.self.PeerAddress)
		require.NoError(t, err)
		require.False(t, recipient.host.HasAcceptedStream(caller.self.ID))
		c.addNode()
		c.initialize().waitUntil(func(t *assert.CollectT) { require.True(t, recipient.host.HasAcceptedStream(caller.self.ID)) })
	})
}

func TestOriginalIgnoresAPeerThatIsSettingItsDataAside(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		retired, original := c.nodes[1].start(), c.nodes[2]
		recovered := retired.newIncarnationState().Clone()
		recovered.recordRecovery([]transport.NodeID{retired.self.ID, original.self.ID}, nil)
		encoded, err := encodeState(recovered)
		require.NoError(t, err)
		require.NoError(t, retired.adoptState(encoded))
		original.join = []string{retired.self.PeerAddress}
		_, err = original.start().discoverNode(c.newContext(), retired.self.PeerAddress)
		require.Empty(t, original.failures)
		require.ErrorContains(t, err, "is a lost node")
		require.ErrorContains(t, original.inspectMovedSurvivors(original.join), "it has left its cluster")
		require.Empty(t, original.failures)
	})
}
