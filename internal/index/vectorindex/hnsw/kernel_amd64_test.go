package hnsw

import "testing"

// It must not run in parallel with another test, because it sets hasAVX512.
func TestBeamWithoutAVX512(t *testing.T) {
	defer func(original bool) { hasAVX512 = original }(hasAVX512)
	hasAVX512 = false
	TestBeamKeepsNearestDistinctCandidates(t)
}
