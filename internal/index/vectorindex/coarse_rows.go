package vectorindex

import "github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"

// searchCoarseCells follows a search in a dense group that was too large to measure. It offers the group's first members,
// whose 4-bit codes precede its anchors. It reports false if the cells cannot answer.
func (s *search) searchCoarseCells(searcher *hnsw.Searcher) (complete bool, err error) {
	s.request.Profile.AddPlan("cells with coarse codes")
	c := cellSearch{search: s, searcher: searcher, isCoarse: true}
	return c.scanCells(nil)
}

// advanceAmongCoarseRows is the rest of advance for searchCoarseCells.
func (c *cellSearch) advanceAmongCoarseRows() {
	c.results.Compact()
	radius := min(c.getMaxExpectedDistance(), c.dense.MaxCodeDistance)
	c.isDone = !c.cursor.Advance(radius)
	for codes := c.index.graph.GetCodes(); !c.isDone; {
		proposed := c.popCandidates(radius)
		if len(proposed) == 0 {
			return
		}
		coarse := proposed[:0]
		for _, row := range proposed {
			if codes.GetSlotError(c.index.links.getSlot(row)) >= c.minError {
				coarse = append(coarse, row)
			}
		}
		c.measureRows(c.searcher, c.Matcher.Filter(coarse))
	}
}

func (h cellHost) ComputeMaxError(rows []uint32) (maxError float32) {
	slots, codes := rows, h.graph.GetCodes()
	h.links.slots.Gather(rows, slots)
	for i := range slots {
		slots[i]--
	}
	codes.PrefetchHashes(slots)
	for _, slot := range slots {
		maxError = max(maxError, codes.GetSlotError(slot))
	}
	return maxError
}
