package node

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Reset sets aside the data of the stopped node at root, which then starts empty.
// It returns the new path of that data, or "" if the node has none.
func Reset(fileSystem vfs.FS, root string) (string, error) {
	_, currentErr := fileSystem.Stat(fileSystem.PathJoin(root, currentName))
	if _, err := fileSystem.Stat(fileSystem.PathJoin(root, lockName)); err != nil && currentErr != nil {
		return "", fmt.Errorf("--data-dir %s is not the data directory of a node: %w", root, currentErr)
	}
	directory, err := lockDataDirectory(fileSystem, root)
	if err != nil {
		return "", err
	}
	defer directory.lock.Close()
	path, err := directory.renameCurrent(resetPrefix)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return path, directory.writeResetMarker()
}

func (d *dataDirectory) writeResetMarker() error {
	file, err := d.fs.Create(d.newDatedPath(resetMarkerPrefix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), safefile.SyncDirectory(d.fs, d.root))
}

func (d *dataDirectory) newDatedPath(prefix string) string {
	return d.fs.PathJoin(d.root, prefix+time.Now().UTC().Format("20060102T150405.000"))
}

// renameCurrent durably gives the current data a name with prefix and the time, and returns its path.
func (d *dataDirectory) renameCurrent(prefix string) (string, error) {
	path := d.newDatedPath(prefix)
	if err := d.fs.Rename(d.fs.PathJoin(d.root, currentName), path); err != nil {
		return "", err
	}
	return path, safefile.SyncDirectory(d.fs, d.root)
}
