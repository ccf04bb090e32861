package vector

import "math"

// ComputeDistance returns the exact distance between a and b, which have the
// same length. The result is finite for all finite inputs, and the same on every
// CPU. The cosine distance to a zero vector is 1.
func ComputeDistance(metric Metric, a, b []float32) float32 {
	b = b[:len(a)]
	if metric == L2 {
		var sums laneSums
		done := addSquaredDifferencesSIMD(a, b, &sums)
		addSquaredDifferences(a[done:], b[done:], &sums)
		return clampToFloat32(math.Sqrt(sums.computeTotal()))
	}
	var sums productSums
	done := addProductsSIMD(a, b, &sums)
	addProducts(a[done:], b[done:], &sums)
	product, squaredNormA, squaredNormB := sums.ab.computeTotal(), sums.aa.computeTotal(), sums.bb.computeTotal()
	if metric == Dot {
		return clampToFloat32(-product)
	}
	if product == 0 {
		return 1
	}
	return float32(max(0, 1-product/math.Sqrt(squaredNormA*squaredNormB)))
}

// ComputeProduct returns the dot product of a and b, which may be outside the range of float32.
func ComputeProduct(a, b []float32) float64 {
	var sums productSums
	done := addProductsSIMD(a, b[:len(a)], &sums)
	addProducts(a[done:], b[done:], &sums)
	return sums.ab.computeTotal()
}

func computeNorm(values []float32) float64 { return math.Sqrt(ComputeProduct(values, values)) }

// IsNearTie reports whether the approximate distance farther exceeds nearer by so
// little that quantization may well have reversed their order.
func IsNearTie(nearer, farther float32) bool {
	const relativeMargin = 0.015
	return float64(farther-nearer) <= relativeMargin*math.Abs(float64(nearer))
}

func clampToFloat32(value float64) float32 {
	if math.Abs(value) > math.MaxFloat32 {
		return float32(math.Copysign(math.MaxFloat32, value))
	}
	return float32(value)
}

// GetMinDistance returns the lowest result of ComputeDistance.
func GetMinDistance(metric Metric) float32 {
	if metric == Dot {
		return -math.MaxFloat32
	}
	return 0
}
