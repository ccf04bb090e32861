package operations

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// With this lag bound, the survivor's replicas keep serving, although the others may have committed more.
func TestStatusOfAMinorityHasNoRecordCount(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{NodeCount: 3})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{LagBoundMs: 60_000, Schema: &lagboundv1.Schema{Dimensions: 2}})
	require.NoError(t, err)
	c.putRecords("a", 20)
	c.requireHealthy(20)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	output := requireSuccess(t, "status", "--endpoints", c.nodes[0].GRPCAddress)
	require.Regexp(t, `Records +unknown\n`, output)
	require.Contains(t, output, "record_count leaves out 3 of 3 shards")
	require.Regexp(t, `Tombstones +0, but unknown on 2 of 3 nodes`, output)
}

func TestStatusShowsALagAboveTheBound(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 20)
	c.requireHealthy(20)
	c.nodes[1].Kill()
	c.nodes[2].Kill()
	waitUntil(t, func(collect *assert.CollectT) {
		status, err := c.client.Status(t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(collect, err)
		require.Greater(collect, status.MaxIndexLagMs, status.LagBoundMs)
	})
	output := requireSuccess(t, "status", "--endpoints", c.nodes[0].GRPCAddress)
	require.Contains(t, output, "exceed the lag bound")
	require.Regexp(t, `n1 \(recovering, \d{4,} ms\)`, output)
}
