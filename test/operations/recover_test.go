package operations

import (
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func buildRecoverArguments(survivor *localcluster.Node, lost []*localcluster.Node, flags ...string) []string {
	arguments := append([]string{"recover", "--connect-timeout=1m", "--endpoints", survivor.GRPCAddress}, flags...)
	for _, node := range lost {
		arguments = append(arguments, node.Name)
	}
	return arguments
}

func (c *testCluster) recoverWithout(survivor *localcluster.Node, lost ...*localcluster.Node) {
	c.t.Helper()
	require.Contains(c.t, requireSuccess(c.t, buildRecoverArguments(survivor, lost, "--accept-data-loss")...), "Recovered.")
}

func (c *testCluster) replaceDisks(nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(c.t, os.RemoveAll(node.DataDirectory))
		require.NoError(c.t, node.Start())
	}
}

// readVersions returns the versions of the records that putRecords created.
func (c *testCluster) readVersions(prefix string, count int) (versions []uint64) {
	for i := range count {
		response, err := c.client.Get(newContext(c.t), &lagboundv1.GetRequest{Id: fmt.Sprint(prefix, i)})
		require.NoError(c.t, err)
		versions = append(versions, response.GetRecord().GetVersion())
	}
	return versions
}

func TestRecoverRefusesUnlessAMajorityIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 100)
	requireRefusal := func(expected string, names ...string) {
		t.Helper()
		requireFailure(t, expected, append(buildRecoverArguments(c.nodes[0], nil, "--accept-data-loss"), names...)...)
	}
	requireRefusal(`no node called "n9"`, "n9")
	requireRefusal("running with their data: n1", "n1")
	requireRefusal("running with their data: n2, n3", "n2", "n3")
	c.nodes[2].Kill()
	requireRefusal("running with their data: n2", "n2", "n3")
	requireRefusal("nothing to recover", "n3")
	c.nodes[1].Kill()
	requireRefusal("but n2 did not", "n3")

	output := requireSuccess(t, buildRecoverArguments(c.nodes[0], c.nodes[1:])...)
	require.Regexp(t, `(?s)1 +n1 +\d+ .*May be lost.*metadata continues from n1.*Dry run`, output)
	status, body := c.sendRequest(http.MethodPost, "http://"+c.nodes[0].HTTPAddress+"/v1/recover",
		"", `{"lost_nodes": ["n2", "n3"]}`)
	require.Equal(t, http.StatusOK, status, body)
	require.Contains(t, body, `"recovered":false`)

	for _, node := range c.nodes[1:] {
		require.NoError(t, node.Start())
	}
	c.requireHealthy(100)
	for _, node := range c.nodes {
		require.Empty(t, listRetired(t, node, "*"))
	}
}

func TestRecoverFromALaggingSurvivorStopsNodesThatReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 100)
	c.requireHealthy(100)
	readChanges := func(cursor string) (*lagboundv1.ReadChangesResponse, error) {
		return c.client.ReadChanges(newContext(t), &lagboundv1.ReadChangesRequest{Cursor: cursor})
	}
	getCursor := func() string {
		response, err := readChanges("")
		require.NoError(t, err)
		return response.GetCursor()
	}
	cursorBeforeLoss := getCursor()
	survivor.Kill()
	c.putRecords("a", 100)
	c.putRecords("lost", 50)
	lostVersions, cursorAfterLoss := c.readVersions("a", 100), getCursor()
	for _, node := range lost {
		node.Kill()
	}
	require.NoError(t, survivor.Start())
	waitForLog(t, survivor, "(?s)msg=started.*msg=started")
	c.recoverWithout(survivor, lost...)

	requireExpiredCursors := func() {
		for _, cursor := range []string{cursorBeforeLoss, cursorAfterLoss} {
			_, err := readChanges(cursor)
			require.ErrorContains(t, err, "CURSOR_EXPIRED")
		}
	}
	requireExpiredCursors()
	cursorAfterRecovery := getCursor()
	c.putRecords("a", 100)
	for i, version := range c.readVersions("a", 100) {
		require.Greater(t, version, lostVersions[i])
	}
	c.putRecords("b", 300)

	for _, node := range lost {
		require.NoError(t, node.Start())
	}
	c.requireStopped(lost...)
	resetAndJoin(t, survivor, lost...)
	c.requireHealthy(400)
	requireResetStore(t, lost...)
	requireExpiredCursors()
	survivor.Kill()
	c.putRecords("c", 50)
	changeCount := 0
	waitUntil(t, func(t *assert.CollectT) {
		response, err := readChanges(cursorAfterRecovery)
		require.NoError(t, err)
		cursorAfterRecovery, changeCount = response.GetCursor(), changeCount+len(response.GetChanges())
		require.Equal(t, 450, changeCount)
	})
}

func TestRecoverAdmitsWaitingEmptyNodesAndCanRecur(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	for round, survivor := range c.nodes[:2] {
		c.putRecords(survivor.Name+"-", 100)
		c.requireHealthy(100 * (round + 1))
		lost := []*localcluster.Node{c.nodes[1-round], c.nodes[2]}
		c.replaceDisks(lost...)
		c.recoverWithout(survivor, lost...)
		c.requireHealthy(100 * (round + 1))
	}
}

func TestRecoverStopsPausedNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 100)
	c.requireHealthy(100)
	for _, node := range c.nodes[1:] {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
	}
	c.recoverWithout(c.nodes[0], c.nodes[1:]...)
	for _, node := range c.nodes[1:] {
		require.NoError(t, node.Signal(syscall.SIGCONT))
	}
	c.requireStopped(c.nodes[1:]...)
	resetAndJoin(t, c.nodes[0], c.nodes[1:]...)
	c.putRecords("b", 100)
	c.requireHealthy(200)
}

func TestRecoverFromAnOldCopyIgnoresLostWitnesses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, olderCopy := c.nodes[0], t.TempDir()
	c.putRecords("a", 100)
	c.requireHealthy(100)
	require.NoError(t, survivor.Stop(newContext(t)))
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(survivor.DataDirectory)))
	require.NoError(t, survivor.Start())
	c.putRecords("lost", 100)
	c.requireHealthy(200)
	c.Kill()

	require.NoError(t, os.RemoveAll(survivor.DataDirectory))
	require.NoError(t, os.CopyFS(survivor.DataDirectory, os.DirFS(olderCopy)))
	require.NoError(t, survivor.Start())
	c.recoverWithout(survivor, c.nodes[1:]...)
	c.putRecords("b", 50)
	// These nodes could prove that the survivor's directory is out of date.
	for _, node := range c.nodes[1:] {
		require.NoError(t, node.Start())
	}
	c.requireStopped(c.nodes[1:]...)
	resetAndJoin(t, survivor, c.nodes[1:]...)
	c.requireHealthy(150)
	require.Empty(t, listRetired(t, survivor, "*"))
}

// startClusterWithLaggingNode leaves 200 records on the first node, and 100 on the second, which is down.
func startClusterWithLaggingNode(t *testing.T, replicaCount int) *testCluster {
	c := newCluster(t, localcluster.Config{NodeCount: replicaCount})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{
		Replicas: uint32(replicaCount), Schema: &lagboundv1.Schema{Dimensions: 2},
	})
	require.NoError(t, err)
	c.putRecords("a", 100)
	c.waitUntilConsistent(100)
	// The remaining nodes are a bare majority, so each of them stores every write.
	for _, node := range c.nodes[1 : 1+replicaCount/2] {
		node.Kill()
	}
	c.putRecords("b", 100)
	return c
}

func TestRecoverKeepsTheLogOfADivergedSurvivor(t *testing.T) {
	t.Parallel()
	for name, replicaCount := range map[string]int{"the other survivor is a copy": 3, "the survivors are no majority": 5} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithLaggingNode(t, replicaCount)
			diverged, lagging, lost := c.nodes[0], c.nodes[1], c.nodes[2:]
			alterRecords(t, diverged, alterPayload(`"altered"`))
			c.Kill()
			opened := openStore(t, diverged)
			for shardID := range uint64(replicaCount) {
				require.NoError(t, opened.SetDiverged(shardID+1, true))
			}
			require.NoError(t, opened.Close())
			if replicaCount == 3 {
				replaceDirectory(t, lagging.DataDirectory, copyDataDirectory(t, lagging))
				require.NoError(t, lagging.SimulateReboot())
			}
			restartNodes(t, diverged, lagging)

			c.recoverWithout(diverged, lost...)
			defer c.checkReadsInBackground(diverged)()
			c.replaceDisks(lost...)
			require.NoError(t, c.WaitUntilReady(newContext(t)))
			require.Len(t, c.readVersions("b", 100), 100)
			c.waitUntilConsistent(200)
		})
	}
}

// restartNodes starts nodes for the second time, and does not wait until they are ready.
func restartNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		require.NoError(t, node.Start())
		waitForLog(t, node, "(?s)msg=started.*msg=started")
	}
}

// A copy that awaits a lost voter never votes, so it cannot be part of a majority.
func TestRecoverWithACopyThatAwaitsALostVoter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		replicaCount  int
		copiedIndexes []int
	}{
		"lagging copy among 3 replicas":     {3, []int{1}},
		"most recent copy among 3 replicas": {3, []int{0}},
		"two copies among 3 replicas":       {3, []int{0, 1}},
		"lagging copy among 5 replicas":     {5, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithLaggingNode(t, test.replicaCount)
			current, lagging, lost := c.nodes[0], c.nodes[1], c.nodes[2:]
			c.Kill()
			for _, i := range test.copiedIndexes {
				replaceDirectory(t, c.nodes[i].DataDirectory, copyDataDirectory(t, c.nodes[i]))
				require.NoError(t, c.nodes[i].SimulateReboot())
			}
			restartNodes(t, current, lagging)

			c.recoverWithout(current, lost...)
			c.putRecords("c", 100)
			c.replaceDisks(lost...)
			require.NoError(t, c.WaitUntilReady(newContext(t)))
			c.waitUntilConsistent(300)
		})
	}
}

func (c *testCluster) waitUntilConsistent(expectedRecordCount int) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		result, err := c.client.Verify(newContext(c.t), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, result.GetConsistent(), "%v", result)
		require.EqualValues(t, expectedRecordCount, result.GetRecordCount())
	})
}

func TestRecoverInALargerClusterRebuildsOnTheOtherNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 5})
	c.putRecords("a", 500)
	// Verification waits until every replica has the records.
	requireSuccess(t, "verify", "--endpoints", c.nodes[0].GRPCAddress)
	status, err := c.client.Status(newContext(t), &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	replicas := status.GetShards()[0].GetReplicas()
	var lost []*localcluster.Node
	var survivor *localcluster.Node
	for _, node := range c.nodes {
		if node.Name == replicas[0].GetNode() || node.Name == replicas[1].GetNode() {
			node.Kill()
			lost = append(lost, node)
		} else {
			survivor = node
		}
	}
	c.recoverWithout(survivor, lost...)
	for _, node := range lost {
		requireSuccess(t, "decommission", "--endpoints", survivor.GRPCAddress, "--timeout", "1m", node.Name)
	}
	c.requireHealthy(500)
}
