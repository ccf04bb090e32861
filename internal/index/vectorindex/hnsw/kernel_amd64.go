package hnsw

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

var hasAVX512, hasAVX2 = cpu.X86.HasAVX512F, cpu.X86.HasAVX2

// mergeCandidates requires hasAVX2. It is like mergeCandidatesAVX512, but the items
// from index width on may be left as they are.
func mergeCandidates(
	items *[registerBeamWidth]candidate, width int, candidates []candidate,
) (insertedCount int, unexpanded uint64) {
	if hasAVX512 {
		return mergeCandidatesAVX512(items, candidates)
	}
	const itemsPerRegister = 4
	return mergeCandidatesAVX2(items[:(width+itemsPerRegister-1)/itemsPerRegister*itemsPerRegister], candidates)
}

//go:noescape
func mergeCandidatesAVX2(items, candidates []candidate) (insertedCount int, unexpanded uint64)

// mergeCandidatesAVX512 inserts each of candidates that is not yet present into
// the sorted items, which are padded with noCandidate. It returns the number
// inserted and a mask of the unexpanded items.
//
//go:noescape
func mergeCandidatesAVX512(items *[registerBeamWidth]candidate, candidates []candidate) (insertedCount int, unexpanded uint64)

// decodeRow requires hasAVX2. It stores the target of every field, and returns a mask of the fields that are in use.
func decodeRow(row edgeRow, targets *edgeBuffer) (usedFields uint32) {
	if row.isNarrow() {
		return decodeNarrowRowAVX2(&row[0], targets)
	}
	return decodeWideRowAVX2(&row[0], targets)
}

//go:noescape
func decodeNarrowRowAVX2(row *atomic.Uint64, targets *edgeBuffer) (usedFields uint32)

//go:noescape
func decodeWideRowAVX2(row *atomic.Uint64, targets *edgeBuffer) (usedFields uint32)
