//go:build !amd64

package vector

func addProductsSIMD(_, _ []float32, _ *productSums) (done int) { return 0 }

func addSquaredDifferencesSIMD(_, _ []float32, _ *laneSums) (done int) { return 0 }

func findLargestBitsSIMD([]float32) (largestBits uint32, done int) { return 0, 0 }

func quantizeSIMD([]float32, float64, []byte) (done int) { return 0 }

func unpackSIMD([]float32, []byte, []float32, *unpackLayout, int, float32) int { return 0 }

func scaleSIMD([]float32, []float32, float64) int { return 0 }

func multiplySIMD([]float32, []float32) int { return 0 }
