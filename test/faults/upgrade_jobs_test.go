package faults

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// W900
func TestIdempotentJobsAreAnnouncedOnlyAfterTheFinalization(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 1, replicaCount: 1, binary: *previousBinary})
	c.postponeFinalization()
	node := c.nodes[0]
	readHeader := func() string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/v1/routes", nil)
		require.NoError(t, err)
		response, err := c.processes.GetHTTPClient().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		return response.Header.Get(lagboundv1.IdempotentJobsHeader)
	}
	node.restartKeepingData(currentBinary)
	c.WaitUntilRepaired()
	require.Empty(t, readHeader(), "the node can still return to the previous release")

	c.requireCommand(currentBinary, "finalize-upgrade")
	c.waitUntilFinalized()
	require.Equal(t, "true", readHeader())
}
