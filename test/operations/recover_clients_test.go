package operations

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// sendBoundRequest reads the record a0 as a client of clusterID.
func sendBoundRequest(t *testing.T, node *localcluster.Node, clusterID string) (status int, header http.Header) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.GetURL("/v1/records/a0"), nil)
	require.NoError(t, err)
	request.Close = true
	request.Header.Set(lagboundv1.ClusterHeader, clusterID)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode, response.Header
}

func TestClientsFollowARecoveryAndNeverReturnToLostNodes(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	survivor, lost, config := c.nodes[0], c.nodes[1:], c.GetClientConfig()
	config.DisableRetries = true
	follower, formerID := clustertest.NewClient(t, config), c.client.GetClusterID()
	readRecord := func() error {
		_, err := follower.Get(newContext(t), &lagboundv1.GetRequest{Id: "a0"})
		return err
	}
	waitUntil(t, func(t *assert.CollectT) { require.NoError(t, readRecord()) })
	require.Equal(t, formerID, follower.GetClusterID())
	killNodes(lost...)
	c.recoverWithout(survivor, lost...)
	waitUntil(t, func(t *assert.CollectT) { require.NoError(t, readRecord()) })
	require.NotEqual(t, formerID, follower.GetClusterID())

	// A client of release 0.5.0 keeps its ID, and discards any response with another.
	status, header := sendBoundRequest(t, survivor, formerID)
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, formerID, header.Get(lagboundv1.ClusterHeader))
	require.Equal(t, follower.GetClusterID(), header.Get(lagboundv1.SuccessorHeader))

	survivor.Kill()
	startNodes(t, lost...)
	c.putRecords("unfenced", 10)
	waitUntil(t, func(t *assert.CollectT) {
		err := readRecord()
		assert.Error(c.t, err)
		require.ErrorContains(t, err, "the request is for cluster")
	})
	for range 10 {
		require.Error(t, readRecord())
	}
}
