//go:build !linux

package memory

import "golang.org/x/sys/unix"

const mapFlags = unix.MAP_ANON | unix.MAP_PRIVATE

func adviseSmallPages([]byte) {}

func adviseHugePages([]byte, bool) {}
