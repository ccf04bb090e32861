//go:build !linux

package safefile

import "github.com/cockroachdb/pebble/v2/vfs"

func evictCleanPages(vfs.File, int64) {}
