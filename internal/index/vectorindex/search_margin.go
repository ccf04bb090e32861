package vectorindex

import "slices"

// marginSampleSize candidates give a median that one huge embedding does not change.
const marginSampleSize = 3

// EstimateErrorMargin returns by how much the exact distances from embedding may plausibly be below the approximate
// ones, among the last of candidates and the rows that follow them. candidates is a result of Search.
func (x *Index) EstimateErrorMargin(embedding []float32, candidates []Candidate) (float32, error) {
	margins := make([]float32, 0, marginSampleSize)
	err := x.rows.RunShortRead(func() error {
		searcher := x.graph.AcquireSearcher(embedding)
		defer searcher.Release()
		for i := len(candidates) - 1; i >= 0 && len(margins) < marginSampleSize; i-- {
			if row := x.table.FindRow(candidates[i].Key); row != noRow && x.links.getSlot(row) != noSlot {
				margins = append(margins, searcher.EstimateErrorMargin(x.links.getSlot(row), candidates[i].Distance))
			}
		}
		return nil
	})
	if len(margins) == 0 {
		return 0, err
	}
	slices.Sort(margins)
	return margins[len(margins)/2], nil
}
