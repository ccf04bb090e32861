//go:build !linux

package safefile

import "github.com/cockroachdb/pebble/v2/vfs"

// EvictCleanPages does nothing on this platform.
func EvictCleanPages(vfs.File, int64) {}
