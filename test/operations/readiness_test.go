package operations

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/test/clustertest"
)

func TestDestinationsStayReadyIfTheSourceOfTheirMovesFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{NodeCount: 4, Arguments: []string{"--snapshot-rate", "1MiB"}})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Replicas: 1, Shards: 4, Schema: &lagboundv1.Schema{Dimensions: 2}})
	require.NoError(t, err)
	c.putRandomPayloads(800) // They make a move last 8 s.
	for _, process := range c.nodes {
		require.NoError(t, process.WaitUntilReady(newContext(t)))
	}
	source, others := c.nodes[3], c.nodes[:3]
	state, err := node.ReadClusterState(source.DataDirectory)
	require.NoError(t, err)
	sourceID := state.FindNodeByName(source.Name).ID

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go c.client.Decommission(ctx, &lagboundv1.DecommissionRequest{Name: source.Name}) //nolint:errcheck // The source fails before it ends.
	for _, process := range others {
		waitForState(t, process, func(shard metadata.Shard) bool { return !slices.Contains(shard.Target, sourceID) })
	}
	source.Kill()
	// Each node checks its shards twice a second.
	for range 3 * time.Second / clustertest.PollInterval {
		for _, process := range others {
			_, body := c.sendRequest(http.MethodGet, process.GetURL("/readyz"), "", "")
			require.NotContains(t, body, "serves that shard", process.Name)
		}
		time.Sleep(clustertest.PollInterval)
	}
}
