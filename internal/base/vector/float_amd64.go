package vector

// These functions process nothing unless hasAVX2 is set. See float.go.

//go:noescape
func addProductsSIMD(a, b []float32, sums *productSums) (done int)

//go:noescape
func addSquaredDifferencesSIMD(a, b []float32, sums *laneSums) (done int)

//go:noescape
func findLargestBitsSIMD(values []float32) (largestBits uint32, done int)

//go:noescape
func quantizeSIMD(values []float32, multiplier float64, components []byte) (done int)

//go:noescape
func unpackSIMD(values []float32, packed []byte, center []float32, layout *unpackLayout, width int, step float32) (done int)

//go:noescape
func scaleSIMD(products, values []float32, multiplier float64) (done int)

//go:noescape
func multiplySIMD(values, factors []float32) (done int)
