package vector

import "math"

const (
	// cosineError bounds the absolute rounding error of one minus a cosine in float64.
	cosineError = 1e-14
	// float32Epsilon bounds the relative difference between adjacent normal float32 values.
	float32Epsilon = 0x1p-23
)

// ComputeDistance returns the distance between a and b, which have the same length, rounded and clamped to float32.
// The result is the same on every CPU. The cosine distance to a zero vector is 1.
func ComputeDistance(metric Metric, a, b []float32) float32 {
	return clampToFloat32(computeDistance(metric, a, b))
}

// ComputePreciseDistance is ComputeDistance in float64, where no distance between finite embeddings overflows or
// underflows. It defines the order of a search's results.
func ComputePreciseDistance(metric Metric, a, b []float32) float64 {
	distance := computeDistance(metric, a, b)
	if metric == Cosine && distance < cosineError/roundingMargin {
		return computeSquaredSine(a, b) / (2 - distance)
	}
	return distance
}

func computeDistance(metric Metric, a, b []float32) float64 {
	b = b[:len(a)]
	if metric == L2 {
		var sums laneSums
		done := addSquaredDifferencesSIMD(a, b, &sums)
		addSquaredDifferences(a[done:], b[done:], &sums)
		return math.Sqrt(sums.computeTotal())
	}
	var sums productSums
	done := addProductsSIMD(a, b, &sums)
	addProducts(a[done:], b[done:], &sums)
	product, squaredNormA, squaredNormB := sums.ab.computeTotal(), sums.aa.computeTotal(), sums.bb.computeTotal()
	if metric == Dot {
		return -product
	}
	if product == 0 {
		return 1
	}
	return max(0, 1-product/math.Sqrt(squaredNormA*squaredNormB))
}

// computeSquaredSine is precise for any small angle between the nonzero vectors a and b. It first subtracts from b the
// multiple of a that cancels a's largest component, with products that are exact in float64.
func computeSquaredSine(a, b []float32) float64 {
	pivot := findLargestIndex(a)
	pivotA, pivotB := float64(a[pivot]), float64(b[pivot])
	var squaredNorm, product float64
	for i, value := range a {
		// The conversions prevent fused multiply-adds.
		residual := pivotA*float64(b[i]) - pivotB*float64(value)
		squaredNorm += float64(residual * residual)
		product += float64(residual * float64(value))
	}
	return max(0, squaredNorm-product*product/ComputeProduct(a, a)) / (pivotA * pivotA * ComputeProduct(b, b))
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
func IsNearTie(nearer, farther float64) bool {
	const relativeMargin = 0.015
	return farther-nearer <= relativeMargin*math.Abs(nearer)
}

// RoundDistance returns the finite float32 that is nearest to distance.
func RoundDistance(distance float64) float32 { return clampToFloat32(distance) }

func clampToFloat32(value float64) float32 {
	if math.Abs(value) > math.MaxFloat32 {
		return float32(math.Copysign(math.MaxFloat32, value))
	}
	return float32(value)
}

// RoundLowerBound returns a float32 whose ExpandDistance is at most bound.
func RoundLowerBound(bound float64) float32 {
	if bound == 0 {
		return 0
	}
	return clampToFloat32(bound - float32Epsilon*math.Abs(bound) - math.SmallestNonzeroFloat32)
}

// ExpandDistance converts an approximate distance or a lower bound. One that was clamped from below stands for any
// lower value.
func ExpandDistance(distance float32) float64 {
	if distance == -math.MaxFloat32 {
		return math.Inf(-1)
	}
	return float64(distance)
}

// GetMinDistance returns a lower bound of ComputePreciseDistance.
func GetMinDistance(metric Metric) float64 {
	if metric == Dot {
		return math.Inf(-1)
	}
	return 0
}
