package postings

import "math/bits"

const (
	cacheLineBytes = 64
	// spareElements is how far a kernel may read or write beyond the length of a buffer.
	spareElements = 64
)

// kernelSet holds the inner loops for one instruction set. No slice may be empty, and each must be in a segment or
// come from resizeBuffer. The portable functions define the results.
type kernelSet struct {
	selectPostings    func(documents []uint16, impacts []uint8, minImpact, weight int, candidates, scores []int32) int
	lookUpArray       func(candidates []int32, documents []uint16, impacts []uint8, output []uint16)
	lookUpBitmap      func(candidates []int32, bitmap []uint64, ranks []uint16, impacts []uint8, output []uint16)
	lookUpEliasFano   func(candidates []int32, source list, output []uint16, buffer *[]uint16)
	findSetBits       func(indexes []int32, bitmap []uint64, positions []uint16)
	addImpacts        func(candidates, scores []int32, impacts []uint16, weight, minScore, absentScore int) int
	expandBitmap      func(documents []uint16, bitmap []uint64)
	joinLowBytes      func(positions []uint16, lowBytes []uint8)
	uniteBitmaps      func(output, input []uint64)
	intersectBitmaps  func(output, input []uint64)
	countIntersection func(first, second []uint64) int
}

var portableKernels = kernelSet{
	selectPostings:    selectPostingsPortable,
	lookUpArray:       lookUpArrayPortable,
	lookUpBitmap:      lookUpBitmapPortable,
	lookUpEliasFano:   lookUpEliasFanoPortable,
	findSetBits:       findSetBitsPortable,
	addImpacts:        addImpactsPortable,
	expandBitmap:      expandBitmapPortable,
	joinLowBytes:      joinLowBytesPortable,
	uniteBitmaps:      uniteBitmapsPortable,
	intersectBitmaps:  intersectBitmapsPortable,
	countIntersection: countIntersectionPortable,
}

// instructionSet is a kernelSet that needs features of the processor.
type instructionSet struct {
	name        string
	isSupported bool
	kernels     kernelSet
}

var kernels = selectKernels()

func selectKernels() kernelSet {
	for _, set := range instructionSets {
		if set.isSupported {
			return set.kernels
		}
	}
	return portableKernels
}

// computeCapacity adds a quarter for growth, unless no segment can need that.
func computeCapacity(length int) int { return max(length, min(length+length/4, MaxDocuments)) }

// resizeBuffer gives buffer the length and returns it. Its content is undefined.
func resizeBuffer[S ~[]T, T any](buffer *S, length int) S {
	if cap(*buffer) < length+spareElements {
		*buffer = make(S, 0, computeCapacity(length)+spareElements)
	}
	*buffer = (*buffer)[:length]
	return *buffer
}

// selectPostingsPortable stores the documents that have at least minImpact, and weight times their impacts.
// It returns their number.
func selectPostingsPortable(documents []uint16, impacts []uint8, minImpact, weight int, candidates, scores []int32) int {
	count := 0
	for i, impact := range impacts {
		if int(impact) >= minImpact {
			candidates[count], scores[count] = int32(documents[i]), int32(weight)*int32(impact)
			count++
		}
	}
	return count
}

func lookUpArrayPortable(candidates []int32, documents []uint16, impacts []uint8, output []uint16) {
	const stride = 16
	index := 0
	for i, candidate := range candidates {
		for index+stride < len(documents) && int32(documents[index+stride]) <= candidate {
			index += stride
		}
		for index+1 < len(documents) && int32(documents[index]) < candidate {
			index++
		}
		output[i] = uint16(impacts[index]) * uint16(toInt(int32(documents[index]) == candidate))
	}
}

func lookUpBitmapPortable(candidates []int32, bitmap []uint64, ranks []uint16, impacts []uint8, output []uint16) {
	for i, candidate := range candidates {
		output[i] = 0
		if word := bitmap[candidate>>6] << (63 - candidate&63); int64(word) < 0 {
			output[i] = uint16(impacts[int(ranks[candidate>>6])+bits.OnesCount64(word)-1])
		}
	}
}

func lookUpEliasFanoPortable(candidates []int32, source list, output []uint16, buffer *[]uint16) {
	expandBitmapPortable(resizeBuffer(buffer, len(source.impacts)), source.highBits)
	joinLowBytesPortable(*buffer, source.lowBytes)
	lookUpArrayPortable(candidates, *buffer, source.impacts, output)
}

// findSetBitsPortable stores the position of the set bit that has each of the ascending indexes among all set bits.
func findSetBitsPortable(indexes []int32, bitmap []uint64, positions []uint16) {
	wordIndex, rank := 0, 0
	for i, index := range indexes {
		for ; rank+bits.OnesCount64(bitmap[wordIndex]) <= int(index); wordIndex++ {
			rank += bits.OnesCount64(bitmap[wordIndex])
		}
		word := bitmap[wordIndex]
		for range int(index) - rank {
			word &= word - 1
		}
		positions[i] = uint16(64*wordIndex + bits.TrailingZeros64(word))
	}
}

// addImpactsPortable adds weight times each impact to its score, or absentScore if the impact is 0. It keeps the
// candidates that then have at least minScore, and returns their number.
func addImpactsPortable(candidates, scores []int32, impacts []uint16, weight, minScore, absentScore int) int {
	count := 0
	for i, candidate := range candidates {
		score := int(scores[i]) + weight*int(impacts[i]) + absentScore*toInt(impacts[i] == 0)
		candidates[count], scores[count] = candidate, int32(score)
		count += toInt(score >= minScore)
	}
	return count
}

func expandBitmapPortable(documents []uint16, bitmap []uint64) {
	count := 0
	for i, word := range bitmap {
		for ; word != 0; word &= word - 1 {
			documents[count] = uint16(64*i + bits.TrailingZeros64(word))
			count++
		}
	}
}

// joinLowBytesPortable replaces the positions of an Elias-Fano code's high bits by its documents.
func joinLowBytesPortable(positions []uint16, lowBytes []uint8) {
	for i, lowByte := range lowBytes[:len(positions)] {
		positions[i] = (positions[i]-uint16(i))<<8 | uint16(lowByte)
	}
}

func uniteBitmapsPortable(output, input []uint64) {
	for i := range output {
		output[i] |= input[i]
	}
}

func intersectBitmapsPortable(output, input []uint64) {
	for i := range output {
		output[i] &= input[i]
	}
}

func countIntersectionPortable(first, second []uint64) int {
	count := 0
	for i := range first {
		count += bits.OnesCount64(first[i] & second[i])
	}
	return count
}
