//go:build !amd64

package vector

import "unsafe"

const hasVNNI, hasAVX2 = false, false

func computeCosines(*[blockBytes]byte, []byte, []uint32, []float32) {
	panic("AVX2 is not available on this architecture")
}

func finishEuclideanAVX512(float32, uint32, []float32, []uint32, []uint32, []float32) {
	panic("AVX-512 is not available on this architecture")
}

func multiplyCodes(query, table []byte, slots []uint32, products []int32) {
	multiplyCodesPortable(query, table, slots, products)
}

func multiplyPrefixes(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums) {
	multiplyPrefixesPortable(query, table, stride, slots, sums)
}

func prefetchRows(unsafe.Pointer, int, int, []uint32) {}
