//go:build !linux

package memory

import "golang.org/x/sys/unix"

const mapFlags = unix.MAP_ANON | unix.MAP_PRIVATE

func adviseSmallPages([]byte) {}

func adviseHugePages([]byte, bool) {}

// discardPages zeroes region, and lets the kernel free its pages.
func discardPages(region []byte) {
	clear(region)
	_ = unix.Madvise(region, unix.MADV_FREE)
}
