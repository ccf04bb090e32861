package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSharedRaftSegmentCountsOnlyInTheStore(t *testing.T) {
	directory := &dataDirectory{fs: vfs.Default, root: t.TempDir()}
	require.NoError(t, os.MkdirAll(directory.getPath(raftName), 0o700))
	segmentPath := filepath.Join(directory.getPath(raftName), "segment")
	require.NoError(t, os.WriteFile(segmentPath, make([]byte, 1000), 0o600))
	require.EqualValues(t, 1000, directory.measureLogAndCheckpoint())
	require.NoError(t, os.Link(segmentPath, directory.getPath("shared")))
	require.Zero(t, directory.measureLogAndCheckpoint())
}
