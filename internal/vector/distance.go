package vector

import "math"

// ComputeDistance returns the exact distance between a and b, which have the
// same length. The result is finite for all finite inputs. The cosine distance
// to a zero vector is 1.
func ComputeDistance(metric Metric, a, b []float32) float32 {
	b = b[:len(a)]
	if metric == L2 {
		var squaredDistance float64
		for i := range a {
			difference := float64(a[i]) - float64(b[i])
			squaredDistance += difference * difference
		}
		return clampToFloat32(math.Sqrt(squaredDistance))
	}
	var product, squaredNormA, squaredNormB float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		product += x * y
		squaredNormA += x * x
		squaredNormB += y * y
	}
	if metric == Dot {
		return clampToFloat32(-product)
	}
	if product == 0 {
		return 1
	}
	return float32(max(0, 1-product/math.Sqrt(squaredNormA*squaredNormB)))
}

func clampToFloat32(value float64) float32 {
	if math.Abs(value) > math.MaxFloat32 {
		return float32(math.Copysign(math.MaxFloat32, value))
	}
	return float32(value)
}
