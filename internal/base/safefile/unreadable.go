package safefile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Damage requires readRetryCount pairs of a successful probe and a failed read. On a volume whose
	// reads fail independently at any one rate, each pair has a probability of at most 1/4.
	readRetryCount = 16
	readRetryDelay = 100 * time.Millisecond
	probeName      = "write-probe"
	// storedProbeName is the file of the last successful probe.
	storedProbeName = "read-probe"
	probeBytes      = 16 << 10
)

// UnreadableError is the ErrCorrupt of a file or directory whose reads keep failing.
type UnreadableError struct {
	Path string
	Err  error
}

func (e *UnreadableError) Error() string   { return fmt.Sprintf("%v: %v", ErrCorrupt, e.Err) }
func (e *UnreadableError) Unwrap() []error { return []error{ErrCorrupt, e.Err} }

// NewDamageReportingFS returns a file system whose reads give an UnreadableError if they keep failing with
// EIO, which is how a drive reports a damaged sector. A volume that is unavailable also fails with
// EIO, but is intact. So a failure counts only if a file in probeDirectory could just be written and read,
// or, on a full disk, if the file of an earlier probe could just be read.
func NewDamageReportingFS(fs vfs.FS, probeDirectory string) vfs.FS {
	f := &damageReportingFS{
		FS: fs, probePath: fs.PathJoin(probeDirectory, probeName), storedProbePath: fs.PathJoin(probeDirectory, storedProbeName),
	}
	if info, err := fs.Stat(f.storedProbePath); err != nil || info.Size() != probeBytes {
		_ = f.storeProbe() // Until one succeeds, no error on a full disk counts as damage.
	}
	return f
}

type damageReportingFS struct {
	vfs.FS
	probePath, storedProbePath string
	probeMutex                 sync.Mutex
}

func (f *damageReportingFS) Unwrap() vfs.FS { return f.FS }

// isVolumeAvailable stores a block and reads it from the device. An empty file would prove too little: it
// needs no data device, and a volume may accept writes into a cache while it serves no reads.
func (f *damageReportingFS) isVolumeAvailable() bool {
	f.probeMutex.Lock()
	defer f.probeMutex.Unlock()
	if err := f.storeProbe(); err != nil && !IsOutOfSpace(err) {
		return false
	}
	file, err := f.FS.Open(f.storedProbePath)
	if err != nil {
		return false
	}
	EvictCleanPages(file, 0)
	_, err = file.ReadAt(make([]byte, probeBytes), 0)
	return errors.Join(err, file.Close()) == nil
}

// storeProbe replaces the file at storedProbePath, which stays as it is after an error.
func (f *damageReportingFS) storeProbe() error {
	file, err := f.FS.Create(f.probePath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// A file system may store a compressible block with its metadata, or not at all.
	block := make([]byte, probeBytes)
	_, _ = rand.Read(block) // It never fails.
	if _, err = file.Write(block); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, f.Remove(f.probePath))
	}
	return f.Rename(f.probePath, f.storedProbePath)
}

// IsOutOfSpace reports whether err means a full disk or an exceeded quota.
func IsOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func readWithRetries[T any](f *damageReportingFS, path string, read func() (T, error)) (T, error) {
	for retryCount := 0; ; retryCount++ {
		result, err := read()
		if err == nil || !errors.Is(err, syscall.EIO) {
			return result, err
		}
		if retryCount == readRetryCount {
			return result, &UnreadableError{Path: path, Err: err}
		}
		time.Sleep(readRetryDelay)
		if !f.isVolumeAvailable() {
			return result, err
		}
	}
}

func (f *damageReportingFS) wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &damageReportingFile{file, f, name}, nil
}

func (f *damageReportingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := readWithRetries(f, name, func() (vfs.File, error) { return f.FS.Open(name, options...) })
	return f.wrapFile(name, file, err)
}

func (f *damageReportingFS) List(directory string) ([]string, error) {
	return readWithRetries(f, directory, func() ([]string, error) { return f.FS.List(directory) })
}

func (f *damageReportingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return f.wrapFile(name, file, err)
}

func (f *damageReportingFS) OpenReadWrite(
	name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption,
) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file, err)
}

type damageReportingFile struct {
	vfs.File
	fs   *damageReportingFS
	path string
}

// Read relies on read(2), which does not advance the offset if it fails.
func (f *damageReportingFile) Read(data []byte) (int, error) {
	return readWithRetries(f.fs, f.path, func() (int, error) { return f.File.Read(data) })
}

// ReadAt counts the failures of each offset separately, or a large read would add up those of all its pages.
func (f *damageReportingFile) ReadAt(data []byte, offset int64) (byteCount int, err error) {
	for {
		count, err := readWithRetries(f.fs, f.path, func() (int, error) {
			count, err := f.File.ReadAt(data[byteCount:], offset+int64(byteCount))
			if count > 0 && errors.Is(err, syscall.EIO) {
				return count, nil
			}
			return count, err
		})
		if byteCount += count; err != nil || count == 0 || byteCount == len(data) {
			return byteCount, err
		}
	}
}
