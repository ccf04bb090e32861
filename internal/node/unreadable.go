package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Read errors may end, and may strike all replicas at once. A node that has set its data aside for
// them therefore returns to that data if it becomes readable before the node has joined again.

const (
	rereadInterval = 3 * time.Second
	// discardedName holds the data of an identity that has never joined, until it is deleted.
	discardedName = "discarded"
)

// unreadableFormat has the path, relative to its own directory, of the file for which that directory was set aside.
var unreadableFormat = safefile.Format{Name: "unreadable", Version: 1}

var errDataIsReadable = errors.New("the data that was set aside is readable again, and the node returns to it")

// recordUnreadableFile stores whether the reason of a retirement is a read error.
func (d *dataDirectory) recordUnreadableFile(reason error) error {
	unreadable, isUnreadable := errors.AsType[*safefile.UnreadableError](reason)
	if !isUnreadable {
		return d.fs.RemoveAll(d.getPath(unreadableFormat.Name))
	}
	relative, err := filepath.Rel(d.getPath(""), unreadable.Path)
	if err != nil {
		return err
	}
	return safefile.WriteBytes(d.fs, d.getPath(unreadableFormat.Name), unreadableFormat, []byte(relative))
}

// findUnreadableData returns the path of the newest retired data if a read error has retired it, and otherwise "".
func (d *dataDirectory) findUnreadableData() string {
	paths, _ := d.listRetiredSinceReset() // readFormerMembership reports any error.
	if len(paths) == 0 {
		return ""
	}
	if _, err := d.fs.Stat(d.fs.PathJoin(paths[0], unreadableFormat.Name)); err != nil {
		return ""
	}
	return paths[0]
}

// rereadFile reads from the device the whole file that has failed in the retired data at path.
func (d *dataDirectory) rereadFile(path string) error {
	relative, err := safefile.ReadBytes(d.fs, d.fs.PathJoin(path, unreadableFormat.Name), unreadableFormat)
	if err != nil {
		return err
	}
	name := d.fs.PathJoin(path, string(relative))
	info, err := d.fs.Stat(name)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil // The file was renamed while it was open. If it fails again, the next error has its current name.
	case err != nil:
		return err
	case info.IsDir():
		_, err = d.fs.List(name)
		return err
	}
	file, err := d.fs.Open(name)
	if err != nil {
		return err
	}
	safefile.EvictCleanPages(file, 0)
	_, err = io.Copy(io.Discard, io.NewSectionReader(file, 0, info.Size()))
	return errors.Join(err, file.Close())
}

// watchUnreadableData restarts a node that has not joined once its retired data is readable.
func (n *node) watchUnreadableData(ctx context.Context) {
	d := n.directory
	path := d.findUnreadableData()
	for path != "" && concurrent.Sleep(ctx, rereadInterval) {
		if n.cluster.GetState() != nil {
			// The cluster has replaced the data. If the file stays, returnToReadableData finds the metadata.
			_ = d.fs.Remove(d.fs.PathJoin(path, unreadableFormat.Name))
			return
		}
		if d.rereadFile(path) == nil && n.cluster.GetState() == nil {
			n.fail(errors.Join(errDataIsReadable, d.fs.RemoveAll(d.fs.PathJoin(path, retirementName))))
			return
		}
	}
}

// returnToReadableData makes the retired data current if watchUnreadableData has removed its retirement.
// It does nothing if the current identity has joined, and so may have voted. A crash may interrupt it anywhere.
func (d *dataDirectory) returnToReadableData() error {
	discarded, path := d.fs.PathJoin(d.root, discardedName), d.findUnreadableData()
	if err := d.fs.RemoveAll(discarded); err != nil || path == "" {
		return err
	}
	_, retirementError := d.fs.Stat(d.fs.PathJoin(path, retirementName))
	state, stateError := d.readClusterState() // Opening the cluster's files reports any error.
	if mayReturn := state == nil && stateError == nil && errors.Is(retirementError, fs.ErrNotExist); !mayReturn {
		return nil
	}
	if err := safefile.SyncDirectory(d.fs, path); err != nil {
		return err
	}
	current := d.fs.PathJoin(d.root, currentName)
	if err := d.fs.Rename(current, discarded); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := d.fs.Rename(path, current); err != nil {
		return err
	}
	if err := safefile.SyncDirectory(d.fs, d.root); err != nil {
		return err
	}
	return errors.Join(d.fs.RemoveAll(d.getPath(unreadableFormat.Name)), d.fs.RemoveAll(discarded))
}
