package operations

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

// successorMessage is in the log of a node that restarts because a recovery has given it up.
const successorMessage = "has given this node up"

func startClusterWithRecords(t *testing.T) *testCluster {
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 10)
	c.requireHealthy(10)
	return c
}

// connectTo returns the cluster that consists of nodes, with a new client.
func (c *testCluster) connectTo(nodes ...*localcluster.Node) *testCluster {
	config := c.GetClientConfig()
	config.Endpoints = nil
	for _, node := range nodes {
		config.Endpoints = append(config.Endpoints, node.GRPCAddress)
	}
	return &testCluster{Cluster: c.Cluster, t: c.t, nodes: nodes, client: clustertest.NewClient(c.t, config)}
}

func listPeerAddresses(nodes ...*localcluster.Node) (addresses []string) {
	for _, node := range nodes {
		addresses = append(addresses, node.PeerAddress)
	}
	return addresses
}

// newNamesake returns a stopped node with the name of node, on an empty directory of another machine.
// Its --join names only itself.
func newNamesake(t *testing.T, node *localcluster.Node) *localcluster.Node {
	namesake := newCluster(t, localcluster.Config{NodeCount: 1}).nodes[0]
	namesake.Name = node.Name
	return namesake
}

// newCopiedNode is newNamesake on a copy of the directory of node.
func newCopiedNode(t *testing.T, node *localcluster.Node) *localcluster.Node {
	copied := newNamesake(t, node)
	copied.DataDirectory = copyDataDirectory(t, node)
	return copied
}

// newMovedNode is newCopiedNode with the declaration that node has moved.
func newMovedNode(t *testing.T, node *localcluster.Node) *localcluster.Node {
	moved := newCopiedNode(t, node)
	moved.Arguments = append(moved.Arguments, "--moved-from", node.PeerAddress)
	return moved
}

// startNodes waits until nodes serve their addresses, but not until they are ready.
func startNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
	for _, node := range nodes {
		waitUntil(t, func(collect *assert.CollectT) {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, node.GetURL("/readyz"), nil)
			require.NoError(collect, err)
			request.Close = true
			response, err := http.DefaultClient.Do(request)
			require.NoError(collect, err)
			require.NoError(collect, response.Body.Close())
		})
	}
}

func killNodes(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
}

func restartWithJoin(t *testing.T, node *localcluster.Node, join ...*localcluster.Node) {
	node.Kill()
	node.Join = listPeerAddresses(join...)
	startNodes(t, node)
}

// startReplacements replaces n2 and n3 of the recovered cluster of survivor on other machines, and returns that cluster.
func (c *testCluster) startReplacements(survivor *localcluster.Node) *testCluster {
	recovered := c.connectTo(survivor, newNamesake(c.t, c.nodes[1]), newNamesake(c.t, c.nodes[2]))
	for _, node := range recovered.nodes[1:] {
		restartWithJoin(c.t, node, survivor)
	}
	waitForRecordedRepair(c.t, recovered.nodes...)
	return recovered
}

// waitUntilNotReady waits until /readyz of node gives a reason that contains expected.
func (c *testCluster) waitUntilNotReady(node *localcluster.Node, expected string) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		status, body := c.sendRequest(http.MethodGet, node.GetURL("/readyz"), "", "")
		require.Equal(t, http.StatusServiceUnavailable, status, body)
		require.Contains(t, body, expected)
	})
}

// requireNoReadOrWrite requires that node neither reads nor writes a record.
func (c *testCluster) requireNoReadOrWrite(node *localcluster.Node) {
	c.t.Helper()
	for method, request := range map[string]string{http.MethodGet: "", http.MethodPut: "{}"} {
		status, body := 0, ""
		waitUntil(c.t, func(t *assert.CollectT) {
			status, body = c.sendRequest(method, node.GetURL("/v1/records/refused"), "", request)
			require.NotZero(t, status, "the node may be restarting: %s", body)
		})
		require.Equal(c.t, http.StatusServiceUnavailable, status, body)
	}
}

// requireStopped waits until each of lost has met a successor, and requires that it serves nothing and keeps its data.
func (c *testCluster) requireStopped(lost ...*localcluster.Node) {
	c.t.Helper()
	for _, node := range lost {
		waitForLog(c.t, node, "(?s)"+successorMessage+".*msg=started")
		c.waitUntilNotReady(node, "run `lagbound reset`")
	}
	for _, node := range lost {
		c.requireNoReadOrWrite(node)
		require.Empty(c.t, listRetired(c.t, node, ""))
		require.Equal(c.t, 1, strings.Count(readFile(c.t, node.LogPath), successorMessage))
	}
}

// resetAndJoin follows docs/operations/incidents.md to reuse lost nodes.
func resetAndJoin(t *testing.T, survivor *localcluster.Node, lost ...*localcluster.Node) {
	t.Helper()
	for _, node := range lost {
		node.Kill()
		require.Contains(t, requireSuccess(t, "reset", "--data-dir", node.DataDirectory), "reset-")
		// The other lost nodes may still run on their data.
		restartWithJoin(t, node, append(lost[:len(lost):len(lost)], survivor)...)
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
}

func requireResetStore(t *testing.T, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "reset-*", "store"))
		require.NoError(t, err)
		require.Len(t, paths, 1, "the only copy of the lost writes is kept")
	}
}
