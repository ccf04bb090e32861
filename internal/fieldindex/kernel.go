package fieldindex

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
