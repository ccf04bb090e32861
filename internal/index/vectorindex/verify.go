package vectorindex

import "github.com/lagbound/lagbound/internal/index/component"

// LinksPerCheckSlice keeps CheckStructure between yields for some milliseconds.
const LinksPerCheckSlice, linksPerCheckItem = 8 << 10, 256

// CompareRows compares the codes of the embeddings.
func (x *Index) CompareRows(comparisons []component.Comparison) error {
	for i := range comparisons {
		c := &comparisons[i]
		if err := x.checkEmbedding(c.Part); err != nil {
			return err
		}
		c.IsDifferent = c.IsDifferent || !x.hasEmbedding(c.Row, c.Part)
	}
	return nil
}

// CheckStructure checks the links and the cells, and counts the live slots that no search can reach.
func (x *Index) CheckStructure(yield func()) (violations component.Violations) {
	limit := max(x.table.GetRowLimit(), x.graph.GetStats().SlotCount)
	for first := 0; first < limit; first += LinksPerCheckSlice {
		// SetWorkerPool may have replaced the pool, and the workers' scratch memory, during yield.
		pool := x.rows.GetWorkerPool()
		violations.CorruptCount += pool.SumInParallel(min(LinksPerCheckSlice, limit-first),
			linksPerCheckItem, func(workerIndex, start, end int) int {
				return x.countInvalidLinks(workerIndex, first+start, first+end)
			})
		yield()
	}
	violations.UnreachableCount = x.graph.CountUnreachable(yield)
	return violations
}

// countInvalidLinks checks the rows and the slots from start up to end.
func (x *Index) countInvalidLinks(workerIndex, start, end int) (invalidCount int) {
	for i := start; i < end; i++ {
		if i < x.table.GetRowLimit() && (!x.isRowLinkValid(uint32(i)) || !x.isRowCellValid(workerIndex, uint32(i))) {
			invalidCount++
		}
		if !x.isSlotLinkValid(uint32(i)) {
			invalidCount++
		}
	}
	return invalidCount
}

func (x *Index) isRowOfSlot(row, slot uint32) bool {
	return x.table.IsLive(row) && x.links.getSlot(row) == slot
}

// isRowLinkValid reports whether row has no slot, or agrees with its neighbors
// in the list of a live slot.
func (x *Index) isRowLinkValid(row uint32) bool {
	slot := x.links.getSlot(row)
	if slot == noSlot {
		return true
	}
	if !x.table.IsLive(row) || !x.graph.IsLive(slot) {
		return false
	}
	previous, next := x.links.getPreviousRow(row), x.links.getNextRow(row)
	if next != noRow && (next == row || !x.isRowOfSlot(next, slot) || x.links.getPreviousRow(next) != row) {
		return false
	}
	if previous == noRow {
		return x.links.getFirstRow(slot) == row
	}
	return x.isRowOfSlot(previous, slot) && x.links.getNextRow(previous) == row
}

// isSlotLinkValid reports whether slot has rows if and only if it is live.
func (x *Index) isSlotLinkValid(slot uint32) bool {
	row := x.links.getFirstRow(slot)
	if row == noRow {
		return !x.graph.IsLive(slot)
	}
	return x.isRowOfSlot(row, slot) && x.links.getPreviousRow(row) == noRow
}
