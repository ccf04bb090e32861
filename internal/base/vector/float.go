package vector

import (
	"math"
	"slices"
)

// The functions of this file define the results of their SIMD versions. Each of
// those processes a prefix whose length is a multiple of laneCount, and returns
// that length.
const laneCount = 8

// laneSums holds in lane i the sum of the terms whose index is i modulo
// laneCount. The fixed order of additions gives the same result on every CPU.
type laneSums [laneCount]float64

func (s *laneSums) computeTotal() float64 {
	return ((s[0] + s[1]) + (s[2] + s[3])) + ((s[4] + s[5]) + (s[6] + s[7]))
}

// productSums holds the sums of a*b, a*a and b*b.
type productSums struct{ ab, aa, bb laneSums }

// addProducts may use fused multiply-adds: a product of two float32 values is exact in float64.
func addProducts(a, b []float32, sums *productSums) {
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		sums.ab[i%laneCount] += x * y
		sums.aa[i%laneCount] += x * x
		sums.bb[i%laneCount] += y * y
	}
}

func addSquaredDifferences(a, b []float32, sums *laneSums) {
	for i := range a {
		difference := float64(a[i]) - float64(b[i])
		// The conversion prevents a fused multiply-add, which only some CPUs have.
		sums[i%laneCount] += float64(difference * difference)
	}
}

// findLargestBits returns the bits of the largest magnitude. Magnitudes are
// ordered like their bit patterns, with NaN above infinity.
func findLargestBits(values []float32) uint32 {
	largestBits, done := findLargestBitsSIMD(values)
	for _, value := range values[done:] {
		largestBits = max(largestBits, math.Float32bits(value)&math.MaxInt32)
	}
	return largestBits
}

// findLargestIndex returns the index of the first value with the largest magnitude.
func findLargestIndex(values []float32) int {
	largestBits := findLargestBits(values)
	return slices.IndexFunc(values, func(value float32) bool {
		return math.Float32bits(value)&math.MaxInt32 == largestBits
	})
}

// quantize rounds each value times multiplier, which is at most maxComponent in magnitude.
func quantize(values []float32, multiplier float64, components []byte) {
	for i, value := range values {
		// The conversion prevents a fused multiply-add.
		components[i] = byte(int32(float64(float64(value)*multiplier)+128.5) - 128)
	}
}
