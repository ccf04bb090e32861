package copycheck

import (
	"os"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// A file's sentinel is a block that is allocated far beyond its end. A copy has none, and a tool that
// restores a shorter version frees it, because it truncates the file. chown and chmod leave it.
// So each write that the owner relies on must increase the file's size.
const (
	sentinelOffset = 1 << 36
	sentinelBytes  = 4096
	fiemapRequest  = 0xc020660b // FS_IOC_FIEMAP
)

// findSentinel reports isSupported only for a file of the operating system whose extents can be listed.
func findSentinel(fileSystem vfs.FS, path string) (exists, isSupported bool) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return false, false
	}
	defer file.Close()
	if file.Fd() == vfs.InvalidFd {
		return false, false
	}
	// This is struct fiemap. Without room for extents, the kernel counts them.
	query := struct {
		start, length                      uint64
		flags, mappedCount, extentCount, _ uint32
	}{start: sentinelOffset, length: sentinelBytes}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&query)))
	return errno == 0 && query.mappedCount > 0, errno == 0
}

// AddSentinel lets IsCopy tell a change of the file's owner or mode from an overwrite. It can change
// the file's times. It reports no error, because a file without a sentinel only counts as overwritten.
func AddSentinel(fileSystem vfs.FS, path string) {
	if exists, isSupported := findSentinel(fileSystem, path); exists || !isSupported {
		return
	}
	// OpenReadWrite would create a file that the owner has just removed.
	if file, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
		_ = unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, sentinelOffset, sentinelBytes)
		_ = file.Close()
	}
}
