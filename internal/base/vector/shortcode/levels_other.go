//go:build !amd64

package shortcode

import "github.com/lagbound/lagbound/internal/base/vector"

func expandLevels(levels []byte, scale float32, values []float32) {
	expandLevelsPortable(levels, scale, values)
}

func quantizeResidual(residual []float32, multiplier float32, levels []byte) {
	quantizeResidualPortable(residual, multiplier, levels)
}

func combineLevels(levels, anchor, components []byte, anchorWeight, levelWeight int16) (sum, squareSum int32) {
	return combineLevelsPortable(levels, anchor, components, anchorWeight, levelWeight)
}

func multiplyValues(a, b []float32) float64 { return vector.ComputeProduct(a, b) }
