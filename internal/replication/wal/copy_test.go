package wal

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/copycheck"
	"github.com/lagbound/lagbound/internal/base/safefile"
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

// restic overwrites a file in place, truncates it only if it has grown, and sets the times of every file.
func TestRestoreThatTruncatesOnlyLongerFilesIsACopy(t *testing.T) {
	d := copycheck.Directory{FS: vfs.Default, Path: t.TempDir()}
	config := newConfig(vfs.Default, 16<<10)
	config.Directory = d.Path
	log, err := Open(config)
	require.NoError(t, err)
	group := log.GetGroup(1)
	for range 4 {
		appendEntries(t, group, 1, 20<<10)
		_, last := group.GetBounds()
		group.Truncate(last.Index)
	}
	appendEntries(t, group, 1, 100) // Waits for the last rotation.
	require.NoError(t, d.Mark())
	paths, err := filepath.Glob(filepath.Join(d.Path, "*"))
	require.NoError(t, err)
	contents, infos := map[string][]byte{}, map[string]os.FileInfo{}
	for _, path := range paths {
		contents[path] = readFile(t, vfs.Default, path)
		infos[path], err = os.Stat(path)
		require.NoError(t, err)
	}
	appendEntries(t, group, 1, 100)
	require.NoError(t, log.Close())

	time.Sleep(100 * time.Millisecond)
	for path, content := range contents {
		if current := readFile(t, vfs.Default, path); !bytes.Equal(current, content) {
			if len(current) > len(content) {
				require.NoError(t, os.Truncate(path, int64(len(content))))
			}
			require.NoError(t, safefile.Rewrite(vfs.Default, path, content, 0))
		}
		require.NoError(t, os.Chtimes(path, infos[path].ModTime(), infos[path].ModTime()))
	}
	isCopy, err := d.IsCopy()
	require.NoError(t, err)
	require.True(t, isCopy)
}
