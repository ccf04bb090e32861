package vector

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
)

// An extended code represents an embedding that int8 components resolve badly, in
// the same number of bytes. Its value is center + outliers + step*residual:
//
//	header:   extendedMarker u8, center ID u8, bit width u8, outlier count u8
//	outliers: a float32 each, whose lowest bits are also the index of its dimension
//	residual: a signed integer of the bit width for each dimension, lowest bit first
//
// Code.scale holds the step. See journal/extended-codes.md.
const (
	// extendedMarker is -128, which no plain code contains.
	extendedMarker                                = 0x80
	centerOffset, widthOffset, outlierCountOffset = 1, 2, 3
	extendedHeaderBytes                           = 4

	minWidth, maxWidth = 4, 16
	maxOutlierCount    = 32
	// An extended code, whose distances cost more, must reduce the step by these factors.
	// Near a center, plain codes are known to be too coarse.
	minStepRatio, minCenteredStepRatio = 6, 3
	// With up to maxDenseDimensions, neighbors are closer than an int8 step in any large dataset.
	maxDenseDimensions = 4
	// Within these magnitudes, float32 arithmetic on a code neither overflows nor underflows.
	minExtendedMagnitude, maxExtendedMagnitude = 1e-25, 1e30
)

func isExtended(components []byte) bool { return components[0] == extendedMarker }

// getOutlierCapacity returns the outliers that fit beside a residual of width bits, or -1.
func (t *CodeTable) getOutlierCapacity(width int) int {
	freeBytes := t.stride - extendedHeaderBytes - (t.dimensions*width+7)/8
	return max(-1, min(maxOutlierCount, t.dimensions, freeBytes>>2))
}

func (t *CodeTable) getIndexMask() uint32 { return 1<<bits.Len(uint(t.dimensions-1)) - 1 }

// countOutliers returns the number of components of a plain code that exceed an eighth
// of the largest, or the dimensions if an extended code has no room for so many.
func (t *CodeTable) countOutliers(plain *Code) int {
	capacity := t.getOutlierCapacity(minWidth)
	if count := countLargeComponents(plain.components[:t.stride], capacity); count <= capacity {
		return count
	}
	return t.dimensions
}

// countLargeComponents counts the int8 components outside [-16, 15], until their number exceeds limit.
func countLargeComponents(components []byte, limit int) (count int) {
	for offset := 0; offset < len(components) && count <= limit; offset += 8 {
		// A component is outside that range unless its four highest bits are equal.
		word := binary.LittleEndian.Uint64(components[offset:])
		changes := word ^ word<<1
		count += bits.OnesCount64((changes | changes<<1 | changes<<2) & 0x8080808080808080)
	}
	return count
}

// hasOutliers reports whether a few components of embedding are far larger than
// most of its nonzero ones. plain is its plain code.
func (t *CodeTable) hasOutliers(plain *Code, embedding []float32) bool {
	outlierCount := t.countOutliers(plain)
	return 2*outlierCount <= t.dimensions && hasNonzeroValues(embedding, 2*outlierCount)
}

// hasNonzeroValues reports whether at least count of values are not zero.
func hasNonzeroValues(values []float32, count int) bool {
	for i := 0; i < len(values) && count > 0; i++ {
		if values[i] != 0 {
			count--
		}
	}
	return count == 0
}

// extend replaces the plain code of embedding with an extended one around the given
// center, if that reduces the step enough.
func (t *CodeTable) extend(code *Code, embedding []float32, centerID uint8) {
	plainStep := t.getStep(code)
	if largest := plainStep * maxComponent; largest < minExtendedMagnitude || largest > maxExtendedMagnitude {
		return
	}
	buffers := t.acquireBuffers()
	defer t.buffers.Put(buffers)
	residual, trial := buffers.source, buffers.target
	t.MapQuery(embedding, residual)
	for i, value := range t.getCenter(centerID) {
		residual[i] -= value
	}

	// Each bit less in the residual makes room for more outliers.
	copy(trial, residual)
	var buffer [maxOutlierCount]uint32
	outliers, mask := buffer[:0], t.getIndexMask()
	bestWidth, bestStep := 0, plainStep/minStepRatio
	if centerID != originID {
		bestStep = plainStep / minCenteredStepRatio
	}
	for width := maxWidth; width >= minWidth; width-- {
		capacity := t.getOutlierCapacity(width)
		if capacity < 0 {
			continue
		}
		for len(outliers) < capacity {
			outliers = append(outliers, extractOutlier(trial, mask))
		}
		// The minimum is below the precision of float32, and keeps the step positive.
		step := max(math.Float32frombits(findLargestBits(trial))/float32(int(1)<<(width-1)-1), plainStep/(1<<24))
		if step < bestStep {
			bestWidth, bestStep = width, step
		}
	}
	if bestWidth == 0 {
		return
	}

	outliers = outliers[:t.getOutlierCapacity(bestWidth)]
	clear(code.components)
	row := code.components[:0]
	row = append(row, extendedMarker, centerID, byte(bestWidth), byte(len(outliers)))
	for _, outlier := range outliers {
		residual[outlier&mask] -= math.Float32frombits(outlier)
		row = binary.LittleEndian.AppendUint32(row, outlier)
	}
	packValues(code.components[len(row):], bestWidth, bestStep, residual)
	code.scale, code.squaredNorm = bestStep, 0
}

// extractOutlier subtracts the outlier that approximates the largest of values, and returns it.
func extractOutlier(values []float32, indexMask uint32) uint32 {
	index := findLargestIndex(values)
	outlier := math.Float32bits(values[index])&^indexMask | uint32(index)
	values[index] -= math.Float32frombits(outlier)
	return outlier
}

// packValues rounds each of values to a multiple of step, and stores the factors in width bits each.
func packValues(packed []byte, width int, step float32, values []float32) {
	var pending uint32
	pendingBits, length, multiplier := 0, 0, 1/float64(step)
	for _, value := range values {
		pending |= uint32(int32(math.RoundToEven(float64(value)*multiplier))) & (1<<width - 1) << pendingBits
		for pendingBits += width; pendingBits >= 8; pendingBits -= 8 {
			packed[length] = byte(pending)
			pending >>= 8
			length++
		}
	}
	if pendingBits > 0 {
		packed[length] = byte(pending)
	}
}

func splitExtended(row []byte) (outliers, residual []byte) {
	end := extendedHeaderBytes + 4*int(row[outlierCountOffset])
	return row[extendedHeaderBytes:end], row[end:]
}

// validateExtended checks that code decodes to finite values.
func (t *CodeTable) validateExtended(code *Code) error {
	row := code.components
	width, outlierCount := int(row[widthOffset]), int(row[outlierCountOffset])
	if width < minWidth || width > maxWidth || outlierCount != t.getOutlierCapacity(width) {
		return fmt.Errorf("code has width %d and %d outliers, which is no layout of %d dimensions",
			width, outlierCount, t.dimensions)
	}
	if limit := getCenterLimit(t.dimensions); int(row[centerOffset]) >= limit {
		return fmt.Errorf("code has center %d, expected less than %d", row[centerOffset], limit)
	}
	if code.scale > maxExtendedMagnitude {
		return fmt.Errorf("code has step %v, expected at most %v", code.scale, maxExtendedMagnitude)
	}
	for outliers, _ := splitExtended(row); len(outliers) > 0; outliers = outliers[4:] {
		outlier := binary.LittleEndian.Uint32(outliers)
		if index := outlier & t.getIndexMask(); int(index) >= t.dimensions || !isDecodable(outlier) {
			return fmt.Errorf("code has outlier %v at index %d, which is out of range", math.Float32frombits(outlier), index)
		}
	}
	return nil
}

// isDecodable reports whether the float32 with the given bits may be a term of an extended code.
func isDecodable(valueBits uint32) bool {
	return valueBits&math.MaxInt32 <= math.Float32bits(1000*maxExtendedMagnitude)
}
