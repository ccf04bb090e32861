// Package record defines records, schemas, filters and operations, with the
// binary encodings that nodes exchange and store.
package record

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// KeySize is the length of a Key in bytes.
const KeySize = 16

// Key identifies a record in the store and in indexes. It is the start of the
// SHA-256 digest of the record's id.
type Key [KeySize]byte

// NewKey returns the key of the record called id.
func NewKey(id string) Key {
	digest := sha256.Sum256([]byte(id))
	return Key(digest[:KeySize])
}

// ReadKey reads a key's 16 bytes from decoder.
func ReadKey(decoder *wire.Decoder) (key Key) {
	copy(key[:], decoder.ReadFixed(KeySize))
	return key
}

// Hash returns the key's first eight bytes, which select its shard.
func (k Key) Hash() uint64 { return binary.BigEndian.Uint64(k[:]) }

// Compare orders keys bytewise, which also orders them by Hash.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Range is an interval of key hashes that includes both ends.
type Range struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// FullRange contains every key.
var FullRange = Range{Last: math.MaxUint64}

// Contains reports whether hash is in r.
func (r Range) Contains(hash uint64) bool { return r.First <= hash && hash <= r.Last }

// Covers reports whether all of other is in r.
func (r Range) Covers(other Range) bool { return r.First <= other.First && other.Last <= r.Last }

// Overlaps reports whether r and other share a hash.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// Intersect returns the hashes that r shares with other. If there are none, First is above Last.
func (r Range) Intersect(other Range) Range {
	return Range{First: max(r.First, other.First), Last: min(r.Last, other.Last)}
}

// Fraction returns the share of all keys that r contains.
func (r Range) Fraction() float64 { return (float64(r.Last-r.First) + 1) / (1 << 64) }

// Divide cuts r into count consecutive ranges of nearly equal size.
func (r Range) Divide(count int) []Range {
	width := (r.Last - r.First) / uint64(count)
	parts := make([]Range, count)
	first := r.First
	for i := range parts {
		parts[i] = Range{First: first, Last: r.First + uint64(i+1)*width}
		first = parts[i].Last + 1
	}
	parts[count-1].Last = r.Last
	return parts
}

// GetLastKey returns the highest key whose hash is in the range.
func (r Range) GetLastKey() (key Key) {
	binary.BigEndian.PutUint64(key[:], r.Last)
	binary.BigEndian.PutUint64(key[8:], math.MaxUint64)
	return key
}

func (r Range) String() string { return fmt.Sprintf("%016x-%016x", r.First, r.Last) }

// Complement returns, in order, the parts of FullRange that are in none of the
// given disjoint ranges.
func Complement(ranges []Range) []Range {
	var gaps []Range
	first := uint64(0)
	for _, keyRange := range slices.SortedFunc(slices.Values(ranges), func(a, b Range) int {
		return cmp.Compare(a.First, b.First)
	}) {
		if keyRange.First > first {
			gaps = append(gaps, Range{First: first, Last: keyRange.First - 1})
		}
		if keyRange.Last == math.MaxUint64 {
			return gaps
		}
		first = max(first, keyRange.Last+1)
	}
	return append(gaps, Range{First: first, Last: math.MaxUint64})
}
