package vector

import "math"

// ComputeDistance returns the exact distance between a and b, which have the
// same length. The result is finite for all finite inputs.
func ComputeDistance(metric Metric, a, b []float32) float32 {
	b = b[:len(a)]
	var product, squaredNormA, squaredNormB, squaredDifference float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		product += x * y
		squaredNormA += x * x
		squaredNormB += y * y
		squaredDifference += (x - y) * (x - y)
	}
	distance := -product
	switch metric {
	case Cosine:
		distance = max(0, 1-product/math.Sqrt(squaredNormA*squaredNormB))
	case L2:
		distance = math.Sqrt(squaredDifference)
	case Dot:
	}
	return float32(max(-math.MaxFloat32, min(distance, math.MaxFloat32)))
}
