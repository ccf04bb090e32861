package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestMemberFollowsANodeThatHasMovedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, statemachine.Version4)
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
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startClusterOfVersion(t, statemachine.Version4)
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
