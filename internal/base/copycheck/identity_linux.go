package copycheck

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func getSystemIdentity(path string, stat *syscall.Stat_t) FileIdentity {
	identity := FileIdentity{Inode: stat.Ino, ChangeTime: stat.Ctim.Nano(), ModificationTime: stat.Mtim.Nano()}
	// Old kernels and some sandboxes have no statx.
	var extended unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &extended)
	if err == nil && extended.Mask&unix.STATX_BTIME != 0 {
		identity.BirthTime = time.Unix(extended.Btime.Sec, int64(extended.Btime.Nsec)).UnixNano()
	}
	return identity
}
