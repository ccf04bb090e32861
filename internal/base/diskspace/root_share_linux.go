package diskspace

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// shareAttribute is an optional extended attribute of the reserve's directory: a byte count, as a big-endian uint64.
const shareAttribute = "user.lagbound.root-share"

// readShareAttribute returns 0 if the attribute is absent.
func readShareAttribute(descriptor uintptr) int64 {
	var value [8]byte
	if size, err := unix.Fgetxattr(int(descriptor), shareAttribute, value[:]); err != nil || size != len(value) {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value[:]))
}

func writeShareAttribute(descriptor uintptr, byteCount int64) {
	// Not every file system has extended attributes.
	_ = unix.Fsetxattr(int(descriptor), shareAttribute, binary.BigEndian.AppendUint64(nil, uint64(byteCount)), 0)
}
