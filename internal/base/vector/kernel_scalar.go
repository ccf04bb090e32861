//go:build !amd64 && !arm64

package vector

import "unsafe"

func multiplyCodes(query, table []byte, slots []uint32, products []int32) {
	multiplyCodesPortable(query, table, slots, products)
}

func multiplyPrefixes(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums) {
	multiplyPrefixesPortable(query, table, stride, slots, sums)
}

func prefetchRows(unsafe.Pointer, int, int, []uint32) {}
