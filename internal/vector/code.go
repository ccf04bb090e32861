package vector

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxDimensions is the largest supported embedding length.
	MaxDimensions = 4096

	// maxComponent is the largest magnitude in a code. The AVX2 kernel cannot
	// negate -128, so that value is never used.
	maxComponent = 127
	// blockBytes is the unit of the kernels and the size of a cache line.
	blockBytes = 64
)

// Code is an embedding quantized to int8, so that its largest component has
// magnitude 127. Quantization needs no training and is deterministic.
type Code struct {
	// components holds int8 values, zero-padded to a multiple of blockBytes.
	components []byte
	// scale is the inverse norm of components for Cosine, and the largest
	// magnitude in the embedding for the other metrics.
	scale float32
	// squaredNorm is the sum of the squared components, or 0 for Cosine.
	squaredNorm uint32
}

// Equal reports whether two codes of one table are identical.
func (c *Code) Equal(other *Code) bool {
	return c.scale == other.scale && bytes.Equal(c.components, other.components)
}

// ComputeHash returns a hash that is the same for equal codes, on every node.
func (t *CodeTable) ComputeHash(code *Code) uint32 {
	hash := uint32(xxhash.Sum64(code.components))
	if t.metric != Cosine {
		hash ^= math.Float32bits(code.scale)
	}
	return hash
}

// ComputeSlotHash returns the hash of the code of slot. It reads only what
// Prefetch loads.
func (t *CodeTable) ComputeSlotHash(slot uint32) uint32 {
	code := Code{components: t.components.Items[int(slot)*t.stride:][:t.stride]}
	if t.metric != Cosine {
		code.scale = t.scales.Items[slot]
	}
	return t.ComputeHash(&code)
}

// Encode quantizes embedding into code, reusing the buffer of code, which must
// not come from GetCode.
func (t *CodeTable) Encode(code *Code, embedding []float32) error {
	if len(embedding) != t.dimensions {
		return fmt.Errorf("embedding has %d dimensions, expected %d", len(embedding), t.dimensions)
	}
	largestBits := findLargestBits(embedding)
	largest := math.Float32frombits(largestBits)
	if largestBits > math.Float32bits(math.MaxFloat32) {
		return fmt.Errorf("embedding contains %v, expected finite values", largest)
	}
	var multiplier float64
	if largest > 0 {
		multiplier = maxComponent / float64(largest)
	}
	components := t.prepareComponents(code)
	done := quantizeSIMD(embedding, multiplier, components)
	quantize(embedding[done:], multiplier, components[done:])
	t.setFactors(code, largest)
	return nil
}

// prepareComponents returns the unpadded components of code, allocating them
// on first use.
func (t *CodeTable) prepareComponents(code *Code) []byte {
	if code.components == nil {
		code.components = make([]byte, t.stride)
	}
	return code.components[:t.dimensions]
}

func (t *CodeTable) setFactors(code *Code, largest float32) {
	var (
		firstSlot   [1]uint32
		squaredNorm [1]int32
	)
	multiplyCodes(code.components, code.components, firstSlot[:], squaredNorm[:])
	switch {
	case t.metric != Cosine:
		code.scale, code.squaredNorm = largest, uint32(squaredNorm[0])
	case squaredNorm[0] == 0:
		code.scale = 0
	default:
		code.scale = 1 / float32(math.Sqrt(float64(squaredNorm[0])))
	}
}

// GetSerializedSize returns the number of bytes that AppendCode appends.
func (t *CodeTable) GetSerializedSize() int { return 4 + t.dimensions }

// AppendCode appends the serialized code of slot to buffer.
func (t *CodeTable) AppendCode(buffer []byte, slot uint32) []byte {
	code := t.GetCode(slot)
	buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(code.scale))
	return append(buffer, code.components[:t.dimensions]...)
}

// ParseCode validates GetSerializedSize bytes from AppendCode and copies them
// into code, which must not come from GetCode.
func (t *CodeTable) ParseCode(code *Code, data []byte) error {
	if len(data) != t.GetSerializedSize() {
		return fmt.Errorf("code has %d bytes, expected %d", len(data), t.GetSerializedSize())
	}
	scaleBits := binary.LittleEndian.Uint32(data)
	if scaleBits > math.Float32bits(math.MaxFloat32) {
		return fmt.Errorf("code scale is %v, expected a finite, non-negative value", math.Float32frombits(scaleBits))
	}
	if index := bytes.IndexByte(data[4:], 0x80); index >= 0 {
		return fmt.Errorf("code component %d is -128, expected at least %d", index, -maxComponent)
	}
	copy(t.prepareComponents(code), data[4:])
	t.setFactors(code, math.Float32frombits(scaleBits))
	return nil
}
