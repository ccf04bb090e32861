package vector

import "unsafe"

// These kernels use only the NEON instructions that every arm64 processor has.

//go:noescape
func multiplyCodes(query, table []byte, slots []uint32, products []int32)

//go:noescape
func multiplyPrefixes(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums)

//go:noescape
func prefetchRows(table unsafe.Pointer, rowBytes, prefixBytes int, rows []uint32)
