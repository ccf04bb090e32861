package operations

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

func TestAnotherClusterAtTheSameAddressRefusesTheClient(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	config := c.GetClientConfig()
	config.DisableRetries = true
	firstClient := clustertest.NewClient(t, config)
	putRecord := func() error {
		response, err := firstClient.Write(newContext(t), &lagboundv1.WriteRequest{
			Operations: []*lagboundv1.Operation{{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "m1"}},
		})
		if err != nil {
			return err
		}
		return client.GetFirstError(response)
	}
	waitUntil(t, func(t *assert.CollectT) { require.NoError(t, putRecord()) })

	node := c.nodes[0]
	require.NoError(t, node.Stop(newContext(t)))
	node.DataDirectory = t.TempDir()
	require.NoError(t, node.Start())
	secondClient := clustertest.NewClient(t, c.GetClientConfig())
	_, err := secondClient.Init(newContext(t), &lagboundv1.InitRequest{Replicas: 1})
	require.NoError(t, err)

	waitUntil(t, func(t *assert.CollectT) {
		if err := putRecord(); err != nil {
			require.ErrorContains(t, err, "the request is for cluster")
			require.Equal(t, client.Unavailable, client.GetCode(err))
		}
	})
	_, err = secondClient.Get(newContext(t), &lagboundv1.GetRequest{Id: "m1"})
	require.Equal(t, client.NotFound, client.GetCode(err))
}
