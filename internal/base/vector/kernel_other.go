//go:build !amd64

package vector

const hasVNNI, hasAVX2 = false, false

func computeCosines(*[blockBytes]byte, []byte, []uint32, []float32) {
	panic("AVX2 is not available on this architecture")
}

func finishEuclideanAVX512(float32, uint32, []float32, []uint32, []uint32, []float32) {
	panic("AVX-512 is not available on this architecture")
}
