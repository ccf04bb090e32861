package host

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

func TestNewLeaderServesReadsOnFullDisks(t *testing.T) {
	var isFull atomic.Bool
	c := newCluster(t)
	c.configure = func(_ nodeID, config *Config) {
		config.LacksDiskSpace = func(membership.GroupID) bool { return isFull.Load() }
	}
	c.start(threeNodes...)
	c.createGroup(testGroup, threeNodes...)
	c.requireAgreement(threeNodes)
	c.isolate(3)
	c.write("missed")
	c.requireAgreement([]nodeID{1, 2})
	lost := c.findLeader()
	isFull.Store(true)
	c.heal()
	c.isolate(lost)
	c.waitUntil("node 3 passes a read barrier", func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.getGroup(3).ReadBarrier(ctx)
		return err == nil
	})
	require.Contains(t, c.read(3), "missed")
}
