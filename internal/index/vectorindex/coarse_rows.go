package vectorindex

import (
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// mayHaveMissedCoarseRows reports whether the results of a complete search are in a dense group that it has not measured
// whole. The query may be far from that group. An error lengthens every distance other than a dot product.
func (s *search) mayHaveMissedCoarseRows() bool {
	if s.dense.IsLarge || s.bounds == nil || !s.bounds.hasDenseResults || s.index.Metric == vector.Dot || !s.plan.HasCells {
		return s.dense.IsLarge
	}
	s.results.Compact()
	return s.getMaxDistance() > s.dense.Radius
}

// searchCoarseCells offers the first members of a dense group, whose 4-bit codes precede its anchors.
// It reports false if the cells cannot answer.
func (s *search) searchCoarseCells(searcher *hnsw.Searcher) (complete bool, err error) {
	s.request.Profile.AddPlan("cells with coarse codes")
	c := cellSearch{search: s, searcher: searcher, isCoarse: true}
	return c.scanCells(nil)
}

// advanceAmongCoarseRows is the rest of advance for searchCoarseCells.
func (c *cellSearch) advanceAmongCoarseRows() {
	c.results.Compact()
	radius := c.getMaxExpectedDistance()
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
