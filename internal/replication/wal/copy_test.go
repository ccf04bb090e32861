package wal

import (
	"os/exec"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/copycheck"
)

// Segments that follow the last Mark must not add evidence of a copy, whatever the file system supports.
func TestNewSegmentsAreNoCopyAfterAChangeOfMode(t *testing.T) {
	isCopyAfterChmod := func(write func(directory string)) bool {
		d := copycheck.Directory{FS: vfs.Default, Path: t.TempDir()}
		require.NoError(t, d.Mark())
		write(d.Path)
		require.NoError(t, exec.Command("sh", "-c", `sleep 0.1 && chmod -R g+r "$0"`, d.Path).Run())
		isCopy, err := d.IsCopy()
		require.NoError(t, err)
		return isCopy
	}
	require.Equal(t, isCopyAfterChmod(func(string) {}), isCopyAfterChmod(func(directory string) {
		config := newConfig(vfs.Default, 1<<10)
		config.Directory = directory
		log, err := Open(config)
		require.NoError(t, err)
		appendEntries(t, log.GetGroup(1), 3, 1<<10)
		require.NoError(t, log.Close())
	}))
}
