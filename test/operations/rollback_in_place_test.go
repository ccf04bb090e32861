package operations

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func removeFiles(t *testing.T, directory string, matches func(name string) bool) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !matches(entry.Name()) {
			return err
		}
		return os.Remove(path)
	}))
}

// rollBackInPlace has the effect of a volume's rollback to snapshot. It leaves the directories and
// the origin markers alone, whose inodes would reveal a copy to release 0.5.0.
func rollBackInPlace(t *testing.T, directory, snapshot string) {
	isMarker := func(name string) bool { return strings.HasPrefix(name, "origin") }
	removeFiles(t, snapshot, isMarker)
	removeFiles(t, directory, func(name string) bool { return !isMarker(name) })
	require.NoError(t, os.CopyFS(directory, os.DirFS(snapshot)))
}

// Each round makes the same changes, so the undone cursors and versions differ only by their epochs.
func TestRollbackInPlaceExpiresUndoneCursorsAndRepeatsNoVersion(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprint(nodeCount, " nodes"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: nodeCount})
			c.putRecords("a", 50)
			earlierCursor := c.readFeed("", 0)
			require.NoError(t, c.Stop(newContext(t)))
			var snapshots, undoneCursors []string
			var undoneVersions []uint64
			for _, node := range c.nodes {
				snapshots = append(snapshots, copyDataDirectory(t, node))
			}
			for range 2 {
				require.NoError(t, c.StartNodes())
				require.NoError(t, c.WaitUntilReady(newContext(t)))
				var cursors []string
				for batchIndex := range 2 {
					c.putRecords("a", 50)
					cursors = append(cursors, c.readFeed(earlierCursor, 50*(batchIndex+1)))
					for _, cursor := range undoneCursors {
						_, err := c.client.ReadChanges(newContext(t), &lagboundv1.ReadChangesRequest{Cursor: cursor})
						require.ErrorContains(t, err, "CURSOR_EXPIRED")
					}
				}
				versions := c.readVersions("a", 50)
				for _, version := range versions {
					require.NotContains(t, undoneVersions, version)
				}
				undoneCursors, undoneVersions = cursors, versions
				c.Kill()
				for i, node := range c.nodes {
					rollBackInPlace(t, node.DataDirectory, snapshots[i])
				}
			}
		})
	}
}
