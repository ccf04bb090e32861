package fieldindex

import (
	"math/bits"

	"golang.org/x/sys/cpu"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

// GODEBUG=cpu.avx512f=off and cpu.avx2=off select the slower kernels.
var (
	hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW
	hasAVX2   = cpu.X86.HasAVX2
)

func getKernelCosts() kernelCosts {
	switch {
	case !hasAVX2:
		return portableCosts
	case hasAVX512 && !failpoint.UsesAVX2ScanCosts:
		return kernelCosts{rangePass: 25, memberPass: 400}
	default:
		return kernelCosts{rangePass: 60, memberPass: 400}
	}
}

func markRange32(words []uint64, codes []uint32, first, span uint32) {
	switch {
	case len(words) == 0:
	case hasAVX512:
		markRange32AVX512(words, &codes[:len(words)*rowsPerWord][0], first, span)
	case hasAVX2:
		markRange32AVX2(words, &codes[:len(words)*rowsPerWord][0], first, span)
	default:
		markRangePortable(words, codes, first, span)
	}
}

func markRange64(words, codes []uint64, first, span uint64) {
	switch {
	case len(words) == 0:
	case hasAVX512:
		markRange64AVX512(words, &codes[:len(words)*rowsPerWord][0], first, span)
	case hasAVX2:
		markRange64AVX2(words, &codes[:len(words)*rowsPerWord][0], first, span)
	default:
		markRangePortable(words, codes, first, span)
	}
}

func markMembers(words []uint64, codes, members []uint32) {
	if hasAVX2 && len(words) > 0 {
		markMembersAVX2(words, &codes[:len(words)*rowsPerWord][0], &members[0], uint32(32*len(members)-1))
	} else {
		markMembersPortable(words, codes, members)
	}
}

//go:noescape
func markRange32AVX512(words []uint64, codes *uint32, first, span uint32)

//go:noescape
func markRange64AVX512(words []uint64, codes *uint64, first, span uint64)

//go:noescape
func markRange32AVX2(words []uint64, codes *uint32, first, span uint32)

//go:noescape
func markRange64AVX2(words []uint64, codes *uint64, first, span uint64)

//go:noescape
func markMembersAVX2(words []uint64, codes, members *uint32, lastBit uint32)

// setBitsOfBytes holds, for each byte, the indexes of its set bits.
var setBitsOfBytes = func() (table [256][8]uint8) { //nolint:unused // The assembly kernel reads it.
	for value := range table {
		for i, remaining := 0, uint(value); remaining != 0; i, remaining = i+1, remaining&(remaining-1) {
			table[value][i] = uint8(bits.TrailingZeros(remaining))
		}
	}
	return table
}()

func listSetBits(rows []uint32, words []uint64, start uint32) (count int) {
	if hasAVX2 && len(words) > 0 {
		return listSetBitsAVX2(&rows[:len(words)*rowsPerWord][0], words, start)
	}
	return listSetBitsPortable(rows, words, start)
}

//go:noescape
func listSetBitsAVX2(rows *uint32, words []uint64, start uint32) (count int)
