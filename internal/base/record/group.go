package record

import (
	"crypto/sha256"
	"encoding/binary"
)

// Group is a hash that identifies the records with one value of a field. Nodes exchange it, and search cursors hold it.
type Group uint64

// NoGroup is the Group of a record without a value. Such records are not limited.
const NoGroup Group = 0

// NewGroup returns the group of a keyword, an integer or Null. See Grouping for seed.
func NewGroup(value Value, seed uint64) Group {
	if value.Type == Null {
		return NoGroup
	}
	data := value.Keyword
	if value.Type == Int64 {
		data = binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(value.Int64))
	}
	digest := sha256.Sum256(append(binary.BigEndian.AppendUint64(make([]byte, 0, 8+MaxKeywordBytes), seed), data...))
	return max(1, Group(binary.BigEndian.Uint64(digest[:])))
}

// Grouping allows at most Limit results for each value of Field.
type Grouping struct {
	Field FieldID
	Limit int
	// Seed is random for each search, so that nobody can choose two values with one Group.
	Seed uint64
}

// FindGroup returns the group of a record with fields, or NoGroup if g is nil.
func (g *Grouping) FindGroup(fields Fields) Group {
	if g == nil {
		return NoGroup
	}
	return NewGroup(fields.Get(g.Field), g.Seed)
}
