package vectorindex

import "slices"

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
			row := x.table.FindRow(candidate.Key)
			if row == noRow || x.links.getSlot(row) == noSlot {
				continue
			}
			own := searcher.EstimateErrorMargin(x.links.getSlot(row), candidate.Distance)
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
