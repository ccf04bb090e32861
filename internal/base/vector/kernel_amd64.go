package vector

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// GODEBUG=cpu.avx512f=off and cpu.avx2=off select the slower kernels.
var (
	hasVNNI = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VNNI
	hasAVX2 = cpu.X86.HasAVX2 && cpu.X86.HasFMA
)

func multiplyCodes(query, table []byte, slots []uint32, products []int32) {
	switch {
	case hasVNNI:
		multiplyCodesVNNI(query, table, slots, products)
	case hasAVX2:
		multiplyCodesAVX2(query, table, slots, products)
	default:
		multiplyCodesPortable(query, table, slots, products)
	}
}

//go:noescape
func multiplyCodesVNNI(query, table []byte, slots []uint32, products []int32)

//go:noescape
func multiplyCodesAVX2(query, table []byte, slots []uint32, products []int32)

// multiplyPrefixes requires at least one slot.
func multiplyPrefixes(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums) {
	switch {
	case hasVNNI:
		multiplyPrefixesVNNI(query, table, stride, slots, sums)
	case hasAVX2:
		multiplyPrefixesAVX2(query, table, stride, slots, sums)
	default:
		multiplyPrefixesPortable(query, table, stride, slots, sums)
	}
}

//go:noescape
func multiplyPrefixesVNNI(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums)

//go:noescape
func multiplyPrefixesAVX2(query, table []byte, stride int, slots []uint32, sums *[prefixBatchSize]prefixSums)

// computeCosines stores the cosine distances for codes of one block. It derives each
// scale from the code, which saves a cache miss per slot. It requires hasAVX2.
func computeCosines(query *[blockBytes]byte, table []byte, slots []uint32, distances []float32) {
	if hasVNNI {
		computeCosinesVNNI(query, table, slots, distances)
	} else {
		computeCosinesAVX2(query, table, slots, distances)
	}
}

//go:noescape
func computeCosinesAVX2(query *[blockBytes]byte, table []byte, slots []uint32, distances []float32)

//go:noescape
func computeCosinesVNNI(query *[blockBytes]byte, table []byte, slots []uint32, distances []float32)

// finishEuclideanAVX512 turns the int32 products in distances into the results
// of computeEuclidean, clamped to float32.
//
//go:noescape
func finishEuclideanAVX512(
	scale float32, squaredNorm uint32, scales []float32, squaredNorms, slots []uint32, distances []float32,
)

//go:noescape
func prefetchRows(table unsafe.Pointer, rowBytes, prefixBytes int, rows []uint32)
