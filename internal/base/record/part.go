package record

import (
	"encoding/binary"
	"iter"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// PartKind says how the bytes of a part are encoded. Its values are stored on disk.
type PartKind uint8

const (
	// Float32Embedding is a sequence of little-endian float32 values.
	Float32Embedding PartKind = 0
	// JSONPayload is the text of one JSON value.
	JSONPayload PartKind = 1
	// TextFields is the Fields of all text fields of a record, each with a Keyword value.
	TextFields PartKind = 2
	// Float16Embedding is a sequence of little-endian IEEE 754 binary16 values.
	Float16Embedding PartKind = 3
)

// PartID identifies a part: a large value of a record that an edit of its fields neither reads nor copies.
// It holds a serial number and the PartKind, so a part decodes without a schema. An ID is never reused,
// and is no index of an array or a FieldSet, so any number of embeddings can succeed each other.
type PartID uint32

// The parts with serial number 0.
const (
	// EmbeddingPart is the float32 embedding with which a cluster was created.
	EmbeddingPart = PartID(Float32Embedding)
	PayloadPart   = PartID(JSONPayload)
	TextPart      = PartID(TextFields)
)

const partKindBits = 4

// NewPartID returns the ID with serialNumber, which must be below 2^28.
func NewPartID(serialNumber uint32, kind PartKind) PartID {
	return PartID(serialNumber<<partKindBits | uint32(kind))
}

// GetKind returns the encoding of the part.
func (id PartID) GetKind() PartKind { return PartKind(id & (1<<partKindBits - 1)) }

// IsEmbedding reports whether the part is an embedding of any element type.
func (id PartID) IsEmbedding() bool {
	return id.GetKind() == Float32Embedding || id.GetKind() == Float16Embedding
}

// GetElementType returns the encoding of the values of an embedding.
func (id PartID) GetElementType() vector.ElementType {
	if id.GetKind() == Float16Embedding {
		return vector.Float16
	}
	return vector.Float32
}

// GetSerialNumber returns the argument of NewPartID.
func (id PartID) GetSerialNumber() uint32 { return uint32(id >> partKindBits) }

// DecodeEmbedding appends the values of an embedding with the given element type.
func DecodeEmbedding(values []float32, elementType vector.ElementType, encoded []byte) []float32 {
	if elementType == vector.Float16 {
		return vector.DecodeFloat16(values, encoded)
	}
	return Embedding(encoded).Decode(values)
}

// HasFixedSlot reports whether every encoding has a slot for the part. Parts holds the others.
func (id PartID) HasFixedSlot() bool { return id <= PayloadPart }

// Parts is an encoded list of parts without a fixed slot, in ascending order of PartID.
// Each is a uvarint of its ID and a length-prefixed value, which may be empty.
type Parts []byte

// Append adds a part whose id is above every ID in p.
func (p Parts) Append(id PartID, value []byte) Parts {
	return wire.AppendBytes(binary.AppendUvarint(p, uint64(id)), value)
}

// AppendEmbedding is Append for the values of an embedding, which it converts to the element type of id.
func (p Parts) AppendEmbedding(id PartID, values []float32) Parts {
	p = wire.AppendUvarints(p, uint64(id), uint64(len(values)*id.GetElementType().GetSize()))
	if id.GetElementType() == vector.Float16 {
		return vector.AppendFloat16(p, values)
	}
	return Parts(Embedding(p).AppendValues(values))
}

// All iterates over the parts in order. It stops at malformed bytes.
func (p Parts) All() iter.Seq2[PartID, []byte] {
	return func(yield func(PartID, []byte) bool) {
		for decoder := wire.NewDecoder(p); decoder.HasMore(); {
			if id, value := PartID(decoder.ReadUvarint()), decoder.ReadBytes(); decoder.Err() != nil || !yield(id, value) {
				return
			}
		}
	}
}

// Get returns the value of part id, and whether p lists it.
func (p Parts) Get(id PartID) (value []byte, isListed bool) {
	for partID, value := range p.All() {
		if partID == id {
			return value, true
		}
	}
	return nil, false
}

// GetText returns the value of the TextPart, or nil.
func (p Parts) GetText() Fields {
	text, _ := p.Get(TextPart)
	return text
}

// CountTextBytes returns the total length of the values in a TextPart.
func CountTextBytes(text Fields) (byteCount int) {
	for _, value := range text.All() {
		byteCount += len(value.Keyword)
	}
	return byteCount
}
