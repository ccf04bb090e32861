package fieldindex

import "golang.org/x/sys/cpu"

// GODEBUG=cpu.avx512f=off selects the portable kernels.
var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

func markRange32(words []uint64, codes []uint32, first, span uint32) {
	if hasAVX512 && len(words) > 0 {
		markRange32AVX512(words, &codes[:len(words)*rowsPerWord][0], first, span)
	} else {
		markRangePortable(words, codes, first, span)
	}
}

func markRange64(words, codes []uint64, first, span uint64) {
	if hasAVX512 && len(words) > 0 {
		markRange64AVX512(words, &codes[:len(words)*rowsPerWord][0], first, span)
	} else {
		markRangePortable(words, codes, first, span)
	}
}

//go:noescape
func markRange32AVX512(words []uint64, codes *uint32, first, span uint32)

//go:noescape
func markRange64AVX512(words []uint64, codes *uint64, first, span uint64)
