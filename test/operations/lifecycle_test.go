package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestRollingRestartFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, Arguments: []string{"--shutdown-delay", "1s"}})
	stopLoad := startLoad(t, c.newClientWorkload(), c.newHTTPWorkload())
	for _, node := range c.nodes {
		require.NoError(t, node.Stop(newContext(t)))
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
	c.requireHealthy(stopLoad())
	for _, node := range c.nodes {
		require.NotContains(t, readFile(t, node.LogPath), "level=ERROR")
	}
}

func TestRollingRestartWithoutDelayFailsNoClientCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, Secure: true})
	stopLoad := startLoad(t, c.newClientWorkload())
	for _, node := range c.nodes {
		require.NoError(t, node.Stop(newContext(t)))
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
	c.requireHealthy(stopLoad())
}

func TestDamagedNodeExecutesItselfAndRepairs(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, directory, olderCopy string){
		"restored": func(t *testing.T, directory, olderCopy string) {
			require.NoError(t, os.RemoveAll(directory))
			require.NoError(t, os.CopyFS(directory, os.DirFS(olderCopy)))
		},
		"corrupt identity": func(t *testing.T, directory, _ string) {
			path := filepath.Join(directory, "current", "identity")
			replaceFile(t, path, strings.Replace(readFile(t, path), "node_id", "NODE_ID", 1))
		},
		"missing store": func(t *testing.T, directory, _ string) {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, "current", "store")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			node, olderCopy := c.nodes[2], t.TempDir()
			c.putRecords("before", 200)
			require.NoError(t, node.Stop(newContext(t)))
			require.NoError(t, os.CopyFS(olderCopy, os.DirFS(node.DataDirectory)))
			require.NoError(t, node.Start())
			c.putRecords("after", 200)
			c.requireHealthy(400)
			require.NoError(t, node.Stop(newContext(t)))

			damage(t, node.DataDirectory, olderCopy)
			require.NoError(t, node.Start())
			pid := node.GetPID()
			waitForLog(t, node, "(?s)is set aside.*restarting the process.*msg=ready")
			c.requireHealthy(400)
			require.Equal(t, pid, node.GetPID())
			require.Equal(t, 1, strings.Count(readFile(t, node.LogPath), "restart"))

			// The repaired node counts toward a majority.
			c.nodes[0].Kill()
			c.putRecords("later", 50)
		})
	}
}

func TestDecommissionRemovesDeadNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 4})
	c.putRecords("a", 500)
	c.nodes[0].Kill()
	requireSuccess(t, "decommission", "--endpoints", c.nodes[1].GRPCAddress, c.nodes[0].Name)
	c.requireHealthy(500)
}

func TestDecommissionMovesReplicasAndStopsNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 500)
	leaving := c.nodes[0]
	requireFailure(t, "INVALID_ARGUMENT", "decommission", "--endpoints", leaving.GRPCAddress, leaving.Name)

	added, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, added.Start())
	require.NoError(t, added.WaitUntilReady(newContext(t)))
	stopLoad := startLoad(t, c.newClientWorkload())
	// The node that leaves also coordinates the request.
	require.Contains(t, requireSuccess(t, "decommission", "--endpoints", leaving.GRPCAddress, leaving.Name), "holds no replica")
	var exit *localcluster.ExitError
	require.ErrorAs(t, leaving.Wait(newContext(t)), &exit)
	require.True(t, exit.State.Success(), exit)
	c.requireHealthy(500 + stopLoad())

	// A supervisor that starts it again does not bring it back.
	require.NoError(t, leaving.Start())
	require.ErrorAs(t, leaving.Wait(newContext(t)), &exit)
	require.True(t, exit.State.Success(), exit)
}
