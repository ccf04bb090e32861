package record

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// Value is one field's value. The zero Value is Null, which means absent.
type Value struct {
	Type  FieldType
	Int64 int64
	// Keyword aliases the buffer that the value was decoded from. For a KeywordList it holds
	// the elements, each with a length prefix.
	Keyword []byte
}

// NewInt64 returns an Int64 value.
func NewInt64(value int64) Value { return Value{Type: Int64, Int64: value} }

// NewKeyword returns a Keyword value.
func NewKeyword(value string) Value { return Value{Type: Keyword, Keyword: []byte(value)} }

// Compare orders two values of one type.
func (v Value) Compare(other Value) int {
	if v.Type == Keyword {
		return bytes.Compare(v.Keyword, other.Keyword)
	}
	return cmp.Compare(v.Int64, other.Int64)
}

// Fields is a record's encoded field values in ascending order of FieldID. Each
// is a uvarint of ID<<2|type, then a varint or a length-prefixed string. It
// decodes without a schema. Only the Fields of a patch contain Null values.
type Fields []byte

// Append adds a value whose id is above every ID in f.
func (f Fields) Append(id FieldID, value Value) Fields {
	f = binary.AppendUvarint(f, uint64(id)<<2|uint64(value.Type))
	switch value.Type {
	case Int64:
		f = binary.AppendVarint(f, value.Int64)
	case Keyword, KeywordList:
		f = wire.AppendBytes(f, value.Keyword)
	case Null:
	}
	return f
}

func readField(decoder *wire.Decoder) (FieldID, Value) {
	header := decoder.ReadUvarint()
	value := Value{Type: FieldType(header & 3)}
	switch value.Type {
	case Int64:
		value.Int64 = decoder.ReadVarint()
	case Keyword, KeywordList:
		value.Keyword = decoder.ReadBytes()
	case Null:
	}
	return FieldID(header >> 2), value
}

// All iterates over the values in order. It stops at malformed bytes.
func (f Fields) All() iter.Seq2[FieldID, Value] {
	return func(yield func(FieldID, Value) bool) {
		for decoder := wire.NewDecoder(f); decoder.HasMore(); {
			if id, value := readField(&decoder); decoder.Err() != nil || !yield(id, value) {
				return
			}
		}
	}
}

// CollectTypes adds the FieldType of each value but Null to types, under its FieldID.
func (f Fields) CollectTypes(types map[uint32]uint32) {
	for id, value := range f.All() {
		if value.Type != Null {
			types[uint32(id)] = max(types[uint32(id)], uint32(value.Type))
		}
	}
}

// Get returns the value of field id, or Null if it is absent.
func (f Fields) Get(id FieldID) Value {
	for fieldID, value := range f.All() {
		if fieldID == id {
			return value
		}
	}
	return Value{}
}

// AppendPatched appends to f the values of base as changed by patch.
func (f Fields) AppendPatched(base, patch Fields) Fields {
	decoder := wire.NewDecoder(base)
	for patchID, patchValue := range patch.All() {
		for decoder.HasMore() {
			next := decoder
			id, value := readField(&next)
			if id > patchID {
				break
			}
			decoder = next
			if id < patchID {
				f = f.Append(id, value)
			}
		}
		if patchValue.Type != Null {
			f = f.Append(patchID, patchValue)
		}
	}
	return append(f, decoder.Remaining()...)
}
