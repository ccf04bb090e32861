package operations

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSurvivorBansLostNodesThatItsMetadataNeverListed(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	survivor, lost := c.nodes[0], c.nodes[1:]
	survivor.Kill()
	directory := copyDataDirectory(t, survivor)
	require.NoError(t, survivor.Start())
	for _, node := range lost {
		c.replaceDisks(node)
		waitForRecordedRepair(t, c.nodes...)
	}
	c.Kill()
	survivor.DataDirectory = directory
	restartWithJoin(t, survivor, survivor)
	c.recoverWithout(survivor, lost...)
	recovered := startReplacements(t, survivor)
	recovered.putRecords("b", 10)

	// After its restart, the survivor has no address of a lost node, so their Raft streams are the first contact.
	survivor.Kill()
	recovered.Kill()
	restartNodes(t, lost...)
	c.putRecords("lost", 10)
	require.NoError(t, survivor.Start())
	waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, readFile(t, survivor.LogPath)+readFile(t, lost[0].LogPath), "is set aside")
	})
	require.NotContains(t, readFile(t, survivor.LogPath), "is set aside")
	for _, node := range lost {
		waitUntil(t, func(t *assert.CollectT) { require.Len(t, listRetired(t, node, "store"), 1) })
		node.Kill()
	}
	restartNodes(t, recovered.nodes[1:]...)
	recovered.requireHealthy(20)
	require.Len(t, recovered.readVersions("b", 10), 10)
	require.Empty(t, listRetired(t, survivor, ""))
}
