package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
)

func listRetired(t require.TestingT, node *localcluster.Node, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "retired-*", pattern))
	require.NoError(t, err)
	return paths
}

func TestOnlyCopyIsNeverSetAside(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	node := c.nodes[0]
	c.putRecords("a", 100)
	require.NoError(t, node.Stop(newContext(t)))

	for _, name := range []string{"identity", "store/log/manifest", "cluster/cluster-state"} {
		path := filepath.Join(node.DataDirectory, "current", name)
		content, failureCount := readFile(t, path), strings.Count(readFile(t, node.LogPath), "has no other replica")
		if name == "identity" {
			require.NoError(t, os.Remove(path))
		} else {
			replaceFile(t, path, content[:len(content)/2])
		}
		require.NoError(t, node.Start())
		waitUntil(t, func(t *assert.CollectT) { require.True(t, !node.IsRunning() || len(listRetired(t, node, "")) > 0) })
		require.Empty(t, listRetired(t, node, ""), name)
		require.Equal(t, failureCount+1, strings.Count(readFile(t, node.LogPath), "has no other replica"), name)
		replaceFile(t, path, content)
	}

	metadata, moved := filepath.Join(node.DataDirectory, "current", "cluster"), filepath.Join(node.DataDirectory, "moved")
	require.NoError(t, os.Rename(metadata, moved))
	require.NoError(t, node.Start())
	waitUntil(t, func(t *assert.CollectT) { require.True(t, !node.IsRunning() || len(listRetired(t, node, "")) > 0) })
	require.Empty(t, listRetired(t, node, ""), "without the metadata")
	require.NoError(t, os.RemoveAll(metadata))
	require.NoError(t, os.Rename(moved, metadata))

	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(newContext(t)))
	response, err := c.client.Count(newContext(t), &lagboundv1.CountRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 100, response.GetCount())
}

func TestOnlyVoterWithoutMetadataIsSetAsideOnlyAfterItsRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 100)
	c.requireHealthy(100)
	for _, node := range lost {
		node.Kill()
	}
	c.recoverWithout(survivor, lost...)
	metadata := filepath.Join(survivor.DataDirectory, "current", "cluster")
	moved := filepath.Join(survivor.DataDirectory, "moved")
	require.NoError(t, survivor.Stop(newContext(t)))
	require.NoError(t, os.Rename(metadata, moved))
	require.NoError(t, survivor.Start())
	waitUntil(t, func(t *assert.CollectT) {
		require.True(t, !survivor.IsRunning() || len(listRetired(t, survivor, "")) > 0)
	})
	require.Empty(t, listRetired(t, survivor, ""))
	require.Contains(t, readFile(t, survivor.LogPath), "has no other replica")

	require.NoError(t, os.RemoveAll(metadata))
	require.NoError(t, os.Rename(moved, metadata))
	require.NoError(t, survivor.Start())
	c.replaceDisks(lost...)
	c.requireHealthy(100)
	waitUntil(t, func(t *assert.CollectT) {
		require.NoFileExists(t, filepath.Join(survivor.DataDirectory, "current", "sole-replica"))
	})
	require.NoError(t, survivor.Stop(newContext(t)))
	require.NoError(t, os.RemoveAll(metadata))
	require.NoError(t, survivor.Start())
	waitForLog(t, survivor, "is set aside")
	c.requireHealthy(100)
}

func TestRetiredDataIsDeletedOnlyByItsOwnCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 100)
	for _, node := range c.nodes {
		require.NoError(t, node.Stop(newContext(t)))
	}
	damageStore := func(node *localcluster.Node) {
		replaceFile(t, filepath.Join(node.DataDirectory, "current", "store", "log", "manifest"), "damaged")
		require.NoError(t, node.Start())
	}

	// Every node sets its data aside, and a deployment script repeats init.
	for _, node := range c.nodes {
		damageStore(node)
		waitForLog(t, node, "(?s)is set aside.*msg=started")
	}
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Replicas: 3, Schema: &lagboundv1.Schema{Dimensions: 2}})
	require.NoError(t, err)
	c.client = clustertest.NewClient(t, c.GetClientConfig())
	c.requireHealthy(0)
	node := c.nodes[2]
	firstStores := listRetired(t, node, "store")
	require.Len(t, firstStores, 1)

	require.NoError(t, node.Stop(newContext(t)))
	damageStore(node)
	waitUntil(t, func(t *assert.CollectT) {
		require.Len(t, listRetired(t, node, "raft"), 2)
		require.Equal(t, firstStores, listRetired(t, node, "store"))
	})
}

// getLastTerm returns the term of the last leader of shardID in the node's log file.
func getLastTerm(t *testing.T, node *localcluster.Node, shardID int) int {
	pattern := regexp.MustCompile(fmt.Sprintf(`msg="the group has a leader" group=%d leader=\w+ term=(\d+)`, shardID))
	matches := pattern.FindAllStringSubmatch(readFile(t, node.LogPath), -1)
	require.NotEmpty(t, matches, "leaders of shard %d in the log of %s", shardID, node.Name)
	term, err := strconv.Atoi(matches[len(matches)-1][1])
	require.NoError(t, err)
	return term
}

// An undetected copy and its only witness are a failed majority. The witness must keep
// the acknowledged writes that the others lost, and the divergence must be reported.
func TestReturningWitnessOfARestoredDiskIsFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	witness, lagging, restored, olderCopy := c.nodes[0], c.nodes[1], c.nodes[2], t.TempDir()
	c.putRecords("before", 100)
	require.NoError(t, lagging.Stop(newContext(t)))
	require.NoError(t, restored.Stop(newContext(t)))
	require.NoError(t, os.CopyFS(olderCopy, os.DirFS(restored.DataDirectory)))
	require.NoError(t, restored.Start())
	require.NoError(t, restored.WaitUntilReady(newContext(t)))
	c.putRecords("acknowledged", 100)
	c.putRecords("acknowledged-later", 100)
	witness.Kill()
	restored.Kill()

	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	require.NoError(t, os.CopyFS(restored.DataDirectory, os.DirFS(olderCopy)))
	c.overrideCopyCheck(restored)
	require.NoError(t, lagging.Start())
	require.NoError(t, restored.Start())
	require.NoError(t, lagging.WaitUntilReady(newContext(t)))
	c.putRecords("diverged", 100)

	// The log with the lower term loses the election. That must be the witness's, which the manual's procedure assumes.
	var expectedWarnings []string
	for shardID := 1; shardID <= 3; shardID++ {
		require.Greater(t, getLastTerm(t, lagging, shardID), getLastTerm(t, witness, shardID)+1<<29)
		expectedWarnings = append(expectedWarnings, fmt.Sprintf("the replica of shard %d on %s is fenced", shardID, witness.Name))
	}
	require.NoError(t, witness.Start())
	waitForLog(t, restored, "(?s)is set aside.*msg=started")
	waitUntil(t, func(t *assert.CollectT) {
		_, body := c.sendRequest("GET", lagging.GetURL("/v1/status"), "", "")
		for _, warning := range expectedWarnings {
			require.Contains(t, body, warning)
		}
	})
	status, _ := c.sendRequest("GET", witness.GetURL("/readyz"), "", "")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Empty(t, listRetired(t, witness, ""))
	require.Len(t, listRetired(t, restored, "store"), 1)
}

func TestDamagedNodeIsRepairedAfterItsSeedWasRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 4})
	c.putRecords("a", 10)
	node, seed := c.nodes[0], c.nodes[3]
	requireSuccess(t, "decommission", seed.Name, "--endpoints", node.GRPCAddress)
	seed.Kill()
	c.nodes = c.nodes[:3]
	require.NoError(t, node.Stop(newContext(t)))
	replaceFile(t, filepath.Join(node.DataDirectory, "current", "store", "log", "manifest"), "damaged")
	node.Join = []string{seed.PeerAddress}
	require.NoError(t, node.Start())
	waitForLog(t, node, "is set aside")
	c.requireHealthy(10)
}
