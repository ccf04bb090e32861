package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestNewNodeAtAMembersAddressFollowsItsOwnJoin(t *testing.T) {
	t.Parallel()
	c, staging := newTestCluster(t, 3).initialize(), newTestCluster(t, 2)
	member, namesake, seed := c.nodes[1], staging.nodes[1], staging.nodes[0]
	member.crash()
	seed.self.PeerAddress = "staging:1"
	seed.join, namesake.join = []string{"staging:1", "n2:1"}, []string{"staging:1", "n2:1"}
	staging.connectTo(c, "")
	namesake.start()
	c.connectTo(staging, "")

	// The node's own loop may take one invitation, and then blocks in its join.
	for round := range 3 {
		_, err := c.nodes[0].getClientByAddress("n2:1").Discover(
			c.newContext(), c.nodes[0].newDiscoverRequest(c.nodes[0].GetState(), "n2:1"))
		require.NoError(t, err)
		require.NoError(t, namesake.seekCluster(round))
	}
	require.Nil(t, namesake.GetState())
	created, err := seed.start().Init(staging.newContext(), &lagboundv1.InitRequest{Replicas: 2})
	require.NoError(t, err)
	require.True(t, created)
	require.NotNil(t, c.nodes[0].GetState().FindNode(member.self.ID))
}
