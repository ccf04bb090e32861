package operations

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/node"
)

func TestSoleVoterAfterARecoveryIsNeverSetAside(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	survivor, lost := c.nodes[0], c.nodes[1:]
	c.putRecords("a", 50)
	c.requireHealthy(50)
	for _, process := range lost {
		process.Kill()
	}
	c.recoverWithout(survivor, lost...)
	waitUntil(t, func(t *assert.CollectT) {
		state, err := node.ReadClusterState(survivor.DataDirectory)
		require.NoError(t, err)
		require.Len(t, state.Shards[0].Members, 1)
	})
	survivor.Kill()

	path := filepath.Join(survivor.DataDirectory, "current", "store/log/manifest")
	content := readFile(t, path)
	replaceFile(t, path, content[:len(content)/2])
	require.NoError(t, survivor.Start())
	waitUntil(t, func(t *assert.CollectT) {
		require.True(t, !survivor.IsRunning() || len(listRetired(t, survivor, "")) > 0)
	})
	require.Empty(t, listRetired(t, survivor, ""))
	require.Contains(t, readFile(t, survivor.LogPath), "has no other replica")

	replaceFile(t, path, content)
	require.NoError(t, survivor.Start())
	require.NoError(t, survivor.WaitUntilReady(newContext(t)))
	require.Len(t, c.readVersions("a", 50), 50)
}
