package safefile

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictCleanPages drops the clean pages of file from offset on from the page cache.
func EvictCleanPages(file vfs.File, offset int64) {
	// The kernel keeps a folio that the range covers only in part.
	const maxFolioBytes = 2 << 20
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		// Not every file system takes advice.
		_ = unix.Fadvise(int(descriptor), offset/maxFolioBytes*maxFolioBytes, 0, unix.FADV_DONTNEED)
	}
}
