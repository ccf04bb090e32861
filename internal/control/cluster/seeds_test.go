package cluster

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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

func TestResolveSeedOmitsTheOnlyAddressOfAnIPVersion(t *testing.T) {
	m := &Manager{config: Config{LookupHost: func(context.Context, string) ([]string, error) {
		return []string{"2001:db8::1", "192.0.2.1", "2001:db8::2"}, nil
	}}}
	addresses, err := m.resolveSeed(t.Context(), "headless:7")
	require.NoError(t, err)
	require.Equal(t, []string{"[2001:db8::1]:7", "[2001:db8::2]:7"}, addresses)
}
