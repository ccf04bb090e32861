package copycheck

import "github.com/cockroachdb/pebble/v2/vfs"

func findSentinel(vfs.FS, string) (exists, isSupported bool) { return false, false }

// AddSentinel does nothing, because macOS cannot allocate a block at an offset beyond a file's end.
func AddSentinel(vfs.FS, string) {}
