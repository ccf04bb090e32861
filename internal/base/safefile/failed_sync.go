package safefile

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// After a failed sync, Linux marks the unwritten pages clean. They stay readable until they
// are evicted, and later syncs, also those of another process, succeed without writing them.

// Rewrite makes data durable, which was read at offset of the file at path after a sync
// that may have failed. The file system may modify data.
func Rewrite(fs vfs.FS, path string, data []byte, offset int64) (err error) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	// The write must not rely on a block mapping that a failed writeback left in the pages.
	EvictCleanPages(file, offset)
	if _, err := file.WriteAt(data, offset); err != nil {
		return err
	}
	return file.Sync()
}

// LatchSyncError returns a function that calls sync until it fails, and from then on
// returns that error. It is not safe for concurrent use.
func LatchSyncError(sync func() error) func() error {
	var err error
	return func() error {
		if err == nil {
			err = sync()
		}
		return err
	}
}
