package vector

func transformHadamard(values, factors []float32) {
	if hasAVX2 {
		transformHadamardAVX2(values, factors)
	} else {
		transformHadamardPortable(values, factors)
	}
}

//go:noescape
func transformHadamardAVX2(values, factors []float32)
