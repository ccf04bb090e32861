// Package crashtest adapts Pebble's in-memory file system to tests that clone it while it is in use.
package crashtest

import "github.com/cockroachdb/pebble/v2/vfs"

// FS is a vfs.MemFS whose ReuseForWrite may run concurrently with CrashClone.
type FS struct{ *vfs.MemFS }

// ReuseForWrite renames and opens in two steps, as on a real file system. The method of
// vfs.MemFS takes a read lock twice, and deadlocks if CrashClone waits for it in between.
func (fs FS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.Rename(oldName, newName); err != nil {
		return nil, err
	}
	return fs.OpenReadWrite(newName, category)
}
