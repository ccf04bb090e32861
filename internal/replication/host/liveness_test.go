package host

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
)

func TestLeaderThatReceivesNothingIsReplaced(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.moveLeader(1)
	c.requireAgreement(threeNodes)
	leader := c.getGroup(1)
	c.block(2, 1)
	c.block(3, 1)
	c.waitUntil("the leader that receives nothing is replaced", func() bool {
		return c.findLeader() > 1 && !leader.GetStatus().IsLeader
	})
	c.write("value")
}

func TestBlockedLogReadDoesNotBlockTheLeader(t *testing.T) {
	var isArmed, isBlocked atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	c := newCluster(t)
	c.configure = func(node nodeID, config *Config) {
		config.RetainedLogBytes = 0
		config.FS = faultinject.InterceptFS(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if node != 3 && isArmed.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".wal") {
				isBlocked.Store(true)
				<-resumed
			}
			return nil
		}))
	}
	c.start(threeNodes...)
	c.createGroup(testGroup, threeNodes...)
	c.requireAgreement(threeNodes)
	c.isolate(3)
	for i := range 20 {
		c.write(fmt.Sprint("missed", i))
	}
	c.requireAgreement([]nodeID{1, 2})
	isArmed.Store(true)
	c.heal()
	c.waitUntil("the leader reads its log for node 3", isBlocked.Load)
	c.write("written during the read")
	resume()
	c.requireAgreement(threeNodes)
}

func TestBarrierIsReusedOnlyIfSentAfterTheRequestBegan(t *testing.T) {
	c := startCluster(t, threeNodes...)
	c.requireAgreement(threeNodes)
	g, before := c.getGroup(2), time.Now()
	_, err := g.ReadBarrier(t.Context())
	require.NoError(t, err)
	reused, isSent := g.JoinBarrier(before)
	require.True(t, isSent && reused.IsDone())

	c.isolate(2)
	c.write("missed")
	pending, isSent := g.JoinBarrier(time.Now())
	require.False(t, isSent)
	g.host.SendBarriers(time.Now(), true)
	require.False(t, pending.IsDone())
	c.heal()
	_, err = pending.Wait(t.Context())
	require.NoError(t, err)
	require.Contains(t, c.read(2), "missed")
}
