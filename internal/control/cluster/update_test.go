package cluster

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestUpdatesWaitForASilentNodeConcurrently(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		silent := c.nodes[2]
		silent.crash()
		c.listeners.Store(silent.self.PeerAddress, startSilentListener(t))
		leader := c.waitForLeader()

		// The clock is simulated, so the durations consist only of timeouts.
		measureUpdates := func(updateCount int) time.Duration {
			start := time.Now()
			concurrent.RunParallel(updateCount, func(i int) {
				id := metadata.NewRequestID(fmt.Sprintf("index/%d/%d", updateCount, i), 1)
				_, err := leader.Update(metadata.WithRequestID(c.newContext(), id, leader.GetState()), incrementPurgeID)
				assert.NoError(t, err)
			})
			return time.Since(start)
		}
		require.Positive(t, measureUpdates(1))
		require.Less(t, measureUpdates(32), 2*pollTimeout)
	})
}
