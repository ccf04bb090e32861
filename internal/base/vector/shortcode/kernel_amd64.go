package shortcode

import (
	"golang.org/x/sys/cpu"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// GODEBUG=cpu.avx512f=off and cpu.avx2=off select the slower kernels.
var (
	hasVNNI = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VNNI
	hasAVX2 = cpu.X86.HasAVX2
)

func multiplyRows(query, table []byte, rowBytes int, slots []uint32, products []int32) {
	switch {
	case hasVNNI:
		multiplyRowsVNNI(query, table, rowBytes, slots, products)
	case hasAVX2:
		multiplyRowsAVX2(query, table, rowBytes, slots, products)
	default:
		multiplyRowsPortable(query, table, rowBytes, slots, products)
	}
}

//go:noescape
func multiplyRowsVNNI(query, table []byte, rowBytes int, slots []uint32, products []int32)

//go:noescape
func multiplyRowsAVX2(query, table []byte, rowBytes int, slots []uint32, products []int32)

func expandLevels(levels []byte, scale float32, values []float32) {
	if hasAVX2 {
		expandLevelsAVX2(levels, scale, values)
	} else {
		expandLevelsPortable(levels, scale, values)
	}
}

//go:noescape
func expandLevelsAVX2(levels []byte, scale float32, values []float32)

func quantizeResidual(residual []float32, multiplier float32, levels []byte) {
	if hasAVX2 {
		quantizeResidualAVX2(residual, multiplier, levels)
	} else {
		quantizeResidualPortable(residual, multiplier, levels)
	}
}

//go:noescape
func quantizeResidualAVX2(residual []float32, multiplier float32, levels []byte)

func combineLevels(levels, anchor, components []byte, anchorWeight, levelWeight int16) (sum, squareSum int32) {
	if hasAVX2 {
		return combineLevelsAVX2(levels, anchor, components, anchorWeight, levelWeight)
	}
	return combineLevelsPortable(levels, anchor, components, anchorWeight, levelWeight)
}

//go:noescape
func combineLevelsAVX2(levels, anchor, components []byte, anchorWeight, levelWeight int16) (sum, squareSum int32)

// multiplyValues is vector.ComputeProduct with the range and the precision of float32, for whole blocks.
func multiplyValues(a, b []float32) float64 {
	if hasAVX2 {
		return float64(multiplyValuesAVX2(a, b[:len(a)]))
	}
	return vector.ComputeProduct(a, b)
}

//go:noescape
func multiplyValuesAVX2(a, b []float32) float32
