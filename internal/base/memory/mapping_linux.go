package memory

import "golang.org/x/sys/unix"

const mapFlags = unix.MAP_ANON | unix.MAP_PRIVATE | unix.MAP_NORESERVE

// adviseSmallPages keeps the kernel from making more memory resident than is
// charged. The advice fails only on kernels without huge pages.
func adviseSmallPages(region []byte) { _ = unix.Madvise(region, unix.MADV_NOHUGEPAGE) }

// adviseHugePages requests huge pages for region, and merges the small pages of
// its first huge page if isInUse. Before Linux 6.1 the merge fails, and the
// kernel does it in the background.
func adviseHugePages(region []byte, isInUse bool) {
	_ = unix.Madvise(region, unix.MADV_HUGEPAGE)
	if isInUse {
		_ = unix.Madvise(region[:hugePageBytes], unix.MADV_COLLAPSE)
	}
}

// discardPages zeroes region, and frees its pages unless they are locked.
func discardPages(region []byte) {
	if unix.Madvise(region, unix.MADV_DONTNEED) != nil {
		clear(region)
	}
}
