package diskspace

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	retryInterval = 100 * time.Millisecond
	// The usage is measured again after each measurementBytes written.
	measurementBytes = 1 << 20
)

// NewFailingFS returns a file system whose operations use the reserve files when the disk
// is full, and fail after the last. It is for large files whose writer deletes them after an error.
func (b *Budget) NewFailingFS() vfs.FS { return &budgetFS{b.fs, b, b.retryWithReserve} }

// NewWaitingFS is like NewFailingFS, but after the last reserve file an operation waits
// for space until ctx ends. A failed sync is never retried.
func (b *Budget) NewWaitingFS(ctx context.Context) vfs.FS {
	return &budgetFS{b.fs, b, func(operation func() error) error { return b.retryUntilDone(ctx, operation) }}
}

func (b *Budget) retryWithReserve(operation func() error) error {
	for hasReleased := false; ; hasReleased = true {
		err := operation()
		if !safefile.IsOutOfSpace(err) {
			if hasReleased {
				b.keepFreedSpace()
			}
			return err
		}
		isReleased := b.reserve.releaseFile()
		b.measureUsage()
		if !isReleased {
			return err
		}
	}
}

func (b *Budget) retryUntilDone(ctx context.Context, operation func() error) error {
	err := b.retryWithReserve(operation)
	if !safefile.IsOutOfSpace(err) {
		return err
	}
	if b.waiterCount.Add(1) == 1 {
		b.logger.Warn("the disk and its reserve are full, so writes to it wait for space", "error", err)
	}
	defer b.waiterCount.Add(-1)
	for safefile.IsOutOfSpace(err) {
		if !concurrent.Sleep(ctx, retryInterval) {
			return fmt.Errorf("wait for disk space: %w: %w", ctx.Err(), err)
		}
		err = b.retryWithReserve(operation)
	}
	return err
}

// budgetFS passes each operation that can allocate space to retry.
type budgetFS struct {
	vfs.FS
	budget *Budget
	retry  func(operation func() error) error
}

func (f *budgetFS) Unwrap() vfs.FS { return f.FS }

func (f *budgetFS) openFile(open func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	err := f.retry(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &budgetFile{file, f}, nil
}

func (f *budgetFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f *budgetFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	return f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
}

// ReuseForWrite retries its two steps separately, because a rename cannot be repeated.
func (f *budgetFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

func (f *budgetFS) Rename(oldName, newName string) error {
	defer f.budget.keepFreedSpace()
	return f.retry(func() error { return f.FS.Rename(oldName, newName) })
}

func (f *budgetFS) Remove(name string) error {
	defer f.budget.keepFreedSpace()
	return f.FS.Remove(name)
}

func (f *budgetFS) MkdirAll(directory string, mode os.FileMode) error {
	return f.retry(func() error { return f.FS.MkdirAll(directory, mode) })
}

type budgetFile struct {
	vfs.File
	fs *budgetFS
}

func (f *budgetFile) Write(data []byte) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.Write(data[start:]) })
}

func (f *budgetFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeAll(func(start int) (int, error) { return f.File.WriteAt(data[start:], offset+int64(start)) })
}

// writeAll continues a short write at the index of its first unwritten byte.
func (f *budgetFile) writeAll(writeFrom func(start int) (int, error)) (byteCount int, err error) {
	err = f.fs.retry(func() error {
		count, err := writeFrom(byteCount)
		byteCount += count
		return err
	})
	total := f.fs.budget.writtenBytes.Add(int64(byteCount))
	if total%measurementBytes < int64(byteCount) {
		f.fs.budget.measureUsage()
	}
	return byteCount, err
}
