package operations

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// waitUntilCopyAwaits waits until the readiness of node names a list of awaited nodes that matches pattern.
func (c *testCluster) waitUntilCopyAwaits(node *localcluster.Node, pattern string) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		_, body := c.sendRequest(http.MethodGet, node.GetURL("/readyz"), "", "")
		require.Regexp(t, "the node waits for "+pattern+" to confirm", body)
	})
}

func TestCopyOfTheSoleSurvivorNeedsItsPeersOrARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 10)
	c.requireHealthy(10)
	for _, node := range lost {
		node.Kill()
	}
	c.recoverWithout(survivor, lost...)
	require.NoError(t, survivor.Stop(newContext(t)))
	replaceDirectory(t, survivor.DataDirectory, copyDataDirectory(t, survivor))
	require.NoError(t, survivor.SimulateReboot())
	require.NoError(t, survivor.Start())

	waitUntil(t, func(t *assert.CollectT) {
		_, body := c.sendRequest(http.MethodGet, survivor.GetURL("/readyz"), "", "")
		require.Contains(t, body, "run `lagbound recover --accept-data-loss`")
	})
	status, body := c.sendRequest(http.MethodGet, survivor.GetURL("/v1/records/a0"), "", "")
	require.Equal(t, http.StatusServiceUnavailable, status, body)

	c.recoverWithout(survivor, lost...)
	c.replaceDisks(lost...)
	c.requireHealthy(10)
}

func TestCopyWithoutReplicasDoesNotConfirmItself(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{NodeCount: 4})
	witness, leaving, restored := c.nodes[0], c.nodes[2], c.nodes[3]
	for _, node := range c.nodes[:3] {
		require.NoError(t, node.Start())
	}
	waitUntil(t, func(t *assert.CollectT) {
		request := &lagboundv1.InitRequest{Shards: 1, Schema: &lagboundv1.Schema{Dimensions: 2}}
		_, err := c.client.Init(newContext(c.t), request)
		require.NoError(t, err)
	})
	c.putRecords("a", 10)
	// A node that is down keeps the shard from moving before the copy is made.
	leaving.Kill()
	require.NoError(t, restored.Start())
	require.NoError(t, restored.WaitUntilReady(newContext(t)))
	olderCopy := copyDataDirectory(t, restored)
	requireSuccess(t, "decommission", leaving.Name, "--endpoints", witness.GRPCAddress)

	for _, node := range c.nodes {
		node.Kill()
	}
	replaceDirectory(t, restored.DataDirectory, olderCopy)
	require.NoError(t, restored.Start())
	waitUntil(t, func(t *assert.CollectT) {
		_, body := c.sendRequest(http.MethodGet, restored.GetURL("/readyz"), "", "")
		require.Contains(t, body, "waits for the current metadata")
	})
	for _, node := range c.nodes[:2] {
		require.NoError(t, node.Start())
	}
	waitForLog(t, restored, "is set aside")
	c.requireHealthy(10)
}

func TestRecoveredCopyServesAfterAnImmediateRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 10)
	c.requireHealthy(10)
	for _, node := range c.nodes {
		node.Kill()
	}
	replaceDirectory(t, survivor.DataDirectory, copyDataDirectory(t, survivor))
	require.NoError(t, survivor.SimulateReboot())
	require.NoError(t, survivor.Start())
	c.waitUntilCopyAwaits(survivor, "n2, n3")
	c.recoverWithout(survivor, lost...)
	survivor.Kill()
	forcedGroups := regexp.MustCompile(`without its lost majority.* group=(\d+)`).FindAllStringSubmatch(
		readFile(t, survivor.LogPath), -1)
	require.NotEmpty(t, forcedGroups)
	isForced := map[string]bool{}
	for _, match := range forcedGroups {
		require.False(t, isForced[match[1]], "group %s was recovered twice", match[1])
		isForced[match[1]] = true
	}
	require.NoError(t, survivor.Start())
	require.NoError(t, survivor.WaitUntilReady(newContext(t)))
	c.replaceDisks(lost...)
	c.requireHealthy(10)
}
