package operations

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const refusedInvitationWarning = "did not during the recovery of a copied directory"

// requireOriginalsKept waits until the log of node matches pattern, and fails if a node of c sets its data aside first.
func (c *testCluster) requireOriginalsKept(node *localcluster.Node, pattern string) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		retiredCount := 0
		for _, original := range c.nodes {
			retiredCount += len(listRetired(t, original, ""))
		}
		require.True(t, retiredCount > 0 || regexp.MustCompile(pattern).MatchString(readFile(t, node.LogPath)))
	})
	c.requireNoRetiredData()
}

func TestRestartedOriginalsIgnoreACopyWhoseJoinNamesThemOnlyAfterItsRecovery(t *testing.T) {
	t.Parallel()
	for name, namesCopy := range map[string]bool{"their --join omits it": false, "their --join names it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterWithRecords(t)
			c.Kill()
			copied, originals := c.recoverAtNewAddress(copyDataDirectory(t, c.nodes[0])), c.nodes[1:]
			for _, node := range originals {
				if namesCopy {
					node.Arguments = buildJoinArguments(copied)
				}
				require.NoError(t, node.Start())
			}
			c.putRecords("b", 10)
			restartWithJoin(t, copied, originals...)
			c.requireOriginalsKept(copied, refusedInvitationWarning)
			require.NotContains(t, c.readVersions("b", 10), uint64(0))
		})
	}
}

func TestOriginalIgnoresAReplacementInARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	copied, original := c.recoverAtNewAddress(copyDataDirectory(t, c.nodes[0])), c.nodes[1]
	replacement := startReplacements(t, copied)[0]
	restartWithJoin(t, replacement, original)
	restartWithJoin(t, original, replacement)
	c.requireOriginalsKept(original, "which no survivor confirms")
}

func TestOriginalsIgnoreARecoveredCopyBeforeItsIncarnation(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	c.Kill()
	// A copy of a sole survivor elects no leader, so it stays in the incarnation of the originals.
	first, directory := c.nodes[0], c.nodes[0].DataDirectory
	first.DataDirectory = copyDataDirectory(t, first)
	require.NoError(t, first.Start())
	c.recoverWithout(first, c.nodes[1:]...)
	first.Kill()
	copied := c.newNodeOnCopy(copyDataDirectory(t, first))
	first.DataDirectory, c.nodes[1].Arguments = directory, buildJoinArguments(copied)
	require.NoError(t, c.StartNodes())
	c.putRecords("b", 10)
	c.requireHealthy(20)

	first.Kill()
	c.nodes[2].Kill()
	require.NoError(t, copied.Start())
	c.requireOriginalsKept(c.nodes[1], "it was recovered at a new address, and has no new incarnation yet")
	require.NoError(t, c.nodes[2].Start())
	c.requireOriginalsKept(copied, "this node was recovered at a new address, and has no new incarnation yet")
	require.NoError(t, first.Start())
	c.requireHealthy(20)
}

func TestEmptiedOriginalPrefersItsClusterToARecoveredCopy(t *testing.T) {
	t.Parallel()
	c := startClusterWithRecords(t)
	require.NoError(t, c.nodes[0].Stop(newContext(t)))
	directory := copyDataDirectory(t, c.nodes[0])
	c.putRecords("b", 10)
	c.Kill()
	named, unnamed := c.nodes[1], c.nodes[2]
	c.recoverAtNewAddress(directory, named)
	require.NoError(t, unnamed.Start())
	waitForLog(t, unnamed, "(?s)msg=started.*msg=started.*a peer address did not answer")
	require.NoError(t, named.Start())
	waitForLog(t, named, "(?s)is set aside.*(joined the cluster|cannot join the cluster.*cannot join the cluster)")
	require.NotRegexp(t, "(?s)is set aside.*joined the cluster", readFile(t, named.LogPath))
	require.NoError(t, c.nodes[0].Start())
	require.NoError(t, named.WaitUntilReady(newContext(t)))
	c.requireHealthy(20)
	require.Empty(t, listRetired(t, unnamed, ""))
}
