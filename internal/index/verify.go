package index

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
)

// linksPerCheckSlice keeps CheckStructure between yields for some milliseconds.
const linksPerCheckSlice, linksPerCheckItem = 8 << 10, 256

// Comparison is the relation of a row to a base record.
type Comparison uint8

const (
	// Equal means that the row reflects the record.
	Equal Comparison = iota
	// Missing means that the key has no row.
	Missing
	// Different means that the version's low byte, an indexed field or the embedding's code differs.
	Different
)

// Compare reports how the row of key relates to the given record.
func (x *Index) Compare(key record.Key, version uint64, fields record.Fields, embedding record.Embedding) (Comparison, error) {
	if dimensions := x.config.Schema.Dimensions; len(embedding) != 0 && len(embedding) != 4*dimensions {
		return Different, fmt.Errorf("embedding has %d bytes, expected %d", len(embedding), 4*dimensions)
	}
	comparison := Different
	err := x.rows.RunShortRead(func() error {
		row := x.table.FindRow(key)
		if row == noRow {
			comparison = Missing
			return nil
		}
		slot := x.links.getSlot(row)
		if x.table.GetVersionByte(row) == uint8(version) && x.table.HasFields(row, fields) &&
			(slot == noSlot) == (len(embedding) == 0) && (slot == noSlot || x.graph.HasEmbedding(slot, embedding.GetValues())) {
			comparison = Equal
		}
		return nil
	})
	return comparison, err
}

// CheckStructure counts the rows that repeat a key, the live slots that no search
// can reach, and all other violations of the index's invariants. It calls yield,
// if not nil, every few milliseconds. Other writer methods may run during yield,
// but not Close.
func (x *Index) CheckStructure(yield func()) (duplicateCount, unreachableCount, corruptCount int) {
	if yield == nil {
		yield = func() {}
	}
	duplicateCount, corruptCount = x.table.CheckStructure(x.GetWorkerPool(), yield)
	limit := max(x.table.GetRowLimit(), x.graph.GetStats().SlotCount)
	for first := 0; first < limit; first += linksPerCheckSlice {
		// SetWorkerCount may have replaced the pool, and the workers' scratch memory, during yield.
		pool := x.GetWorkerPool()
		corruptCount += pool.SumInParallel(min(linksPerCheckSlice, limit-first),
			linksPerCheckItem, func(workerIndex, start, end int) int {
				return x.countInvalidLinks(workerIndex, first+start, first+end)
			})
		yield()
	}
	return duplicateCount, x.graph.CountUnreachable(yield), corruptCount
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
