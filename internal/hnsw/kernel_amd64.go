package hnsw

import "golang.org/x/sys/cpu"

var hasAVX512 = cpu.X86.HasAVX512F

// mergeCandidatesAVX512 inserts each of candidates that is not yet present into
// the sorted items, which are padded with noCandidate. It returns the number
// inserted and a mask of the unexpanded items.
//
//go:noescape
func mergeCandidatesAVX512(items *[registerBeamWidth]candidate, candidates []candidate) (insertedCount int, unexpanded uint64)
