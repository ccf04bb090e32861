package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// readFeed returns the cursor that follows exactly changeCount changes after cursor.
func (c *testCluster) readFeed(cursor string, changeCount int) string {
	c.t.Helper()
	actualCount := 0
	waitUntil(c.t, func(t *assert.CollectT) {
		response, err := c.client.ReadChanges(newContext(c.t), &lagboundv1.ReadChangesRequest{Cursor: cursor})
		require.NoError(t, err)
		cursor, actualCount = response.GetCursor(), actualCount+len(response.GetChanges())
		require.Equal(t, changeCount, actualCount)
	})
	return cursor
}

func TestReturnToCopiesExpiresOnlyTheCursorsOfUndoneChanges(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: nodeCount})
			earlierCursor := c.readFeed("", 0)
			c.putRecords("a", 50)
			require.NoError(t, c.Stop(newContext(t)))
			var copies, undoneCursors []string
			var undoneVersions []uint64
			for _, node := range c.nodes {
				copies = append(copies, copyDataDirectory(t, node))
			}
			// The last round also undoes the writes of a history that itself began on the copies.
			for round := range 3 {
				for i, node := range c.nodes {
					if round > 0 {
						replaceDirectory(t, node.DataDirectory, copies[i])
					}
					require.NoError(t, node.Start())
				}
				require.NoError(t, c.WaitUntilReady(newContext(t)))
				c.putRecords("a", 50)
				laterCursor, versions := c.readFeed(earlierCursor, 100), c.readVersions("a", 50)
				for _, cursor := range undoneCursors {
					_, err := c.client.ReadChanges(newContext(t), &lagboundv1.ReadChangesRequest{Cursor: cursor})
					require.ErrorContains(t, err, "CURSOR_EXPIRED")
				}
				for _, version := range versions {
					require.NotContains(t, undoneVersions, version)
				}
				undoneCursors, undoneVersions = append(undoneCursors, laterCursor), append(undoneVersions, versions...)
				c.Kill()
			}
		})
	}
}

func TestQueryCursorOfUndoneChangesContinuesOnCopies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 50)
	copied := c.copyClusterAsMoved()
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(newContext(t)))
	c.putRecords("a", 50)
	query := &lagboundv1.QueryRequest{Limit: new(uint32(30)), Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG}
	firstPage, err := c.client.Query(newContext(t), query)
	require.NoError(t, err)
	c.Kill()

	require.NoError(t, copied.StartNodes())
	require.NoError(t, copied.WaitUntilReady(newContext(t)))
	query.Cursor = firstPage.NextCursor
	for _, query.Consistency = range []lagboundv1.Consistency{query.Consistency, lagboundv1.Consistency_CONSISTENCY_BOUNDED} {
		secondPage, err := copied.client.Query(newContext(t), query)
		require.NoError(t, err)
		ids := map[string]bool{}
		for _, record := range slices.Concat(firstPage.Records, secondPage.Records) {
			ids[record.Id] = true
		}
		require.Len(t, secondPage.Records, 20)
		require.Len(t, ids, 50)
	}
}

func TestTrustedCopiesRepeatNoVersion(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 50)
	copied := c.copyClusterAsMoved()
	for _, node := range copied.nodes {
		copied.overrideCopyCheck(node)
	}
	var versions [][]uint64
	for _, cluster := range []*testCluster{copied, c} {
		require.NoError(t, cluster.StartNodes())
		require.NoError(t, cluster.WaitUntilReady(newContext(t)))
		cluster.putRecords("a", 50)
		versions = append(versions, cluster.readVersions("a", 50))
	}
	for _, version := range versions[0] {
		require.NotContains(t, versions[1], version)
	}
}

func (c *testCluster) copyClusterAsMoved() *testCluster {
	copied := c.copyCluster()
	for i, node := range copied.nodes {
		node.Arguments = append(node.Arguments, "--moved-from", c.nodes[i].PeerAddress)
	}
	return copied
}
