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

// Code is a quantized embedding. A plain code, which the fields describe, has int8
// components of which the largest has magnitude 127. extended.go describes the other kind.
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
// Equal embeddings have equal codes unless their centers differ.
func (t *CodeTable) ComputeHash(code *Code) uint32 {
	hash := uint32(xxhash.Sum64(code.components))
	if t.metric != Cosine {
		hash ^= math.Float32bits(code.scale)
	}
	return hash
}

// PrefetchHashes starts loading what ComputeSlotHash reads.
func (t *CodeTable) PrefetchHashes(slots []uint32) {
	if t.stride >= minLongStride {
		PrefetchRows(t.hashes.Items, 1, slots)
	} else {
		t.Prefetch(slots)
	}
}

// ComputeSlotHash returns the hash of the code of slot.
func (t *CodeTable) ComputeSlotHash(slot uint32) uint32 {
	if t.stride >= minLongStride {
		return t.hashes.Items[slot]
	}
	code := Code{components: t.getRow(slot)}
	if t.metric != Cosine {
		code.scale = t.scales.Items[slot]
	}
	return t.ComputeHash(&code)
}

// Encode quantizes embedding into code, reusing the buffer of code, which must
// not come from GetCode.
func (t *CodeTable) Encode(code *Code, embedding []float32) error {
	if err := t.encodePlain(code, embedding); err != nil {
		return err
	}
	centerID := t.findCenter(code, embedding)
	if centerID != originID || t.dimensions <= maxDenseDimensions || t.hasOutliers(code, embedding) {
		t.extend(code, embedding, centerID)
	}
	return nil
}

// HasEmbedding reports whether slot holds a code of embedding, whichever centers
// existed when it was stored. It overwrites scratch.
func (t *CodeTable) HasEmbedding(slot uint32, embedding []float32, scratch *Code) bool {
	if t.encodePlain(scratch, embedding) != nil {
		return false
	}
	stored := t.GetCode(slot)
	if isExtended(stored.components) {
		t.extend(scratch, embedding, stored.components[centerOffset])
	}
	return stored.Equal(scratch)
}

func (t *CodeTable) encodePlain(code *Code, embedding []float32) error {
	if len(embedding) != t.dimensions {
		return fmt.Errorf("embedding has %d dimensions, expected %d", len(embedding), t.dimensions)
	}
	largest := Quantize(embedding, t.prepareComponents(code))
	if !(largest <= math.MaxFloat32) {
		return fmt.Errorf("embedding contains %v, expected finite values", largest)
	}
	t.setFactors(code, largest)
	return nil
}

// prepareComponents returns the unpadded components of code, allocating them
// on first use.
func (t *CodeTable) prepareComponents(code *Code) []byte {
	if code.components == nil {
		// The capacity covers what unpackValues loads past the end.
		code.components = make([]byte, t.stride, t.stride+blockBytes)
	}
	clear(code.components[t.dimensions:])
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
func (t *CodeTable) GetSerializedSize() int { return 4 + t.stride }

// GetUnpaddedSize returns the size of a serialized plain code without its padding.
func (t *CodeTable) GetUnpaddedSize() int { return 4 + t.dimensions }

// AppendCode appends the serialized code of slot to buffer.
func (t *CodeTable) AppendCode(buffer []byte, slot uint32) []byte {
	code := t.GetCode(slot)
	buffer = binary.LittleEndian.AppendUint32(buffer, math.Float32bits(code.scale))
	return append(buffer, code.components...)
}

// ParseCode validates the output of AppendCode, or an unpadded plain code, and
// copies it into code, which must not come from GetCode.
func (t *CodeTable) ParseCode(code *Code, data []byte) error {
	if len(data) != t.GetSerializedSize() && len(data) != t.GetUnpaddedSize() {
		return fmt.Errorf("code has %d bytes, expected %d", len(data), t.GetSerializedSize())
	}
	scaleBits := binary.LittleEndian.Uint32(data)
	if scaleBits > math.Float32bits(math.MaxFloat32) {
		return fmt.Errorf("code scale is %v, expected a finite, non-negative value", math.Float32frombits(scaleBits))
	}
	components := t.prepareComponents(code)
	if len(data) == t.GetSerializedSize() && isExtended(data[4:]) {
		copy(code.components, data[4:])
		code.scale, code.squaredNorm = math.Float32frombits(scaleBits), 0
		return t.validateExtended(code)
	}
	if index := bytes.IndexByte(data[4:], 0x80); index >= 0 {
		return fmt.Errorf("code component %d is -128, expected at least %d", index, -maxComponent)
	}
	copy(components, data[4:])
	t.setFactors(code, math.Float32frombits(scaleBits))
	return nil
}

// DecodeCode stores in values a vector whose product with multiplier is the point that code represents. Unlike
// DecodeSlot, it loses no precision for subnormal embeddings. step is that of the code's components.
func (t *CodeTable) DecodeCode(code *Code, values []float32) (multiplier, step float64) {
	if isExtended(code.components) {
		t.decodeExtended(code.components, code.scale, values)
		return 1, float64(code.scale)
	}
	clear(values)
	AddComponents(values[:t.dimensions], code.components, 1)
	if step = float64(code.scale); t.metric != Cosine {
		step /= maxComponent
	}
	return step, step
}

// FindCodeByHash reports whether hash is that of a code of embedding, whichever centers existed when it was computed.
// If so, it stores that code in code.
func (t *CodeTable) FindCodeByHash(code *Code, embedding []float32, hash uint32) bool {
	// The center ID -1 stands for the plain code.
	for centerID := -1; centerID <= int(t.lastCenterID.Load()) && t.encodePlain(code, embedding) == nil; centerID++ {
		if centerID >= 0 {
			t.extend(code, embedding, uint8(centerID))
		}
		if t.ComputeHash(code) == hash {
			return true
		}
	}
	return false
}
