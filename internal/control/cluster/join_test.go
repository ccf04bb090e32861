package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestNodeJoinsThroughASeedWithAHungDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		hung := c.listFollowers()[0]
		hung.blockStateWrites()
		_, err := c.waitForLeader().Update(c.newContext(), incrementPurgeID)
		require.NoError(t, err)
		joiner := c.addNode()
		joiner.join = []string{hung.self.PeerAddress}
		joiner.start()
		c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, joiner.GetState()) })
	})
}

func TestNodeJoinsThroughAnotherSeedAfterAFailure(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		leader := c.waitForLeader()
		isolated := c.restartWithBrokenLinks(func(*testNode) bool { return true })
		joiner := c.addNode()
		joiner.join = []string{isolated.self.PeerAddress, leader.self.PeerAddress}
		// Discovery selects the seed that answers last.
		joiner.writeDelays = map[string]time.Duration{isolated.self.PeerAddress: 10 * time.Millisecond}
		joiner.start()
		c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, joiner.GetState()) })
	})
}
