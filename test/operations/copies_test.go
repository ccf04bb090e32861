package operations

import (
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const unconfirmedStartMessage = "each replica waits until its peers confirm"

// replaceDirectory makes destination a copy of source that consists of new files.
func replaceDirectory(t require.TestingT, destination, source string) {
	require.NoError(t, os.RemoveAll(destination))
	require.NoError(t, os.CopyFS(destination, os.DirFS(source)))
}

// overwriteDirectory copies source over the files of destination, which keep their inodes.
func overwriteDirectory(t require.TestingT, destination, source string) {
	output, err := exec.Command("cp", "-a", source+"/.", destination).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// copyDataDirectory returns a copy from one moment. It pauses node if that is running.
func copyDataDirectory(t *testing.T, node *localcluster.Node) string {
	directory := t.TempDir()
	if node.IsRunning() {
		require.NoError(t, node.Signal(syscall.SIGSTOP))
		defer func() { require.NoError(t, node.Signal(syscall.SIGCONT)) }()
	}
	// A pause takes effect asynchronously, so a file can disappear during the first attempt.
	waitUntil(t, func(t *assert.CollectT) { replaceDirectory(t, directory, node.DataDirectory) })
	return directory
}

// copyCluster stops c, and returns a stopped copy of it with its own addresses and --join.
func (c *testCluster) copyCluster() *testCluster {
	require.NoError(c.t, c.Stop(newContext(c.t)))
	copied := newCluster(c.t, localcluster.Config{NodeCount: len(c.nodes)})
	for i, node := range c.nodes {
		replaceDirectory(c.t, copied.nodes[i].DataDirectory, node.DataDirectory)
	}
	return copied
}

// newNodeOnCopy returns a stopped node n1 on directory that has moved to new addresses, with c's nodes in --join.
func (c *testCluster) newNodeOnCopy(directory string) *localcluster.Node {
	node := newCluster(c.t, localcluster.Config{NodeCount: 1}).nodes[0]
	node.DataDirectory = directory
	node.Join = listPeerAddresses(c.nodes[1:]...)
	node.Arguments = append(node.Arguments, "--moved-from", c.nodes[0].PeerAddress)
	return node
}

// overrideCopyCheck lets the next start of a stopped node vote without a confirmation.
func (c *testCluster) overrideCopyCheck(node *localcluster.Node) {
	require.NoError(c.t, node.SimulateReboot())
	node.Environment = append(node.Environment, "LAGBOUND_TRUST_DISK=true")
}

func (c *testCluster) requireNoRetiredData() {
	for _, node := range c.nodes {
		require.Empty(c.t, listRetired(c.t, node, ""))
	}
}

func requireRefusedStart(t *testing.T, node *localcluster.Node, expected string) {
	t.Helper()
	require.NoError(t, node.Start())
	var exit *localcluster.ExitError
	require.ErrorAs(t, node.Wait(newContext(t)), &exit)
	require.False(t, exit.State.Success())
	require.Contains(t, readFile(t, node.LogPath), expected)
}

func TestOldCopyWaitsForItsOnlyWitness(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isStoppedForCopy bool
		restore          func(t require.TestingT, destination, source string)
	}{
		"stopped node, new files":      {true, replaceDirectory},
		"running node, existing files": {false, overwriteDirectory},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			witness, lagging, restored := c.nodes[0], c.nodes[1], c.nodes[2]
			c.putRecords("before", 10)
			require.NoError(t, lagging.Stop(newContext(t)))
			if test.isStoppedForCopy {
				require.NoError(t, restored.Stop(newContext(t)))
			}
			olderCopy := copyDataDirectory(t, restored)
			if test.isStoppedForCopy {
				require.NoError(t, restored.Start())
			}
			c.putRecords("acknowledged", 10)
			require.NoError(t, witness.Stop(newContext(t)))
			restored.Kill()

			test.restore(t, restored.DataDirectory, olderCopy)
			require.NoError(t, lagging.Start())
			require.NoError(t, restored.Start())
			waitForLog(t, restored, "(?s)"+unconfirmedStartMessage+".*msg=started")
			// A restart must not turn the copy into an original.
			require.NoError(t, restored.Stop(newContext(t)))
			require.NoError(t, restored.Start())
			waitUntil(t, func(t *assert.CollectT) {
				_, body := c.sendRequest("GET", restored.GetURL("/readyz"), "", "")
				require.Contains(t, body, "the node waits for n1 to confirm")
				_, body = c.sendRequest("GET", lagging.GetURL("/v1/status"), "", "")
				require.Contains(t, body, "node n3 waits for n1 to confirm")
			})
			status, body := c.sendRequest("POST", restored.GetURL("/v1/query"), "", `{"consistency":"strong"}`)
			require.Equal(t, http.StatusServiceUnavailable, status, body)

			require.NoError(t, witness.Start())
			waitForLog(t, restored, "(?s)is set aside.*msg=ready")
			c.requireHealthy(20)
		})
	}
}

func TestMovedClusterServesAndRestartsWithAMinorityDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("before", 10)
	moved := c.copyCluster()
	for i, node := range moved.nodes {
		node.Arguments = append(node.Arguments, "--moved-from", c.nodes[i].PeerAddress)
	}
	require.NoError(t, moved.StartNodes())
	require.NoError(t, moved.WaitUntilReady(newContext(t)))
	moved.requireHealthy(10)

	require.NoError(t, moved.nodes[0].Stop(newContext(t)))
	moved.Kill()
	for _, node := range moved.nodes[:2] {
		renamed := node.DataDirectory + ".renamed"
		require.NoError(t, os.Rename(node.DataDirectory, renamed))
		node.DataDirectory = renamed
		require.NoError(t, node.Start())
	}
	for _, node := range moved.nodes[:2] {
		require.NoError(t, node.WaitUntilReady(newContext(t)))
		require.Equal(t, 1, strings.Count(readFile(t, node.LogPath), unconfirmedStartMessage))
	}
	moved.putRecords("after", 10)
}

func TestMovedNodeKeepsItsData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("before", 10)
	require.NoError(t, c.nodes[0].Stop(newContext(t)))
	moved := c.newNodeOnCopy(copyDataDirectory(t, c.nodes[0]))
	c.putRecords("after", 10)
	require.NoError(t, moved.Start())
	require.NoError(t, moved.WaitUntilReady(newContext(t)))
	c.requireHealthy(20)
	require.Empty(t, listRetired(t, moved, ""))
}

func TestCopyOfARunningNodeIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	original := c.nodes[0]
	duplicate := c.newNodeOnCopy(copyDataDirectory(t, original))
	c.putRecords("after", 10)
	requireRefusedStart(t, duplicate, "which is running at "+original.PeerAddress)

	require.NoError(t, os.Remove(duplicate.LogPath))
	duplicate.Arguments = append(duplicate.Arguments, "--advertise-peer-addr", original.PeerAddress)
	requireRefusedStart(t, duplicate, "which is running at "+original.PeerAddress)
	c.requireHealthy(10)
	c.requireNoRetiredData()
}
