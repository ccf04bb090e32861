package operations

import (
	"net/http"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// resumeRolledBackNodes returns the cluster of n1 and n2, which serve on copies from before later joined. n3 is down.
func resumeRolledBackNodes(t *testing.T, trustsDisk bool) (c, resumed *testCluster, later *localcluster.Node) {
	c, copied, later := killClusterWithLaterNode(t)
	resumed = c.connectTo(c.nodes[:2]...)
	for i, process := range resumed.nodes {
		replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
		if trustsDisk {
			process.Arguments = append(process.Arguments, "--trust-disk")
		}
	}
	rebootNodes(t, resumed.nodes...)
	if !trustsDisk {
		c.resumeWithoutThirdNode()
	}
	waitUntilNodesAreReady(t, resumed.nodes...)
	resumed.putRecords("resumed", 10)
	return c, resumed, later
}

// resumeWithoutThirdNode first waits until n1 and n2 reach each other, because resume omits an unreachable node.
func (c *testCluster) resumeWithoutThirdNode() {
	for _, process := range c.nodes[:2] {
		c.waitUntilNotReady(process, "lagbound resume --without n3`")
	}
	requireSuccess(c.t, "resume", "--without", "n3", "--endpoints", c.nodes[0].GRPCAddress)
}

// waitForStopByWitness returns a node of c that witness has stopped, and the names in the resume command that it advises.
func (c *testCluster) waitForStopByWitness(witness *localcluster.Node) (stopped *localcluster.Node, names string) {
	c.t.Helper()
	expected := regexp.MustCompile(regexp.QuoteMeta(witness.PeerAddress) +
		" has seen a later state.*`lagbound resume --without ([0-9a-f]{16},n3)`")
	waitUntil(c.t, func(t *assert.CollectT) {
		for _, process := range c.nodes {
			_, body := c.sendRequest(http.MethodGet, process.GetURL("/readyz"), "", "")
			if match := expected.FindStringSubmatch(body); match != nil {
				stopped, names = process, match[1]
				return
			}
		}
		require.Fail(t, "no node has stopped")
	})
	return stopped, names
}

// L801
func TestLaterWitnessStopsNodesThatRunOnAWaiver(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ trustsDisk, restarts bool }{
		"resume and restart": {restarts: true}, "trust-disk": {trustsDisk: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, resumed, later := resumeRolledBackNodes(t, test.trustsDisk)
			if test.restarts {
				killNodes(resumed.nodes...)
				startNodes(t, resumed.nodes...)
				waitUntilNodesAreReady(t, resumed.nodes...)
			}
			startNodes(t, later)
			stopped, names := resumed.waitForStopByWitness(later)
			c.requireNoReadOrWrite(stopped)
			requireFailure(t, "has seen a later state", "resume", "--without", names, "--endpoints", stopped.GRPCAddress,
				"--timeout", "1m")
			c.requireNoRetiredData()
			require.NotContains(t, readFile(t, later.LogPath), "rolled back without node")

			later.Kill()
			killNodes(resumed.nodes...)
			startNodes(t, resumed.nodes...)
			stopped, names = resumed.waitForStopByWitness(later)
			requireSuccess(t, "resume", "--without", names, "--endpoints", stopped.GRPCAddress)
			waitUntilNodesAreReady(t, resumed.nodes...)
			require.Len(t, resumed.readVersions("resumed", 10), 10)
		})
	}
}

// A waiver counts only for the data directory that it has let serve.
func TestRollbackOfTheClusterEndsAnEarlierWaiver(t *testing.T) {
	t.Parallel()
	c, copied, later := killClusterWithLaterNode(t)
	restore := func() {
		for i, process := range c.nodes {
			replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
		}
	}
	restore()
	rebootNodes(t, c.nodes[:2]...)
	c.resumeWithoutThirdNode()
	waitUntilNodesAreReady(t, c.nodes[:2]...)
	killNodes(c.nodes...)
	restore()
	startNodes(t, c.nodes...)
	waitUntilNodesAreReady(t, c.nodes...)
	killNodes(c.nodes...)
	startNodes(t, c.nodes...)

	startNodes(t, later)
	c.waitUntilNotReady(later, "rolled back without node n4")
	c.connectTo(c.nodes...).requireHealthy(10)
}

// H1181
func TestWaiverEndsOnceTheWaivedVoterHasConfirmedTheRollback(t *testing.T) {
	t.Parallel()
	c, copied, later := killClusterWithLaterNode(t)
	for i, process := range c.nodes {
		replaceDirectory(t, process.DataDirectory, copied.nodes[i].DataDirectory)
	}
	rebootNodes(t, c.nodes[:2]...)
	c.resumeWithoutThirdNode()
	waitUntilNodesAreReady(t, c.nodes[:2]...)
	rebootNodes(t, c.nodes[2])
	waitUntilNodesAreReady(t, c.nodes...)
	// These keep their waivers. They would become ready without their handshakes with n3 if it stalled.
	killNodes(c.nodes[:2]...)
	startNodes(t, c.nodes[:2]...)
	waitUntilNodesAreReady(t, c.nodes...)
	c.connectTo(c.nodes...).requireHealthy(10)
	// H1183: a restart without n3 does not renew them.
	killNodes(c.nodes...)
	startNodes(t, c.nodes[:2]...)
	waitUntilNodesAreReady(t, c.nodes[:2]...)

	startNodes(t, later)
	c.waitUntilNotReady(later, "rolled back without node n4")
	startNodes(t, c.nodes[2])
	waitUntilNodesAreReady(t, c.nodes...)
	c.connectTo(c.nodes...).requireHealthy(10)
}
