package faults

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRoundedWriteIsRecognizedThroughoutTheUpgrade(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 2, replicaCount: 1, binary: *previousBinary})
	c.postponeFinalization()
	c.requireCommand(*previousBinary, "embedding", "add", "half", "--dimensions", "1", "--element-type", "float16")
	putRecord := func(node *testNode, key, number string) string {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, "http://"+node.HTTPAddress+"/v1/records/a",
			strings.NewReader(`{"embeddings": {"half": [`+number+`]}}`))
		require.NoError(t, err)
		request.Header.Set("Idempotency-Key", key)
		response, err := c.processes.GetHTTPClient().Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(body)
	}
	const number = "2049.0000001"
	upgraded, previous := c.nodes[0], c.nodes[1]
	upgraded.restartKeepingData(currentBinary)
	c.WaitUntilRepaired()
	results := map[string]string{"k1": putRecord(previous, "k1", number), "k2": putRecord(upgraded, "k2", number)}
	requireSavedResults := func() {
		for key, expected := range results {
			require.Contains(t, expected, `"applied":true`)
			for _, node := range c.getNodes() {
				require.Equal(t, expected, putRecord(node, key, number), "%s on %s", key, node)
			}
		}
	}
	requireSavedResults()

	previous.restartKeepingData(currentBinary)
	c.requireCommand(currentBinary, "finalize-upgrade")
	c.waitUntilFinalized()
	c.WaitUntilRepaired()
	results["k3"] = putRecord(upgraded, "k3", number)
	requireSavedResults()
	require.Contains(t, putRecord(upgraded, "k1", "2053.0000001"), "KEY_REUSED")
	require.Contains(t, c.requireCommand(currentBinary, "get", "a", "--json"), "[2050]")
}
