package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestNewNodeAtAMembersAddressFollowsItsOwnJoin(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c, staging := newTestCluster(t, 3).initialize(), newTestCluster(t, 2)
		member, namesake, seed := c.nodes[1], staging.nodes[1], staging.nodes[0]
		member.crash()
		seed.self.PeerAddress = "staging:1"
		seed.join, namesake.join = []string{"staging:1", "n2:1"}, []string{"staging:1", "n2:1"}
		staging.connectTo(c, "")
		namesake.start()
		c.connectTo(staging, "")

		for range 3 {
			_, err := c.nodes[0].getClientByAddress("n2:1").Discover(c.newContext(), &peerpb.DiscoverRequest{
				Node: metadata.NewDescriptor(c.nodes[0].self), StateVersion: c.nodes[0].getStateVersion(),
				IncarnationId: c.nodes[0].getIncarnationID(),
			})
			require.NoError(t, err)
			staging.requireUndisturbed()
		}
		require.Nil(t, namesake.GetState())
		created, err := seed.start().Init(staging.newContext(), &lagboundv1.InitRequest{Replicas: 2})
		require.NoError(t, err)
		require.True(t, created)
		require.NotNil(t, c.nodes[0].GetState().FindNode(member.self.ID))
	})
}

func TestEmptiedNodeJoinsItsFormerMembersOnlyInTheirIncarnation(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		emptied := c.nodes[2]
		c.crashAll()
		require.NoError(t, c.copyNodes(1).start().nodes[0].Fork(c.newContext(), []string{"n2", "n3"}))
		emptied.setDataAside()
		// The fork has taken the address of a member.
		emptied.join, emptied.former.MemberAddresses[0] = []string{"removed:1"}, "n1:2"
		emptied.start()
		c.requireUndisturbed()
		require.Nil(t, emptied.GetState())
		c.start().waitUntilSettled()
	})
}

func TestEmptyNodePrefersASuccessorToALostNodeInItsJoin(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		survivor, emptied := c.nodes[0].start(), c.nodes[2]
		require.NoError(t, survivor.recoverWithout("n2", "n3"))
		emptied.wipe()
		emptied.join = []string{"n2:1", "n1:1"}
		c.start().waitUntil(func(t *assert.CollectT) { require.NotNil(t, emptied.GetState()) })
		require.Equal(t, survivor.getIncarnationID(), emptied.getIncarnationID())
	})
}
