package cluster

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/testtier"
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
	})
}

func TestReplacementsThatJoinOnlyEachOtherAreInvited(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5)
		_, err := c.start().nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{Replicas: 5})
		require.NoError(t, err)
		c.waitUntilSettled()
		for _, seed := range c.nodes[:2] {
			seed.crash()
			seed.wipe()
			seed.join = []string{"n1:1", "n2:1"}
		}
		c.start().waitUntilSettled()
	})
}

func TestEmptiedNodeAcceptsNoInvitationFromACopy(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.startCopy(2)
		emptied := c.nodes[2]
		emptied.crash()
		emptied.wipe()
		emptied.join, emptied.wasMemberOf = []string{"removed:1"}, func(*State) bool { return true }
		emptied.start()
		c.waitUntilSettled()
		require.False(t, emptied.acceptsInvitation("n1:2"))
	})
}

func TestReplacementIsInvitedIfJoinHasAStoppedMembersHostName(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5)
		c.lookupHost = func(_ context.Context, name string) ([]string, error) {
			return []string{strings.TrimSuffix(name, ".example")}, nil
		}
		_, err := c.start().nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{Replicas: 5})
		require.NoError(t, err)
		c.waitUntilSettled()
		c.nodes[1].crash()
		replacement := c.nodes[0]
		replacement.crash()
		replacement.wipe()
		replacement.join = []string{"n1:1", "n2.example:1"}
		replacement.start()
		c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, replacement.GetState()) })
	})
}

func TestSilentSeedMatchesAMembersResolvedHostName(t *testing.T) {
	m := &Manager{lifetime: t.Context()}
	m.config.LookupHost = func(_ context.Context, name string) ([]string, error) {
		return map[string][]string{"n1": {"192.0.2.1"}, "n1.example": {"192.0.2.1"}, "n2": {"192.0.2.2"}}[name], nil
	}
	state := &State{Nodes: []Node{{PeerAddress: "n1.example:1"}}}
	for seed, expected := range map[string]bool{"n1:1": true, "192.0.2.1:1": true, "n1:2": false, "n2:1": false} {
		require.Equal(t, expected, m.isMemberAddress(state, seed, Node{}), seed)
	}
}
