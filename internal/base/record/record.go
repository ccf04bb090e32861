package record

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// hasEmbeddingFlag shares a uvarint with the flags of Extensions.
const hasEmbeddingFlag = 1

// Record is a base record without the parts that are stored separately.
// A decoded Record aliases its input.
type Record struct {
	Version uint64
	// HasEmbedding says that the record has the EmbeddingPart.
	HasEmbedding bool
	ID           []byte
	Fields       Fields
	// Payload is JSON text, or empty.
	Payload []byte
	Extensions
}

// HasPart reports whether the record has part id.
func (r *Record) HasPart(id PartID) bool {
	switch id {
	case EmbeddingPart:
		return r.HasEmbedding
	case PayloadPart:
		return len(r.Payload) > 0
	default:
		_, isListed := r.Parts.Get(id)
		return isListed
	}
}

// AllFields iterates over Fields, and then over the text fields if their part was read.
func (r *Record) AllFields() iter.Seq2[FieldID, Value] {
	return func(yield func(FieldID, Value) bool) {
		for _, fields := range [...]Fields{r.Fields, r.Parts.GetText()} {
			for decoder := wire.NewDecoder(fields); decoder.HasMore(); {
				if id, value := readField(&decoder); decoder.Err() != nil || !yield(id, value) {
					return
				}
			}
		}
	}
}

// Append appends the encoding that DecodeRecord reads.
func (r *Record) Append(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, r.Version)
	buffer = binary.AppendUvarint(buffer, r.getFlags()|uint64(getFlag(r.HasEmbedding, hasEmbeddingFlag)))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, r.ID), r.Fields)
	return append(r.appendMembers(buffer), r.Payload...)
}

// DecodeRecord decodes all of data as one record.
func DecodeRecord(data []byte) (decoded Record, err error) {
	decoder := wire.NewDecoder(data)
	decoded.Version = decoder.ReadUvarint()
	flags := decoder.ReadUvarint()
	decoded.HasEmbedding, decoded.ID, decoded.Fields = flags&hasEmbeddingFlag != 0, decoder.ReadBytes(), decoder.ReadBytes()
	decoded.readMembers(&decoder, flags)
	decoded.Payload = decoder.Remaining()
	return decoded, decoder.Err()
}

// Embedding is a sequence of little-endian float32 values, or empty.
type Embedding []byte

// AppendValues appends the encoding of values to e.
func (e Embedding) AppendValues(values []float32) Embedding {
	if !cpu.IsBigEndian {
		return append(e, unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), 4*len(values))...)
	}
	for _, value := range values {
		e = binary.LittleEndian.AppendUint32(e, math.Float32bits(value))
	}
	return e
}

// GetEmbeddingValues returns the values of an embedding. They share the memory of encoded if its type, its alignment
// and the byte order allow that, and are otherwise appended to buffer.
func GetEmbeddingValues(elementType vector.ElementType, encoded []byte, buffer *[]float32) []float32 {
	data := unsafe.Pointer(unsafe.SliceData(encoded))
	if elementType == vector.Float32 && len(encoded) >= 4 && uintptr(data)%4 == 0 && !cpu.IsBigEndian {
		return unsafe.Slice((*float32)(data), len(encoded)/4)
	}
	start := len(*buffer)
	*buffer = DecodeEmbedding(*buffer, elementType, encoded)
	return (*buffer)[start:]
}

// Decode appends the values of e to values.
func (e Embedding) Decode(values []float32) []float32 {
	values = slices.Grow(values, len(e)/4)
	if !cpu.IsBigEndian {
		added := values[len(values):][:len(e)/4]
		copy(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(added))), 4*len(added)), e)
		return values[:len(values)+len(added)]
	}
	for ; len(e) >= 4; e = e[4:] {
		values = append(values, math.Float32frombits(binary.LittleEndian.Uint32(e)))
	}
	return values
}

// UnpackEmbedding returns a copy of the values that a client has sent as little-endian bytes.
// The caller prefixes an error with the parameter's name.
func UnpackEmbedding(elementType vector.ElementType, encoded []byte) ([]float32, error) {
	size := elementType.GetSize()
	if len(encoded) == 0 || len(encoded)%size != 0 || len(encoded) > MaxDimensions*size {
		return nil, fmt.Errorf("has %d bytes, expected %d for each of 1 to %d dimensions", len(encoded), size, MaxDimensions)
	}
	if elementType == vector.Float16 {
		return vector.DecodeFloat16(nil, encoded), nil
	}
	return Embedding(encoded).Decode(nil), nil
}

// GetValues is Decode without a copy, if the processor can read e as it is.
// Neither e nor the result may be modified afterwards.
func (e Embedding) GetValues() []float32 {
	data := unsafe.Pointer(unsafe.SliceData(e))
	const needsAlignment = runtime.GOARCH != "amd64" && runtime.GOARCH != "arm64"
	if cpu.IsBigEndian || len(e) < 4 || needsAlignment && uintptr(data)%4 != 0 {
		return e.Decode(nil)
	}
	return unsafe.Slice((*float32)(data), len(e)/4)
}
