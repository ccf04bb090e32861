package cluster

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/test/testtier"
)

func (c *testCluster) addSpare() *testNode {
	spare := c.addNode()
	spare.self.IsSpare = true
	return spare
}

func (c *testCluster) incrementPurgeID(count int) {
	for range count {
		_, err := c.nodes[0].Update(c.newContext(), incrementPurgeID)
		require.NoError(c.t, err)
	}
}

// H444. The later node is an ordinary one, a spare, or a spare that is in the copied metadata.
func TestRollbackOfTheClusterIgnoresLaterNodes(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for seed := range uint64(18) {
		synctest.Test(t, func(t *testing.T) {
			random, c := rand.New(rand.NewPCG(seed, 0)), newTestCluster(t, 3).initialize()
			restored := c.nodes[:3:3]
			if seed%3 == 0 {
				c.addSpare()
			}
			expectedID := c.start().waitUntilSettled().NextPurgeID
			c.crashAll()
			var copies []*vfs.MemFS
			for _, node := range restored {
				copies = append(copies, node.fs.CrashClone(vfs.CrashCloneCfg{}))
			}
			if seed%3 != 0 {
				c.addNode().self.IsSpare = seed%3 == 1
			}
			later := c.start().nodes[3]
			c.waitUntilSettled()
			time.Sleep(5 * time.Second)
			c.incrementPurgeID(3)
			c.waitUntilSettled()
			for i, node := range restored {
				node.crash()
				node.fs = copies[i]
			}
			if random.IntN(2) == 0 {
				later.crash()
			}

			for _, index := range random.Perm(4) {
				if node := c.nodes[index]; node.stop == nil {
					node.start()
				}
				time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
			}
			c.waitUntil(func(t *assert.CollectT) { require.ErrorContains(t, later.CheckAttached(), "lagbound reset") })
			c.incrementPurgeID(1)
			c.requireUndisturbed()
			for _, node := range restored {
				require.Equal(t, expectedID+1, node.GetState().NextPurgeID, "seed %d", seed)
			}
		})
	}
}

// A node that has missed a join must still find the current metadata, and must not be recovered without its holder.
func TestNewerStateOfAnUnknownNodeNeedsALeader(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		lagging := c.nodes[0]
		lagging.crash()
		spare := c.addSpare()
		spare.join = []string{"n2:1"}
		spare.start()
		c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, spare.GetState()) })
		c.nodes[1].crash()
		c.nodes[2].crash()
		lagging.start()
		c.waitUntil(func(t *assert.CollectT) { require.Contains(t, lagging.discoverer.DescribeNewerNode(), "n4") })
		requireCode(t, lagging.recoverWithout("n2", "n3"), apierror.InvalidArgument, "run `lagbound recover` there")
		require.NoError(t, spare.recoverWithout("n2", "n3"))
		c.waitUntilRecorded()
		require.NoError(t, spare.CheckAttached())
	})
}
