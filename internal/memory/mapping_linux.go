package memory

import "golang.org/x/sys/unix"

const mapFlags = unix.MAP_ANON | unix.MAP_PRIVATE | unix.MAP_NORESERVE

// adviseHugePages requests huge pages beyond the first 2 MiB, so that small
// arrays stay small. The advice fails only on kernels without huge pages.
func adviseHugePages(region []byte) {
	_ = unix.Madvise(region[:min(len(region), hugePageBytes)], unix.MADV_NOHUGEPAGE)
	if len(region) > hugePageBytes {
		_ = unix.Madvise(region[hugePageBytes:], unix.MADV_HUGEPAGE)
	}
}
