package diskspace

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

const (
	reserveName = "reserve"
	// One release exposes one file to other programs, so a file has at most 1/reserveFileDivisor of the
	// reserve, within these bounds.
	reserveFileDivisor                       = 64
	minReserveFileBytes, maxReserveFileBytes = 256 << 10, 4 << 20
	blockBytes                               = 4 << 10
)

// reserve is a directory of empty files with preallocated blocks. Nothing in it is written or synced, and any
// subset of its files is valid. A name ends with a hyphen and the file's size, unless that is maxReserveFileBytes.
type reserve struct {
	fs        vfs.FS
	directory string
	heldBytes atomic.Int64

	mutex sync.Mutex
	// files is sorted by size.
	files []reserveFile
}

type reserveFile struct {
	path      string
	byteCount int64
}

// chooseFileBytes returns the size of a file for a reserve of targetBytes, which is a power of 2.
func chooseFileBytes(targetBytes int64) int64 {
	shareBytes := min(max(targetBytes/reserveFileDivisor, minReserveFileBytes), maxReserveFileBytes)
	return 1 << (bits.Len64(uint64(shareBytes)) - 1)
}

// adoptFiles preallocates the existing files again, because a copy of one has no blocks.
func (r *reserve) adoptFiles() {
	// adjustReserve replaces the files that are missing after an error.
	names, _ := r.fs.List(r.directory)
	for _, name := range names {
		_, suffix, _ := strings.Cut(name, "-")
		byteCount, err := strconv.ParseInt(suffix, 10, 64)
		if err != nil {
			byteCount = maxReserveFileBytes
		}
		_ = r.allocateFile(name, byteCount)
	}
}

func (r *reserve) addFile(byteCount int64) error {
	if err := r.fs.MkdirAll(r.directory, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%016x", rand.Uint64())
	if byteCount != maxReserveFileBytes {
		name = fmt.Sprintf("%s-%d", name, byteCount)
	}
	return r.allocateFile(name, byteCount)
}

func (r *reserve) allocateFile(name string, byteCount int64) error {
	path := r.fs.PathJoin(r.directory, name)
	file, err := r.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if info, err := file.Stat(); err == nil && info.Size() > 0 {
		// A crash has interrupted a transfer into it.
		return errors.Join(file.Close(), r.fs.Remove(path))
	}
	failpoint.Reach("reserve/before-preallocate")
	if err := errors.Join(preallocateFile(file, byteCount), file.Close()); err != nil {
		return errors.Join(err, r.fs.Remove(path))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(r.files, byteCount, func(file reserveFile, size int64) int {
		return cmp.Compare(file.byteCount, size)
	})
	r.files = slices.Insert(r.files, index, reserveFile{path, byteCount})
	r.heldBytes.Add(byteCount)
	return nil
}

// hasBlocks reports whether byteCount are allocated to file, and whether its file system tells.
func hasBlocks(file vfs.File, byteCount int64) (isAllocated, isKnown bool) {
	const statBlockBytes = 512
	if info, err := file.Stat(); err == nil {
		if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
			return status.Blocks*statBlockBytes >= byteCount, true
		}
	}
	return false, false
}

// preallocateFile checks the result, because some file systems accept the call and allocate nothing. It skips the
// call for a file that has its blocks, because a full XFS may refuse it.
func preallocateFile(file vfs.File, byteCount int64) error {
	if isAllocated, _ := hasBlocks(file, byteCount); isAllocated {
		return nil
	}
	if err := file.Preallocate(0, byteCount); err != nil {
		return err
	}
	if isAllocated, isKnown := hasBlocks(file, byteCount); isKnown && !isAllocated {
		return fmt.Errorf("the file has fewer than the %d bytes that were preallocated: %w", byteCount, errors.ErrUnsupported)
	}
	return nil
}

// getLargestBytes returns the size of the largest file, or 0.
func (r *reserve) getLargestBytes() int64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.files) == 0 {
		return 0
	}
	return r.files[len(r.files)-1].byteCount
}

// takeFile removes the largest file from the reserve if it has byteCount, and leaves it to the caller.
func (r *reserve) takeFile(byteCount int64) (path string, exists bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	last := len(r.files) - 1
	if last < 0 || r.files[last].byteCount < byteCount {
		return "", false
	}
	r.heldBytes.Add(-r.files[last].byteCount)
	path, r.files = r.files[last].path, r.files[:last]
	return path, true
}

// releaseFile deletes the smallest file, and returns false if there is none.
func (r *reserve) releaseFile() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.files) == 0 {
		return false
	}
	_ = r.fs.Remove(r.files[0].path) // The next Open adopts a file that remains.
	r.heldBytes.Add(-r.files[0].byteCount)
	r.files = r.files[1:]
	return true
}
