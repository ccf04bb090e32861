package shortcode

import "golang.org/x/sys/cpu"

// GODEBUG=cpu.avx512f=off and cpu.avx2=off select the slower kernels.
var (
	hasVNNI = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VL && cpu.X86.HasAVX512VNNI
	hasAVX2 = cpu.X86.HasAVX2
)

func multiplyRows(query, table []byte, slots []uint32, products []int32) {
	switch {
	case hasVNNI:
		multiplyRowsVNNI(query, table, slots, products)
	case hasAVX2:
		multiplyRowsAVX2(query, table, slots, products)
	default:
		multiplyRowsPortable(query, table, slots, products)
	}
}

//go:noescape
func multiplyRowsVNNI(query, table []byte, slots []uint32, products []int32)

//go:noescape
func multiplyRowsAVX2(query, table []byte, slots []uint32, products []int32)

func expandLevels(levels []byte, scale float32, values []float32) {
	if hasAVX2 {
		expandLevelsAVX2(levels, scale, values)
	} else {
		expandLevelsPortable(levels, scale, values)
	}
}

//go:noescape
func expandLevelsAVX2(levels []byte, scale float32, values []float32)
