package lagboundv1

import (
	"crypto/sha256"
	"encoding/binary"
)

// ContainsID reports whether the record called id is in the range.
func (x *HashRange) ContainsID(id string) bool {
	digest := sha256.Sum256([]byte(id))
	hash := binary.BigEndian.Uint64(digest[:])
	return x.GetFirstHash() <= hash && hash <= x.GetLastHash()
}
