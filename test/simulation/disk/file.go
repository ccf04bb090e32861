package disk

import (
	"errors"
	"io"
	"io/fs"
	"path"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or directory.
type file struct {
	disk                 *Disk
	node                 *inode
	name                 string
	position             int64
	isWritable, isClosed bool
}

func (f *file) beginOperation(operation Operation) error {
	if f.isClosed {
		return newError(operation, f.name, fs.ErrClosed)
	}
	return f.disk.intercept(operation, f.name)
}

func (f *file) Close() error {
	if f.isClosed {
		return newError("close", f.name, fs.ErrClosed)
	}
	f.isClosed = true
	return nil
}

func (f *file) Read(buffer []byte) (int, error) {
	byteCount, err := f.ReadAt(buffer, f.position)
	f.position += int64(byteCount)
	if byteCount > 0 && errors.Is(err, io.EOF) {
		return byteCount, nil
	}
	return byteCount, err
}

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.beginOperation(Read); err != nil {
		return 0, err
	}
	byteCount := copy(buffer, f.node.data[min(int(offset), len(f.node.data)):])
	if byteCount < len(buffer) {
		return byteCount, io.EOF
	}
	return byteCount, nil
}

func (f *file) Write(data []byte) (int, error) {
	byteCount, err := f.WriteAt(data, f.position)
	f.position += int64(byteCount)
	return byteCount, err
}

// WriteAt writes the prefix of data that fits on the disk.
func (f *file) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	if !f.isWritable {
		return 0, newError(Write, f.name, syscall.EBADF)
	}
	if err := f.beginOperation(Write); err != nil {
		return 0, err
	}
	size := int64(len(f.node.data))
	if limit := max(size+max(f.disk.FreeBytes, 0)-offset, 0); int64(len(data)) > limit {
		f.disk.ErrorCount++
		data, err = data[:limit], newError(Write, f.name, syscall.ENOSPC)
	}
	if len(data) > 0 {
		f.node.write(data, int(offset))
		f.disk.FreeBytes -= int64(len(f.node.data)) - size
	}
	return len(data), err
}

// Sync covers only the writes that precede its call. If it fails, it marks their sectors
// clean as Linux does: they stay readable, and no later Sync writes them.
func (f *file) Sync() error {
	node := f.node
	size, writeCount := len(node.data), node.cleanCount+len(node.dirty)
	err := f.beginOperation(Sync)
	switch coveredCount := max(writeCount-node.cleanCount, 0); {
	case errors.Is(err, fs.ErrClosed):
	case err != nil:
		node.writeBack(coveredCount, drawSurvivalProbability())
	case node.isDirectory():
		f.disk.syncDirectory(node)
	default:
		node.writeBack(coveredCount, 1)
		node.durableData = extendTo(node.durableData, size)
	}
	return err
}

func (f *file) SyncData() error                        { return f.Sync() }
func (*file) SyncTo(int64) (isDurable bool, err error) { return false, nil }
func (*file) Preallocate(_, _ int64) error             { return nil }
func (*file) Prefetch(_, _ int64) error                { return nil }
func (*file) Fd() uintptr                              { return vfs.InvalidFd }

func (f *file) Stat() (vfs.FileInfo, error) {
	info := fileInfo{path.Base(f.name), int64(len(f.node.data)), 0o700, f.node.modificationTime}
	if f.node.isDirectory() {
		info.mode |= fs.ModeDir
	}
	return info, nil
}

type fileInfo struct {
	name             string
	size             int64
	mode             fs.FileMode
	modificationTime time.Time
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) Mode() fs.FileMode    { return i.mode }
func (i fileInfo) ModTime() time.Time   { return i.modificationTime }
func (i fileInfo) IsDir() bool          { return i.mode.IsDir() }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
