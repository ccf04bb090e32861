package vector

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/x448/float16"
)

// ElementType is the encoding of an embedding's stored values, which are little-endian.
type ElementType uint8

// The IEEE 754 types binary32 and binary16.
const (
	Float32 ElementType = iota
	Float16
)

const (
	// Float16Overflow is the smallest magnitude that rounds to infinity.
	Float16Overflow = 65520
	// Float16Underflow is the largest magnitude that rounds to zero.
	Float16Underflow = 0x1p-25
)

var elementTypeNames = []string{Float32: "float32", Float16: "float16"}

// ParseElementType returns the element type called name.
func ParseElementType(name string) (ElementType, error) {
	index := slices.Index(elementTypeNames, name)
	if index < 0 {
		return 0, fmt.Errorf("element_type is %.32q, expected float32 or float16", name)
	}
	return ElementType(index), nil
}

func (t ElementType) String() string { return elementTypeNames[t] }

// GetSize returns the bytes of one value.
func (t ElementType) GetSize() int { return 4 >> t }

// AppendFloat16 appends values, each rounded to the nearest Float16 with ties to even.
func AppendFloat16(encoded []byte, values []float32) []byte {
	encoded = slices.Grow(encoded, 2*len(values))
	done := encodeFloat16SIMD(values, encoded[len(encoded):][:2*len(values)])
	encoded = encoded[:len(encoded)+2*done]
	for _, value := range values[done:] {
		encoded = binary.LittleEndian.AppendUint16(encoded, float16.Fromfloat32(value).Bits())
	}
	return encoded
}

// DecodeFloat16 appends the values that encoded holds, which is exact.
func DecodeFloat16(values []float32, encoded []byte) []float32 {
	values = slices.Grow(values, len(encoded)/2)
	done := decodeFloat16SIMD(values[len(values):][:len(encoded)/2], encoded)
	values = values[:len(values)+done]
	for encoded = encoded[2*done:]; len(encoded) >= 2; encoded = encoded[2:] {
		values = append(values, float16.Frombits(binary.LittleEndian.Uint16(encoded)).Float32())
	}
	return values
}

// EncodeExactFloat16 returns values as Float16, or nil if there are none or that would round one.
func EncodeExactFloat16(values []float32) []byte {
	const droppedBits = 1<<13 - 1
	if len(values) == 0 || len(values) > MaxDimensions || math.Float32bits(values[0])&droppedBits != 0 {
		return nil
	}
	var decoded [MaxDimensions]float32
	encoded := AppendFloat16(nil, values)
	if !slices.Equal(DecodeFloat16(decoded[:0], encoded), values) {
		return nil
	}
	return encoded
}
