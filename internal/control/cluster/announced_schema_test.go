package cluster

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func incrementSchemaVersion(state *metadata.State) error {
	state.Schema.Version++
	return nil
}

func TestAnnouncedSchemaIsDiscoveredWithoutALeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4).initialize()
		voters := c.nodes[0].GetState().Metadata
		position := slices.IndexFunc(c.nodes, func(node *testNode) bool { return !voters.HasReplica(node.self.ID) })
		stale, others := c.nodes[position], slices.Delete(slices.Clone(c.nodes), position, position+1)
		stale.crash()
		expected, err := others[0].Update(c.newContext(), incrementSchemaVersion)
		require.NoError(t, err)
		others[1].crash()
		others[2].crash()
		time.Sleep(5 * time.Second) // A leader resigns.
		c.brokenLinks.Store([2]string{stale.self.PeerAddress, others[0].self.PeerAddress}, true)
		stale.start()
		// After a pause, a poll that the dead leader has left in a socket suspends the periodic discovery.
		stale.lastLeaderContact.Store(new(time.Now().Add(time.Hour)))
		time.Sleep(5 * time.Second)
		require.Less(t, stale.GetState().Schema.Version, expected.Schema.Version)
		c.brokenLinks.Clear()
		time.Sleep(5 * time.Second) // The pending dials time out.

		stale.config.Transport.AnnounceSchema(getSchemaStamp(expected))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = stale.Refresh(ctx)
		require.Error(t, err)
		require.Equal(t, expected.Schema.Version, stale.GetState().Schema.Version)
	})
}

func TestDiscoveryOfAnAnnouncedSchemaIsRepeatedDuringOneRefresh(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4).initialize()
		voters := c.nodes[0].GetState().Metadata
		position := slices.IndexFunc(c.nodes, func(node *testNode) bool { return !voters.HasReplica(node.self.ID) })
		stale, others := c.nodes[position], slices.Delete(slices.Clone(c.nodes), position, position+1)
		others[1].crash()
		others[2].crash()
		time.Sleep(10 * time.Second)                                  // A leader resigns.
		stale.lastLeaderContact.Store(new(time.Now().Add(time.Hour))) // This suspends the periodic discovery.
		time.Sleep(10 * time.Second)
		expected := others[0].GetState().Clone()
		expected.Version += 10
		expected.Schema.Version++
		encoded, err := metadata.EncodeState(expected)
		require.NoError(t, err)

		stale.config.Transport.AnnounceSchema(getSchemaStamp(expected))
		time.Sleep(RefreshTimeout / 3) // The first round finds nothing.
		require.NoError(t, others[0].adoptState(encoded))
		time.Sleep(RefreshTimeout / 2)
		require.Equal(t, expected.Schema.Version, stale.GetState().Schema.Version)
	})
}

func TestAnnouncedSchemaIsNotDiscoveredBesideALeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		leader := c.waitForLeader()
		followers := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == leader })
		undone := leader.GetState().Clone()
		undone.Version += 10
		undone.Schema.Version++
		encoded, err := metadata.EncodeState(undone)
		require.NoError(t, err)
		require.NoError(t, followers[0].adoptState(encoded))

		followers[1].config.Transport.AnnounceSchema(getSchemaStamp(undone))
		_, err = followers[1].Refresh(c.newContext())
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.Less(t, followers[1].GetState().Version, undone.Version)
	})
}
