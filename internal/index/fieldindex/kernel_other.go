//go:build !amd64

package fieldindex

func getKernelCosts() kernelCosts { return portableCosts }

func markRange32(words []uint64, codes []uint32, first, span uint32) {
	markRangePortable(words, codes, first, span)
}

func markRange64(words, codes []uint64, first, span uint64) {
	markRangePortable(words, codes, first, span)
}

func markMembers(words []uint64, codes, members []uint32) { markMembersPortable(words, codes, members) }

func listSetBits(rows []uint32, words []uint64, start uint32) (count int) {
	return listSetBitsPortable(rows, words, start)
}
