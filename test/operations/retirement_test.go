package operations

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/localcluster"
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

	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(newContext(t)))
	response, err := c.client.Count(newContext(t), &lagboundv1.CountRequest{})
	require.NoError(t, err)
	require.EqualValues(t, 100, response.GetCount())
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
