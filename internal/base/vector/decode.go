package vector

import (
	"encoding/binary"
	"math"
)

// decodeBuffers holds two vectors of a table's dimensions.
type decodeBuffers struct{ source, target []float32 }

func (t *CodeTable) acquireBuffers() *decodeBuffers {
	if buffers, ok := t.buffers.Get().(*decodeBuffers); ok {
		return buffers
	}
	return &decodeBuffers{make([]float32, t.dimensions), make([]float32, t.dimensions)}
}

// MapQuery stores in values the point that the code of embedding approximates:
// embedding itself, at unit length for Cosine.
func (t *CodeTable) MapQuery(embedding, values []float32) {
	copy(values, embedding)
	if t.metric != Cosine {
		return
	}
	if norm := computeNorm(embedding); norm > 0 {
		ScaleValues(values[:len(embedding)], embedding, 1/norm)
	}
}

// DecodeSlot stores in values the point that the code of slot represents, in the
// space of MapQuery. Apart from float32 rounding, each component is within half of GetStep.
func (t *CodeTable) DecodeSlot(slot uint32, values []float32) {
	row := t.getRow(slot)
	values = values[:t.dimensions]
	if !isExtended(row) {
		unpackValues(row, 8, t.GetStep(slot), t.getCenter(originID), values)
		return
	}
	t.decodeExtended(row, t.scales.Items[slot], values)
}

func (t *CodeTable) decodeExtended(row []byte, step float32, values []float32) {
	outliers, residual := splitExtended(row)
	unpackValues(residual, int(row[widthOffset]), step, t.getCenter(row[centerOffset]), values[:t.dimensions])
	for mask := t.getIndexMask(); len(outliers) > 0; outliers = outliers[4:] {
		outlier := binary.LittleEndian.Uint32(outliers)
		values[outlier&mask] += math.Float32frombits(outlier)
	}
}

// ComputeSlotNorm returns the length of the point that the code of slot represents. The metric must not be Cosine.
func (t *CodeTable) ComputeSlotNorm(slot uint32) float64 {
	if !t.isSlotExtended(slot) {
		return t.getLinkNorm(slot)
	}
	buffers := t.acquireBuffers()
	defer t.buffers.Put(buffers)
	t.DecodeSlot(slot, buffers.target)
	return computeNorm(buffers.target)
}

// GetStep returns the quantization step of slot, in the space of MapQuery.
func (t *CodeTable) GetStep(slot uint32) float32 {
	return t.getStep(&Code{components: t.getRow(slot), scale: t.scales.Items[slot]})
}

func (t *CodeTable) getStep(code *Code) float32 {
	if t.metric == Cosine || isExtended(code.components) {
		return code.scale
	}
	// The limit keeps the largest component finite after rounding.
	return min(code.scale, (1-roundingMargin)*math.MaxFloat32) / maxComponent
}

// measureDecodedSlots replaces the result of each of slots with the value of measure for its decoded code.
// It skips the plain codes whose scale is at least minScale.
func (t *CodeTable) measureDecodedSlots(
	slots []uint32, minScale float32, results []float32, measure func(uint32, []float32) float32,
) {
	if minScale == 0 && !t.hasExtendedCodes.Load() {
		return
	}
	var buffers *decodeBuffers
	for i, slot := range slots {
		if !t.needsDecoding(slot, minScale) {
			continue
		}
		if buffers == nil {
			buffers = t.acquireBuffers()
		}
		t.DecodeSlot(slot, buffers.target)
		results[i] = measure(slot, buffers.target)
	}
	if buffers != nil {
		t.buffers.Put(buffers)
	}
}

func (t *CodeTable) needsDecoding(slot uint32, minScale float32) bool {
	return t.isSlotExtended(slot) || minScale > 0 && t.scales.Items[slot] < minScale
}

// CountExtendedCodes returns how many of slots have an extended code.
func (t *CodeTable) CountExtendedCodes(slots []uint32) (count int) {
	for _, slot := range slots {
		if t.isSlotExtended(slot) {
			count++
		}
	}
	return count
}

func (t *CodeTable) isSlotExtended(slot uint32) bool {
	return isExtended(t.components.Items[int(slot)*t.stride:])
}

// unpackLayout tells the SIMD kernel where laneCount packed integers of one width are.
type unpackLayout struct {
	// byteIndexes selects the four bytes that contain each integer.
	byteIndexes [laneCount][4]uint8
	// leftShifts moves each integer to the highest bits of those.
	leftShifts [laneCount]uint32
}

var unpackLayouts = func() (layouts [maxWidth + 1]unpackLayout) {
	for width := range layouts {
		for lane := range laneCount {
			first := uint8(lane * width / 8)
			layouts[width].byteIndexes[lane] = [4]uint8{first, first + 1, first + 2, first + 3}
			layouts[width].leftShifts[lane] = uint32(32 - width - lane*width%8)
		}
	}
	return layouts
}()

// unpackValues stores center plus step times each signed integer of width bits. packed
// must be followed by accessible memory, because the kernel loads up to 12 bytes past its end.
func unpackValues(packed []byte, width int, step float32, center, values []float32) {
	done := unpackSIMD(values, packed, center, &unpackLayouts[width], width, step)
	unpackPortable(packed[done/8*width:], width, step, center[done:], values[done:])
}

func unpackPortable(packed []byte, width int, step float32, center, values []float32) {
	var pending uint32
	pendingBits := 0
	for i := range values {
		for ; pendingBits < width; pendingBits += 8 {
			pending |= uint32(packed[0]) << pendingBits
			packed = packed[1:]
		}
		// The conversion prevents a fused multiply-add.
		values[i] = center[i] + float32(step*float32(int32(pending<<(32-width))>>(32-width)))
		pending >>= width
		pendingBits -= width
	}
}
