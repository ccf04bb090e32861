//go:build !amd64

package hnsw

const hasAVX2 = false

func mergeCandidates(*[registerBeamWidth]candidate, int, []candidate) (insertedCount int, unexpanded uint64) {
	panic("AVX2 is not available on this architecture")
}

func decodeRow(edgeRow, *edgeBuffer) (usedFields uint32) {
	panic("AVX2 is not available on this architecture")
}
