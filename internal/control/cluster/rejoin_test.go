package cluster

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/test/testtier"
)

// copyLastNode returns a stopped copy of the stopped n4 at address.
func (c *testCluster) copyLastNode(address string) *testNode {
	copied := c.copyNodes(4).nodes[3]
	copied.self.PeerAddress = address
	return copied
}

// replaceLastNode starts an empty n4 at address, and returns the stopped machine of the former one.
func (c *testCluster) replaceLastNode(address string) *testNode {
	former, member := c.copyLastNode("n4:1"), c.nodes[3]
	member.wipe()
	member.self.PeerAddress = address
	member.start()
	c.waitUntilSettled()
	return former
}

// listOutsiders returns functions that take a cluster whose n4 is stopped, and return a stopped
// directory of n4 which is not the member's. L440, L451 and H452 are the first three.
func listOutsiders(t *testing.T) []func(c *testCluster) *testNode {
	return []func(c *testCluster) *testNode{
		func(c *testCluster) *testNode { return c.copyLastNode("n4:2") },
		func(c *testCluster) *testNode {
			c.crashAll()
			staging := c.copyNodes(4)
			staging.nodes[0].join = append(staging.nodes[0].join, "n4:2")
			require.NoError(t, staging.start().nodes[0].Fork(c.newContext(), nil))
			staging.waitUntilRecorded()
			staging.crashAll()
			c.start().waitUntilSettled()
			return staging.nodes[3]
		},
		func(c *testCluster) *testNode { return c.replaceLastNode("n4:2") },
		func(c *testCluster) *testNode { // The replacement has the address that the former machine has moved from.
			former := c.replaceLastNode("n4:1")
			return former.moveTo("n4:2")
		},
		func(c *testCluster) *testNode { // Both machines advertise one DNS name, which leads to the replacement.
			former := c.replaceLastNode("n4:1")
			former.listenAddress = "unlisted:1"
			return former
		},
		func(c *testCluster) *testNode { // The member has moved, and its old directory starts again.
			former := c.copyLastNode("n4:1")
			c.nodes[3].moveTo("n4:2", "n1:1").start()
			c.waitUntilRecorded()
			return former
		},
		func(c *testCluster) *testNode {
			require.NoError(t, c.nodes[0].Decommission(c.newContext(), "n4"))
			former := c.copyLastNode("n4:1")
			c.nodes = c.nodes[:3]
			return former
		},
	}
}

func TestNodeThatSetsItsDataAsideReplacesOnlyItself(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	kindCount := uint64(len(listOutsiders(t)))
	for seed := range 4 * kindCount {
		synctest.Test(t, func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 0)), newTestCluster(t, 4).initialize()
			member := c.nodes[3]
			member.crash()
			outsider := listOutsiders(t)[seed%kindCount](c)
			member.crash()
			outsider.setDataAside()
			if seed >= 3*kindCount { // The damage includes the metadata.
				outsider.former = &metadata.FormerMembership{NodeID: outsider.former.NodeID, MovedFrom: outsider.movedFrom}
			}
			outsider.join = []string{"n1:1", "n2:1", "n3:1"}[random.IntN(3):]
			if seed < kindCount {
				outsider.join = []string{outsider.self.PeerAddress}
			}
			expected := metadata.ListNodeIDs(c.nodes[0].GetState().Nodes)
			outsider.start()
			time.Sleep(5*time.Second + time.Duration(random.Int64N(int64(5*time.Second))))
			require.Empty(t, outsider.failures, "seed %d", seed)
			require.Nil(t, outsider.GetState(), "seed %d", seed)
			require.Equal(t, expected, metadata.ListNodeIDs(c.nodes[0].GetState().Nodes), "seed %d", seed)
			if len(outsider.join) > 1 {
				require.Error(t, outsider.discoverer.GetRejoinError(), "seed %d", seed)
			}
			if len(c.nodes) < 4 {
				return
			}

			member.setDataAside()
			member.start()
			c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, member.GetState()) })
			c.waitUntilSettled()
			require.Nil(t, outsider.GetState(), "seed %d", seed)
		})
	}
}

func TestOutdatedNodeRejoinsAtTheAddressOfADeclaredMove(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		moved := c.nodes[2]
		moved.crash()
		moved.moveTo("n3:2", "n1:1").setDataAside()
		c.start().waitUntilSettled()
	})
}
