package postings

import (
	"math"
	"unsafe"

	"golang.org/x/sys/cpu"
)

// GODEBUG=cpu.avx512f=off and cpu.avx2=off select the slower kernels.
var (
	hasAVX2   = cpu.X86.HasAVX2 && cpu.X86.HasBMI1 && cpu.X86.HasBMI2 && cpu.X86.HasPOPCNT
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512DQ &&
		cpu.X86.HasAVX512VBMI && cpu.X86.HasAVX512VBMI2 && cpu.X86.HasAVX512VPOPCNTDQ
)

// instructionSets begins with the fastest.
var instructionSets = []instructionSet{
	{"AVX-512", hasAVX512, kernelSet{
		selectPostings:    selectPostingsAVX512,
		lookUpArray:       lookUpArrayAVX512,
		lookUpEliasFano:   lookUpEliasFanoAVX2,
		findSetBits:       findSetBitsAVX2,
		lookUpBitmap:      lookUpBitmapAVX512,
		addImpacts:        addImpactsAVX512,
		expandBitmap:      expandBitmapAVX512,
		joinLowBytes:      joinLowBytesAVX512,
		uniteBitmaps:      uniteBitmapsAVX512,
		intersectBitmaps:  intersectBitmapsAVX512,
		countIntersection: countIntersectionAVX512,
	}},
	{"AVX2", hasAVX2, kernelSet{
		selectPostings:    selectPostingsAVX2,
		lookUpArray:       lookUpArrayAVX2,
		lookUpEliasFano:   lookUpEliasFanoAVX2,
		findSetBits:       findSetBitsAVX2,
		lookUpBitmap:      lookUpBitmapAVX2,
		addImpacts:        addImpactsAVX2,
		expandBitmap:      expandBitmapAVX2,
		joinLowBytes:      joinLowBytesAVX2,
		uniteBitmaps:      uniteBitmapsAVX2,
		intersectBitmaps:  intersectBitmapsAVX2,
		countIntersection: countIntersectionAVX2,
	}},
}

//nolint:unused // The assembly reads it.
var laneIndexes = [32]uint16{
	0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31,
}

// setBitIndexes has the indexes of the set bits of each byte. AVX2 lacks a compress instruction, and permutes by these.
//
//nolint:unused // The assembly reads it.
var setBitIndexes = func() (table [256][8]uint8) {
	for mask := range table {
		count := 0
		for bit := range uint8(8) {
			table[mask][count] = bit
			count += mask >> bit & 1
		}
	}
	return table
}()

// maxHighWords bounds the high bits of an Elias-Fano list. A longer list is a bitmap.
const maxHighWords = ((MaxDocuments+1)/64*bytesPerBitmapWord/2 + 256) / 64

// lookUpEliasFanoAVX2 first locates the run of every high byte, unless the candidates are too few to pay for that.
func lookUpEliasFanoAVX2(candidates []int32, source list, output []uint16, buffer *[]uint16) {
	if len(candidates) < len(source.highBits) {
		searchEliasFanoAVX2(candidates, source.lowBytes, source.highBits, source.impacts, output)
		return
	}
	var inverted [maxHighWords]uint64
	for i, word := range source.highBits {
		inverted[i] = ^word
	}
	clearBits := resizeBuffer(buffer, 1+64*len(source.highBits)-len(source.impacts))
	clearBits[0] = math.MaxUint16
	expandBitmapAVX2(clearBits[1:], inverted[:len(source.highBits)])
	searchRunsAVX2(candidates, source.lowBytes, clearBits, source.impacts, output)
}

//go:noescape
func searchRunsAVX2(candidates []int32, lowBytes []uint8, clearBits []uint16, impacts []uint8, output []uint16)

//go:noescape
func searchEliasFanoAVX2(candidates []int32, lowBytes []uint8, highBits []uint64, impacts []uint8, output []uint16)

//go:noescape
func findSetBitsAVX2(indexes []int32, bitmap []uint64, positions []uint16)

//go:noescape
func prefetchRange(address unsafe.Pointer, size int)

//go:noescape
func selectPostingsAVX512(documents []uint16, impacts []uint8, minImpact, weight int, candidates, scores []int32) int

//go:noescape
func lookUpArrayAVX512(candidates []int32, documents []uint16, impacts []uint8, output []uint16)

//go:noescape
func lookUpBitmapAVX512(candidates []int32, bitmap []uint64, ranks []uint16, impacts []uint8, output []uint16)

//go:noescape
func addImpactsAVX512(candidates, scores []int32, impacts []uint16, weight, minScore, absentScore int) int

//go:noescape
func expandBitmapAVX512(documents []uint16, bitmap []uint64)

//go:noescape
func joinLowBytesAVX512(positions []uint16, lowBytes []uint8)

//go:noescape
func uniteBitmapsAVX512(output, input []uint64)

//go:noescape
func intersectBitmapsAVX512(output, input []uint64)

//go:noescape
func countIntersectionAVX512(first, second []uint64) int

//go:noescape
func selectPostingsAVX2(documents []uint16, impacts []uint8, minImpact, weight int, candidates, scores []int32) int

//go:noescape
func lookUpArrayAVX2(candidates []int32, documents []uint16, impacts []uint8, output []uint16)

//go:noescape
func lookUpBitmapAVX2(candidates []int32, bitmap []uint64, ranks []uint16, impacts []uint8, output []uint16)

//go:noescape
func addImpactsAVX2(candidates, scores []int32, impacts []uint16, weight, minScore, absentScore int) int

//go:noescape
func expandBitmapAVX2(documents []uint16, bitmap []uint64)

//go:noescape
func joinLowBytesAVX2(positions []uint16, lowBytes []uint8)

//go:noescape
func uniteBitmapsAVX2(output, input []uint64)

//go:noescape
func intersectBitmapsAVX2(output, input []uint64)

//go:noescape
func countIntersectionAVX2(first, second []uint64) int
