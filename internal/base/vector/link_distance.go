package vector

import "math"

// Within these limits, a sum of squares in float32 has neither overflowed nor lost its terms to underflow.
const minFloat32Sum, maxFloat32Sum = 1e-28, 1e37

// computeDecodedLinkDistances replaces the link distance of each pair that has an extended code. It derives every
// metric from the difference of the two points, which stays precise in float32 however large their common offset is.
// Unlike ComputeDistance, its rounding depends on the CPU.
func (t *CodeTable) computeDecodedLinkDistances(source uint32, slots []uint32, distances []float32) {
	buffers := t.acquireBuffers()
	defer t.buffers.Put(buffers)
	t.DecodeSlot(source, buffers.source)
	t.computeLinkDistancesFromValues(buffers.source, buffers.target, t.isSlotExtended(source), slots, distances)
}

// computeLinkDistancesFromValues skips the slots with plain codes, unless isSourceExtended. It overwrites scratch.
func (t *CodeTable) computeLinkDistancesFromValues(
	source, scratch []float32, isSourceExtended bool, slots []uint32, distances []float32,
) {
	var sourceNorm float64
	if t.metric != L2 {
		_, squaredNorm := sumLinkSquares(source, source, false)
		sourceNorm = math.Sqrt(squaredNorm) + minLinkNorm
	}
	for i, slot := range slots {
		if !isSourceExtended && !t.isSlotExtended(slot) {
			continue
		}
		t.DecodeSlot(slot, scratch)
		squaredDistance, squaredNorm := sumLinkSquares(source, scratch, true)
		switch norm := math.Sqrt(squaredNorm) + minLinkNorm; {
		case t.metric == L2:
			distances[i] = clampToFloat32(math.Sqrt(squaredDistance))
		case t.metric == Dot:
			distances[i] = clampToFloat32(math.Sqrt(squaredDistance) / (sourceNorm * norm))
		case min(sourceNorm, norm) == minLinkNorm:
			distances[i] = 1
		default:
			distances[i] = float32(max(0, squaredDistance-(sourceNorm-norm)*(sourceNorm-norm)) / (2 * sourceNorm * norm))
		}
	}
}

// sumLinkSquares returns the squared length of b, and with needsDistance that of a - b.
func sumLinkSquares(a, b []float32, needsDistance bool) (squaredDistance, squaredNorm float64) {
	distanceSum, normSum, done := sumLinkSquaresSIMD(a, b[:len(a)])
	for i := done; i < len(a); i++ {
		distanceSum, normSum = distanceSum+(a[i]-b[i])*(a[i]-b[i]), normSum+b[i]*b[i]
	}
	squaredDistance, squaredNorm = float64(distanceSum), float64(normSum)
	if needsDistance && (distanceSum < minFloat32Sum || distanceSum > maxFloat32Sum) {
		distance := computeDistance(L2, a, b)
		squaredDistance = distance * distance
	}
	if normSum < minFloat32Sum || normSum > maxFloat32Sum {
		squaredNorm = ComputeProduct(b, b)
	}
	return squaredDistance, squaredNorm
}
