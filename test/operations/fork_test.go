package operations

import (
	"net/http"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func buildForkArguments(node *localcluster.Node, flags ...string) []string {
	return addConnectTimeout(append([]string{"fork", "--timeout=1m", "--endpoints", node.GRPCAddress}, flags...)...)
}

func TestForkRunsBesideItsOriginals(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		copyCount int
		flags     []string
	}{"all nodes": {3, nil}, "two nodes": {2, []string{"--without", "n3"}}, "one node": {1, []string{"--without", "n2,n3"}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			staging := c.copyCluster()
			copies, omitted := staging.nodes[:test.copyCount], staging.nodes[test.copyCount:]
			// Each side has the other in its --join.
			for _, node := range append(c.GetNodes(), copies...) {
				node.Join = listPeerAddresses(append(c.GetNodes(), copies...)...)
			}
			// The original n1 is down, which must not let its copy take its place.
			startNodes(t, append(c.GetNodes()[1:], copies...)...)
			c.putRecords("original", 10)
			c.waitUntilNotReady(copies[0], "--moved-from "+c.nodes[0].PeerAddress)
			c.requireNoReadOrWrite(copies[0])
			require.Contains(t, requireSuccess(t, "status", "--timeout=1m", "--endpoints", copies[0].GRPCAddress), "lagbound fork")
			requireFailure(t, "fork takes only copies", buildForkArguments(c.nodes[1])...)

			for range 2 {
				require.Contains(t, requireSuccess(t, buildForkArguments(copies[0], test.flags...)...), "Forked.")
			}
			staging.putRecords("staging", 5)
			for _, node := range omitted {
				staging.replaceDisks(node)
			}
			staging.requireHealthy(15)
			for _, cluster := range []*testCluster{c, staging} {
				cluster.Kill()
				require.NoError(t, cluster.StartNodes())
			}
			staging.requireHealthy(15)
			c.requireHealthy(20)
			require.NotEqual(t, c.client.GetClusterID(), staging.client.GetClusterID())
			for _, node := range append(c.GetNodes(), staging.nodes...) {
				require.Empty(t, listRetired(t, node, ""))
				require.NotContains(t, readFile(t, node.LogPath), successorMessage)
			}
			status, _ := sendBoundRequest(t, copies[0], c.client.GetClusterID())
			require.Equal(t, http.StatusServiceUnavailable, status)
		})
	}
}

// R1051
func TestForkIsRetryableWhileACopyIsStalled(t *testing.T) {
	t.Parallel()
	staging := startClusterWithRecords(t).copyCluster()
	startNodes(t, staging.nodes...)
	pauseAndWait(t, staging.nodes[2])
	waitUntil(t, func(t *assert.CollectT) {
		status, body := staging.sendRequest(http.MethodPost, staging.nodes[0].GetURL("/v1/fork"), "", "{}")
		require.Equal(t, http.StatusServiceUnavailable, status, body)
		require.Contains(t, body, "no copy of n3")
	})
	require.NoError(t, staging.nodes[2].Signal(syscall.SIGCONT))
	requireSuccess(t, buildForkArguments(staging.nodes[0])...)
	staging.requireHealthy(10)
}

// A sole replica needs no other node for a majority, so only its address keeps the copy from serving.
func TestCopyOfASingleNodeServesOnlyAfterAFork(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	c.putRecords("a", 10)
	staging := c.copyCluster()
	copied := staging.nodes[0]
	for range 2 {
		copied.Kill()
		startNodes(t, copied)
		c.waitUntilNotReady(copied, "unrecorded peer address")
		c.requireNoReadOrWrite(copied)
	}
	status, body := c.sendRequest(http.MethodPost, copied.GetURL("/v1/fork"), "", `{"without": ["n9"]}`)
	require.Equal(t, http.StatusNotFound, status, body)
	status, body = c.sendRequest(http.MethodPost, copied.GetURL("/v1/fork"), "", "{}")
	require.Equal(t, http.StatusOK, status, body)
	require.Len(t, staging.readVersions("a", 10), 10)
}

func TestRepeatedForkReportsThatItsOnlyVoterWaits(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	copied := newCopiedNode(t, c.nodes[0])
	startNodes(t, copied)
	fork := buildForkArguments(copied, "--without", "n2,n3")
	requireSuccess(t, fork...)
	copied.Kill()
	rebootNodes(t, copied)
	requireFailure(t, "run `lagbound recover --accept-data-loss`", fork...)
	c.recoverWithout(copied)
	require.Len(t, c.connectTo(copied).readVersions("a", 10), 10)
}
