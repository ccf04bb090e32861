//go:build !amd64

package vector

func encodeFloat16SIMD([]float32, []byte) (done int) { return 0 }

func decodeFloat16SIMD([]float32, []byte) (done int) { return 0 }
