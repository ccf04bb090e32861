package vector

import (
	"math"
	"slices"
	"unsafe"
)

// The distance between the first components of two codes estimates that between the codes, from a fraction of
// their cache lines. Its error is proportional to the distance, and depends on the data. See journal/prefix-links.md.
const (
	minPrefixLength = 2 * blockBytes
	// prefixBatchSize is the number of slots in one call of the kernel, which requires an even number.
	prefixBatchSize = 32
)

// prefixSums holds the dot products of a row's prefix with the query and with itself.
type prefixSums struct{ product, squaredNorm int32 }

// ListPrefixLengths returns the useful values of prefixLength in ascending order. The last is that of a whole code.
func (t *CodeTable) ListPrefixLengths() (lengths []int) {
	for length := minPrefixLength; 2*length <= t.stride; length += length / minPrefixLength * blockBytes {
		lengths = append(lengths, length)
	}
	return append(lengths, t.stride)
}

// GetCodeLength returns the prefixLength of a whole code.
func (t *CodeTable) GetCodeLength() int { return t.stride }

// PrefetchPrefixes starts loading what EstimateLinkDistances reads.
func (t *CodeTable) PrefetchPrefixes(slots []uint32, prefixLength int) {
	prefetchRows(unsafe.Pointer(unsafe.SliceData(t.components.Items)), t.stride, prefixLength, slots)
	if t.metric != Cosine || prefixLength == t.stride {
		t.prefetchFactors(slots)
	}
}

// EstimateLinkDistances estimates the results of ComputeLinkDistances from prefixLength components.
func (t *CodeTable) EstimateLinkDistances(source uint32, slots []uint32, prefixLength int, distances []float32) {
	hasExtendedCodes := t.hasExtendedCodes.Load()
	if prefixLength == t.stride || hasExtendedCodes && t.isSlotExtended(source) {
		t.ComputeLinkDistances(source, slots, distances)
		return
	}
	// Cosine needs no factors, which are in another cache line.
	code := Code{components: t.getRow(source)}
	if t.metric != Cosine {
		code = t.GetCode(source)
	}
	t.estimateLinkDistancesFromCode(&code, slots, prefixLength, distances)
	if hasExtendedCodes && slices.ContainsFunc(slots, t.isSlotExtended) {
		t.computeDecodedLinkDistances(source, slots, distances)
	}
}

// estimateLinkDistancesFromCode takes a plain code, and a prefixLength below that of a whole code.
func (t *CodeTable) estimateLinkDistancesFromCode(code *Code, slots []uint32, prefixLength int, distances []float32) {
	var sums [prefixBatchSize]prefixSums
	prefix := code.components[:prefixLength]
	multiplyPrefixes(prefix, code.components, t.stride, []uint32{0}, &sums)
	sourceNorm := sums[0].squaredNorm
	for start := 0; start < len(slots); start += prefixBatchSize {
		batch := slots[start:min(len(slots), start+prefixBatchSize)]
		multiplyPrefixes(prefix, t.components.Items, t.stride, batch, &sums)
		if t.metric == Cosine {
			finishPrefixCosines(sourceNorm, sums[:len(batch)], distances[start:])
			continue
		}
		extrapolation := math.Sqrt(float64(t.stride) / float64(prefixLength))
		for i, slot := range batch {
			distance := extrapolation *
				computeEuclidean(code.scale, t.scales.Items[slot], sourceNorm, sums[i].squaredNorm, sums[i].product)
			if t.metric == Dot {
				distance /= computeLinkNorm(code.scale, code.squaredNorm) * t.getLinkNorm(slot)
			}
			distances[start+i] = clampToFloat32(distance)
		}
	}
}

func finishPrefixCosines(sourceNorm int32, sums []prefixSums, distances []float32) {
	distances = distances[:len(sums)]
	for i, sum := range sums {
		// The added 1 keeps the quotient defined for a prefix of zeros.
		norms := float32(math.Sqrt(float64(float32(sourceNorm)*float32(sum.squaredNorm) + 1)))
		distances[i] = 1 - float32(sum.product)/norms
	}
}

// multiplyPrefixesPortable stores the sums of up to prefixBatchSize slots. Rows of table have stride bytes, and
// the length of query is a multiple of blockBytes. The assembly kernels may also overwrite the next element of sums.
func multiplyPrefixesPortable(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums) {
	for i, slot := range slots {
		var sum prefixSums
		for j, component := range table[int(slot)*stride:][:len(query)] {
			sum.product += int32(int8(component)) * int32(int8(query[j]))
			sum.squaredNorm += int32(int8(component)) * int32(int8(component))
		}
		sums[i] = sum
	}
}
