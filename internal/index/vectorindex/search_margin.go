package vectorindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// marginSampleSize candidates give a median that one huge embedding does not change.
const marginSampleSize = 3

// EstimateErrorMargin returns by how much the exact distances from embedding may plausibly be below the approximate
// ones, among the last of candidates and the rows that follow them. candidates is a result of Search.
//
// It also covers the codes of omitted copies. Without the omission those would be the last candidates, and they may be
// far coarser than the rows that have replaced them.
func (x *Index) EstimateErrorMargin(embedding []float32, candidates []Candidate) (margin float32, err error) {
	err = x.rows.RunShortRead(func() error {
		searcher := x.graph.AcquireSearcher(embedding)
		defer searcher.Release()
		margins := make([]float32, 0, marginSampleSize)
		for _, candidate := range slices.Backward(candidates) {
			if len(margins) == marginSampleSize && candidate.CopySet == 0 {
				continue
			}
			own, hasCode := x.estimateOwnMargin(searcher, candidate)
			if !hasCode {
				continue
			}
			if candidate.CopySet != 0 {
				margin = max(margin, own)
			}
			if len(margins) < marginSampleSize {
				margins = append(margins, own)
			}
		}
		if slices.Sort(margins); len(margins) > 0 {
			margin = max(margin, margins[len(margins)/2])
		}
		return nil
	})
	return margin, err
}

// listErrorMargins returns the margin of each candidate's own code, or 0 if it has lost its embedding.
func (x *Index) listErrorMargins(embedding []float32, candidates []Candidate) ([]float32, error) {
	margins := make([]float32, len(candidates))
	return margins, x.rows.RunShortRead(func() error {
		searcher := x.graph.AcquireSearcher(embedding)
		defer searcher.Release()
		for i, candidate := range candidates {
			margins[i], _ = x.estimateOwnMargin(searcher, candidate)
		}
		return nil
	})
}

// estimateOwnMargin requires the shared lock.
func (x *Index) estimateOwnMargin(searcher *hnsw.Searcher, candidate Candidate) (margin float32, hasCode bool) {
	row := x.table.FindRow(candidate.Key)
	if row == noRow || x.links.getSlot(row) == noSlot {
		return 0, false
	}
	return searcher.EstimateErrorMargin(x.links.getSlot(row), candidate.Distance), true
}
