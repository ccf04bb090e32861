package vector

// These functions convert a prefix whose length is a multiple of laneCount, and return that length. They convert
// nothing unless hasAVX2 is set. They use F16C, which every processor with AVX2 has.

//go:noescape
func encodeFloat16SIMD(values []float32, encoded []byte) (done int)

//go:noescape
func decodeFloat16SIMD(values []float32, encoded []byte) (done int)
