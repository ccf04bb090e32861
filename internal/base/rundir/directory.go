// Package rundir keeps the state of a node that must outlast its process, but neither a reboot nor a
// copy of its data directory. journal/confirmed-starts.md has the alternatives.
package rundir

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/lineage"
)

const (
	lockName   = "lock"
	stampName  = "stamp"
	factPrefix = "fact-"
	notePrefix = "note-"

	maxNoteBytes = 4 << 10
)

// Config describes a Directory.
type Config struct {
	FS vfs.FS
	// Root has a subdirectory for each combination of NodeID, PeerAddress and BootID, so nodes can share it.
	// A copy that runs at another address neither matches nor replaces the stamp of its original.
	Root                string
	NodeID              uint64
	PeerAddress, BootID string
	// OnWriteError, which may be nil, is called when a failed write has removed the stamp. It must not block.
	OnWriteError func(error)
}

func (c Config) getPath() string {
	digest := sha256.Sum256([]byte(c.BootID + " " + c.PeerAddress))
	return c.FS.PathJoin(c.Root, fmt.Sprintf("%016x-%x", c.NodeID, digest[:8]))
}

// Directory is the locked subdirectory of one node. It is safe for concurrent use.
type Directory struct {
	fs           vfs.FS
	path         string
	lock         io.Closer
	onWriteError func(error)
	// lacksStamp means that the last write has failed.
	lacksStamp atomic.Bool

	mutex sync.Mutex
	// stampFile is nil after a failed write.
	stampFile vfs.File
	verdict   Verdict
	// initial is the stamp that BeginEpoch has found Mismatched.
	initial lineage.Stamp
	// latest is the last argument of RecordSync.
	latest lineage.Stamp
	// isTracking means that RecordSync writes stampFile.
	isTracking, isRevoked bool
}

// GetDefaultRoot returns a path that belongs to the effective user, in memory if the system allows it.
func GetDefaultRoot() string {
	return fmt.Sprintf("%s/lagbound-%d", getVolatileDirectory(), os.Geteuid())
}

// Open creates the node's subdirectory if it is absent, and locks it.
func Open(config Config) (*Directory, error) {
	d := &Directory{fs: config.FS, path: config.getPath(), onWriteError: config.OnWriteError}
	err := d.fs.MkdirAll(d.path, 0o700)
	if err != nil {
		return nil, err
	}
	if err := d.checkOwner(); err != nil {
		return nil, err
	}
	if d.lock, err = d.fs.Lock(d.getPath(lockName)); err != nil {
		return nil, fmt.Errorf("%s is in use by another process of node %016x, or cannot be locked: %w", d.path, config.NodeID, err)
	}
	if d.stampFile, err = d.fs.OpenReadWrite(d.getPath(stampName), vfs.WriteCategoryUnspecified); err != nil {
		return nil, errors.Join(err, d.lock.Close())
	}
	return d, nil
}

// checkOwner refuses a subdirectory that another user has prepared, since anyone can write to the default root's parent.
func (d *Directory) checkOwner() error {
	info, err := d.fs.Stat(d.path)
	if err != nil {
		return err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d, expected user %d", d.path, stat.Uid, os.Geteuid())
	}
	return nil
}

// HasRunBefore reports whether the node has written a stamp at its address since the last reboot.
func (d *Directory) HasRunBefore() bool {
	info, err := d.fs.Stat(d.getPath(stampName))
	return err == nil && info.Size() > 0
}

// RecordFact makes HasFact return true for name, which must be a valid file name, until the next reboot.
func (d *Directory) RecordFact(name string) error {
	file, err := d.fs.OpenReadWrite(d.getPath(factPrefix+name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// HasFact reports whether a process of the node has called RecordFact for name since the last reboot.
func (d *Directory) HasFact(name string) (bool, error) {
	_, err := d.fs.Stat(d.getPath(factPrefix + name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// WriteNote replaces the content that ReadNote returns for name until the next reboot. Empty content removes the file.
// A kill may leave only a prefix.
func (d *Directory) WriteNote(name string, content []byte) error {
	if len(content) == 0 {
		return d.fs.RemoveAll(d.getPath(notePrefix + name))
	}
	file, err := d.fs.Create(d.getPath(notePrefix+name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// ReadNote returns what can be read of the first maxNoteBytes of a note, which is nothing for an absent one.
func (d *Directory) ReadNote(name string) []byte {
	file, err := d.fs.Open(d.getPath(notePrefix + name))
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxNoteBytes))
	return content
}

// Remove deletes the subdirectory of a node ID that will not run again.
func Remove(config Config) error { return config.FS.RemoveAll(config.getPath()) }

// Close releases the lock. It must follow the last RecordSync.
func (d *Directory) Close() error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return errors.Join(d.closeStampFile(), d.lock.Close())
}

func (d *Directory) closeStampFile() error {
	file := d.stampFile
	if d.stampFile = nil; file == nil {
		return nil
	}
	return file.Close()
}

func (d *Directory) getPath(name string) string { return d.fs.PathJoin(d.path, name) }
