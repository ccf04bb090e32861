package diskspace

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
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

// NewFailingFS returns a file system whose operations use the reserve files when the disk is full, and fail after
// the last. It is for large files whose writer deletes them after an error. While freed space is lost, it creates none.
func (b *Budget) NewFailingFS() vfs.FS {
	return &budgetFS{FS: b.fs, budget: b, retry: b.retryWithReserve}
}

// NewSurplusFS is like NewFailingFS, but a write fails with ENOSPC, and takes no space, if it exceeds GetSurplusBytes.
// It is for files of unknown size that a node can do without.
func (b *Budget) NewSurplusFS() vfs.FS {
	return &budgetFS{FS: b.fs, budget: b, retry: b.retryWithReserve, usesOnlySurplus: true}
}

// NewWaitingFS is like NewFailingFS, but after the last reserve file an operation waits for space
// until ctx ends. While freed space is lost, its files move into reserve files. A failed sync is never retried.
func (b *Budget) NewWaitingFS(ctx context.Context) vfs.FS {
	retry := func(operation func() error) error { return b.retryUntilDone(ctx, operation) }
	return &budgetFS{FS: b.fs, budget: b, retry: retry, isEssential: true}
}

func (b *Budget) retryWithReserve(operation func() error) error {
	var previous *usage
	for {
		didLose := b.losesFreedSpace()
		err := operation()
		if !safefile.IsOutOfSpace(err) {
			if previous != nil {
				b.keepFreedSpace()
			}
			return err
		}
		current := b.recordRefusal(err)
		if previous != nil {
			b.recordLoss(*previous, current)
		}
		if b.losesFreedSpace() && !didLose {
			continue // The operation may now move its file.
		}
		if b.losesFreedSpace() || !b.reserve.releaseFile() {
			return err
		}
		previous = new(current)
		b.measureUsage()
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
	defer b.measureUsage()
	defer b.waiterCount.Add(-1)
	b.measureUsage()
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
	// isEssential is set in the waiting file system.
	isEssential     bool
	usesOnlySurplus bool
}

// checkSurplus precedes a write of byteCount.
func (f *budgetFS) checkSurplus(byteCount int) error {
	if !f.usesOnlySurplus {
		return nil
	}
	if surplusBytes := f.budget.GetSurplusBytes(); int64(byteCount) > surplusBytes {
		return fmt.Errorf("%w: a write of %d bytes exceeds the %d that deletes do not need",
			syscall.ENOSPC, byteCount, max(surplusBytes, 0))
	}
	return nil
}

func (f *budgetFS) Unwrap() vfs.FS { return f.FS }

func (f *budgetFS) openFile(open func() (vfs.File, error)) (*budgetFile, error) {
	var file vfs.File
	err := f.retry(func() (err error) {
		file, err = open()
		return err
	})
	if err != nil {
		return nil, err
	}
	return &budgetFile{File: file, fs: f}, nil
}

func (f *budgetFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	losesFreedSpace := f.budget.losesFreedSpace()
	if losesFreedSpace && !f.isEssential {
		return nil, &os.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	isRecycled := losesFreedSpace && f.prepareRecycling(name)
	file, err := f.openFile(func() (vfs.File, error) {
		if isRecycled {
			return f.FS.OpenReadWrite(name, category)
		}
		return f.FS.Create(name, category)
	})
	if err != nil {
		return nil, err
	}
	file.path, file.hasStaleTail = name, isRecycled
	return file, nil
}

func (f *budgetFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.openFile(func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, options...) })
	if err != nil {
		return nil, err
	}
	return file, nil
}

// ReuseForWrite retries its two steps separately, because a rename cannot be repeated.
func (f *budgetFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

func (f *budgetFS) Rename(oldName, newName string) error {
	if f.budget.losesFreedSpace() && f.keepReplacedFile(oldName, newName) {
		return nil
	}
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
	// path is set by Create. Only such a file may move.
	path string
	// position is the offset of the next Write, and allocatedBytes the end of what Preallocate has allocated.
	position, allocatedBytes int64
	// hasStaleTail means that the file is recycled, and that its content ends at position.
	hasStaleTail bool
	// syncError, once set, fails every sync.
	syncError atomic.Pointer[error]
}

func (f *budgetFile) Write(data []byte) (int, error) {
	if err := f.fs.checkSurplus(len(data)); err != nil {
		return 0, err
	}
	byteCount, err := f.writeAll(f.position+int64(len(data)), func(start int) (int, error) { return f.File.Write(data[start:]) })
	f.position += int64(byteCount)
	return byteCount, err
}

func (f *budgetFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.fs.checkSurplus(len(data)); err != nil {
		return 0, err
	}
	return f.writeAll(offset+int64(len(data)), func(start int) (int, error) {
		return f.File.WriteAt(data[start:], offset+int64(start))
	})
}

// Preallocate requires that the file has blocks up to offset.
func (f *budgetFile) Preallocate(offset, length int64) error {
	err := f.File.Preallocate(offset, length)
	if err == nil {
		f.allocatedBytes = max(f.allocatedBytes, offset+length)
	}
	return err
}

func (f *budgetFile) Sync() error {
	if err := f.prepareSync(); err != nil {
		return err
	}
	return f.File.Sync()
}

func (f *budgetFile) SyncData() error {
	if err := f.prepareSync(); err != nil {
		return err
	}
	return f.File.SyncData()
}

// writeAll continues a short write at the index of its first unwritten byte.
func (f *budgetFile) writeAll(endOffset int64, writeFrom func(start int) (int, error)) (byteCount int, err error) {
	write := func() error {
		count, err := writeFrom(byteCount)
		byteCount += count
		return err
	}
	err = f.fs.retry(func() error {
		err := write()
		if safefile.IsOutOfSpace(err) && f.moveIntoReserveFile(endOffset) {
			return write()
		}
		return err
	})
	total := f.fs.budget.writtenBytes.Add(int64(byteCount))
	if total%measurementBytes < int64(byteCount) {
		f.fs.budget.measureUsage()
	}
	return byteCount, err
}
