package vector

import "math"

// GetPaddedLength returns dimensions, rounded up to the unit of the kernels.
func GetPaddedLength(dimensions int) int { return getStride(dimensions) }

// FindLargestMagnitude returns the largest magnitude in values, or NaN if they contain one.
func FindLargestMagnitude(values []float32) float32 {
	return math.Float32frombits(findLargestBits(values))
}

// Quantize stores values as int8 components, of which the largest has magnitude 127. It returns the largest
// magnitude in values. If that is not finite, it stores nothing.
func Quantize(values []float32, components []byte) (largest float32) {
	largestBits := findLargestBits(values)
	largest = math.Float32frombits(largestBits)
	if largestBits > math.Float32bits(math.MaxFloat32) {
		return largest
	}
	var multiplier float64
	if largest > 0 {
		multiplier = maxComponent / float64(largest)
	}
	done := quantizeSIMD(values, multiplier, components)
	quantize(values[done:], multiplier, components[done:])
	return largest
}

// MultiplyComponents stores the int8 dot product of query and each of the given rows of table. Rows have the
// length of query, which GetPaddedLength returned.
func MultiplyComponents(query, table []byte, rows []uint32, products []int32) {
	multiplyCodes(query, table, rows, products[:len(rows)])
}

// AddComponents adds weight times each of the int8 components to sums.
func AddComponents(sums []float32, components []byte, weight float32) {
	// The kernel loads bytes past those that it uses.
	length := max(0, len(sums)-2*laneCount)
	unpackValues(components[:len(sums)], 8, weight, sums, sums[:length])
	unpackPortable(components[length:], 8, weight, sums[length:], sums[length:])
}

// ScaleValues fills products with values times multiplier, clamped to float32. Both may be one slice.
func ScaleValues(products, values []float32, multiplier float64) {
	values = values[:len(products)]
	for i := scaleSIMD(products, values, multiplier); i < len(values); i++ {
		products[i] = clampToFloat32(float64(values[i]) * multiplier)
	}
}

// MultiplyRowPrefixes is MultiplyComponents for rows of stride bytes, which may exceed the length of query.
func MultiplyRowPrefixes(query, table []byte, stride int, rows []uint32, products []int32) {
	if len(query) == stride {
		MultiplyComponents(query, table, rows, products)
		return
	}
	var sums [prefixBatchSize]prefixSums
	for start := 0; start < len(rows); start += prefixBatchSize {
		batch := rows[start:min(len(rows), start+prefixBatchSize)]
		multiplyPrefixes(query, table, stride, batch, &sums)
		for i := range batch {
			products[start+i] = sums[i].product
		}
	}
}
