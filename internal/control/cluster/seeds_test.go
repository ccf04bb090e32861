package cluster

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
)

func TestJoinNameWithSeveralAddresses(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		var isPublished atomic.Bool
		c.lookupHost = func(context.Context, string) ([]string, error) {
			if !isPublished.Load() {
				return nil, errors.New("no such host")
			}
			return []string{"n0", "n1", "n2", "n3"}, nil
		}
		join := []string{"headless:1"}
		for _, node := range c.nodes {
			node.join = join
		}
		c.start()
		isPublished.Store(true)
		c.initialize()
		c.addNode().join = join
		require.Len(t, c.start().waitUntilSettled().Nodes, 4)
	})
}

func TestJoinDoesNotWaitForAHungMembersHostName(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.lookupHost = func(_ context.Context, name string) ([]string, error) {
			return []string{strings.TrimSuffix(name, ".example")}, nil
		}
		c.initialize().nodes[2].crash()
		c.waitForLeader()
		hung := bufconn.Listen(connectionBufferBytes)
		defer hung.Close()
		c.listeners.Store("n3.example:1", hung)
		go func() {
			for _, err := hung.Accept(); err == nil; {
				_, err = hung.Accept()
			}
		}()
		added, startedAt := c.addNode(), time.Now()
		added.join = []string{"n1:1", "n3.example:1"}
		added.start()
		c.waitUntil(func(t *assert.CollectT) { require.NotNil(t, added.GetState()) })
		require.Less(t, time.Since(startedAt), discovery.SlowSeedTimeout)
	})
}
