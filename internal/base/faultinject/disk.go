package faultinject

import (
	"io/fs"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// faultyFS adds the free space report to the errors and delays of errorfs.
type faultyFS struct {
	vfs.FS
	injector *Injector
}

// WrapFS returns base with the disk faults.
func (i *Injector) WrapFS(base vfs.FS) vfs.FS {
	return faultyFS{FS: InterceptFS(base, i.injectDiskFault), injector: i}
}

// InterceptFS returns base with a call of inject before every operation, which fails
// with its error. Unlike errorfs.Wrap, it also covers recycled files.
func InterceptFS(base vfs.FS, inject errorfs.InjectorFunc) vfs.FS {
	return interceptedFS{errorfs.Wrap(base, inject)}
}

type interceptedFS struct{ vfs.FS }

// ReuseForWrite reopens the file, which errorfs returns unwrapped.
func (f interceptedFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	unwrapped, err := f.FS.ReuseForWrite(oldName, newName, category)
	if err != nil {
		return nil, err
	}
	if err := unwrapped.Close(); err != nil {
		return nil, err
	}
	return f.OpenReadWrite(newName, category)
}

func (f faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if faults := f.injector.current.Load(); faults.IsDiskFull || faults.IsDiskReportedFull {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

func (i *Injector) injectDiskFault(operation errorfs.Op) error {
	faults := i.current.Load()
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if faults.IsDiskFull {
			return &fs.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	case errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileSyncTo:
		if faults.SyncDelay > 0 {
			select {
			case <-time.After(faults.SyncDelay):
			case <-faults.replaced:
			}
		}
		if faults.IsSyncFailing {
			return &fs.PathError{Op: "sync", Path: operation.Path, Err: syscall.EIO}
		}
	}
	return nil
}
