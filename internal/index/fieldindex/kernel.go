package fieldindex

import "math/bits"

// markRangePortable sets bit i of words if codes[i] is from first to first+span.
// codes has rowsPerWord elements per word. The assembly kernels have the same contract.
func markRangePortable[T uint32 | uint64](words []uint64, codes []T, first, span T) {
	for i := range words {
		var word uint64
		for bit, code := range (*[rowsPerWord]T)(codes[i*rowsPerWord:]) {
			word |= uint64(convertToInt(code-first <= span)) << (bit % rowsPerWord)
		}
		words[i] |= word
	}
}

// markMembersPortable sets bit i of words if bit codes[i] of members is set. The
// last bit of members stands for all higher codes too.
func markMembersPortable(words []uint64, codes, members []uint32) {
	lastBit := uint32(32*len(members) - 1)
	for i := range words {
		var word uint64
		for bit, code := range (*[rowsPerWord]uint32)(codes[i*rowsPerWord:]) {
			code = min(code, lastBit)
			word |= uint64(members[code/32]>>(code%32)&1) << (bit % rowsPerWord)
		}
		words[i] |= word
	}
}

// listSetBitsPortable stores start plus the index of each set bit in rows, which has rowsPerWord elements per word.
// It decodes eight bits at a time and discards the excess, so that few branches depend on the data.
func listSetBitsPortable(rows []uint32, words []uint64, start uint32) (count int) {
	const groupSize = 8
	for i, word := range words {
		base, end := start+uint32(i*rowsPerWord), count+bits.OnesCount64(word)
		for ; count < end; count += groupSize {
			group := (*[groupSize]uint32)(rows[count:])
			for j := range group {
				group[j] = base + uint32(bits.TrailingZeros64(word))
				word &= word - 1
			}
		}
		count = end
	}
	return count
}

// kernelCosts are the picoseconds per row of a pass of markRange32 and of markMembers.
type kernelCosts struct{ rangePass, memberPass int }

var portableCosts = kernelCosts{rangePass: 700, memberPass: 1000}
