//go:build !amd64

package vector

func transformHadamard(values, factors []float32) { transformHadamardPortable(values, factors) }
