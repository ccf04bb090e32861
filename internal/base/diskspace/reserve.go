package diskspace

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

const (
	reserveName = "reserve"
	// reserveFileBytes bounds what another program can take after one release.
	reserveFileBytes = 4 << 20
)

// reserve is a directory of empty files with preallocated blocks. Nothing in it is
// written or synced, and any subset of its files is valid.
type reserve struct {
	fs        vfs.FS
	directory string
	heldBytes atomic.Int64

	mutex sync.Mutex
	paths []string
}

// adoptFiles preallocates the existing files again, because a copy of one has no blocks.
func (r *reserve) adoptFiles() {
	// adjustReserve replaces the files that are missing after an error.
	names, _ := r.fs.List(r.directory)
	for _, name := range names {
		_ = r.allocateFile(name)
	}
}

func (r *reserve) addFile() error {
	if err := r.fs.MkdirAll(r.directory, 0o700); err != nil {
		return err
	}
	return r.allocateFile(fmt.Sprintf("%016x", rand.Uint64()))
}

func (r *reserve) allocateFile(name string) error {
	path := r.fs.PathJoin(r.directory, name)
	file, err := r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	failpoint.Reach("reserve/before-preallocate")
	if err := errors.Join(file.Preallocate(0, reserveFileBytes), file.Close()); err != nil {
		return errors.Join(err, r.fs.Remove(path))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.paths = append(r.paths, path)
	r.heldBytes.Add(reserveFileBytes)
	return nil
}

// releaseFile deletes one file, and returns false if there is none.
func (r *reserve) releaseFile() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.paths) == 0 {
		return false
	}
	_ = r.fs.Remove(r.paths[0]) // The next Open adopts a file that remains.
	r.paths = r.paths[1:]
	r.heldBytes.Add(-reserveFileBytes)
	return true
}
