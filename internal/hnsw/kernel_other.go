//go:build !amd64

package hnsw

const hasAVX512 = false

func mergeCandidatesAVX512(*[registerBeamWidth]candidate, []candidate) (insertedCount int, unexpanded uint64) {
	panic("AVX-512 is not available on this architecture")
}
