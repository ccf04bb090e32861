package fieldindex

// These are nanoseconds for one row: for a single value, for the start of a list, and for each of its elements.
const valueNanoseconds, listNanoseconds, elementNanoseconds = rowFilterCost / 1000, listFilterCost / 1000, 8

// EstimateRowNanoseconds returns the cost of Filter for a row on which it tests every condition.
func (m *Matcher) EstimateRowNanoseconds() int { return m.predicates.estimateRowNanoseconds() }

func (c conjunction) estimateRowNanoseconds() (total int) {
	for _, p := range c {
		total += valueNanoseconds
		switch p := p.(type) {
		case *listPredicate:
			if p.needsBlocks {
				total += p.lists.estimateRowNanoseconds()
			}
		case *circlePredicate:
			total += circleNanoseconds
		case *disjunction:
			for _, alternative := range p.alternatives {
				total += alternative.estimateRowNanoseconds()
			}
		}
	}
	return total
}

// estimateRowNanoseconds returns the cost of reading a list that has the mean length of those that are not empty.
func (s *listStore) estimateRowNanoseconds() int {
	return listNanoseconds + elementNanoseconds*s.index.entryCount/max(1, s.bitmaps.rowCounts[presenceBitmap])
}

// EstimateFacetNanoseconds returns the cost of counting one row for facet.
func (t *Table) EstimateFacetNanoseconds(facet *Facet) int {
	const boundariesPerNanosecond = 4
	if c, err := t.findColumn(facet.Field); err == nil && c.lists != nil {
		return c.lists.estimateRowNanoseconds()
	}
	return valueNanoseconds + len(facet.Boundaries)/boundariesPerNanosecond
}
