package cluster

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/test/testtier"
)

// restartWithBrokenLinks restarts a follower of the metadata leader, without a link to the nodes that isCut selects.
func (c *testCluster) restartWithBrokenLinks(isCut func(*testNode) bool) *testNode {
	follower := c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool { return !node.IsLeader() })]
	for _, node := range c.nodes {
		if node != follower && isCut(node) {
			c.brokenLinks.Store([2]string{node.self.PeerAddress, follower.self.PeerAddress}, true)
			c.brokenLinks.Store([2]string{follower.self.PeerAddress, node.self.PeerAddress}, true)
		}
	}
	follower.crash()
	return follower.start()
}

func TestMetadataCallsPassABrokenLinkToTheLeader(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		leader := c.waitForLeader()
		follower := c.restartWithBrokenLinks((*testNode).IsLeader)
		for _, node := range []*testNode{follower, leader} {
			expectedID := leader.GetState().NextPurgeID + 1
			state, err := node.Update(c.newContext(), incrementPurgeID)
			require.NoError(t, err)
			require.Equal(t, expectedID, state.NextPurgeID)
			require.Empty(t, node.PublishAndWait(c.newContext(), pollTimeout))
			require.Len(t, node.CollectReports(c.newContext()), 3)
			_, err = node.Init(c.newContext(), &lagboundv1.InitRequest{})
			require.NoError(t, err)
		}
		require.True(t, leader.IsLeader())
	})
}

func TestUpdateWithoutAPathToTheLeaderIsRefusedBeforeItsDeadline(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		isolated := c.restartWithBrokenLinks(func(*testNode) bool { return true })
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		_, err := isolated.Update(ctx, incrementPurgeID)
		require.Equal(t, apierror.Unavailable, apierror.From(err, apierror.OutcomeUnknown).Code)
		require.NoError(t, ctx.Err())
	})
}
