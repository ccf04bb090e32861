package operations

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestDryRunCountsAPauseAsTimeWithoutALeader(t *testing.T) {
	t.Parallel()
	const pauseDuration = 4 * time.Second
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.requireHealthy(0)
	require.NoError(t, c.nodes[0].Signal(syscall.SIGSTOP))
	c.putRecords("a", 100)
	time.Sleep(pauseDuration)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	require.NoError(t, c.nodes[0].Signal(syscall.SIGCONT))
	var response *lagboundv1.RecoverResponse
	waitUntil(t, func(t *assert.CollectT) {
		var err error
		response, err = c.client.Recover(newContext(c.t), &lagboundv1.RecoverRequest{LostNodes: []string{"n2", "n3"}})
		require.NoError(t, err)
	})
	require.Len(t, response.Shards, 3)
	for _, shard := range response.Shards {
		require.GreaterOrEqual(t, shard.GetLeaderlessMs(), uint64(pauseDuration.Milliseconds()))
	}
}

func TestSoleSurvivorClearsTheExpirySchedule(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor := c.nodes[0]
	requireSuccess(t, "expiry", "set", "expires_at", "--every", "1h", "--endpoints", survivor.GRPCAddress)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	c.recoverWithout(survivor, c.nodes[1:]...)
	requireSuccess(t, "expiry", "clear", "--endpoints", survivor.GRPCAddress)
	status, err := c.client.Status(newContext(t), &lagboundv1.StatusRequest{Linearizable: true})
	require.NoError(t, err)
	require.Nil(t, status.Expiry)
}
