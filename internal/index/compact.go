package index

import (
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

const (
	// A compaction starts when it would add more than minGainEighths to the unassigned memory.
	minGainEighths = 1
	// The move of a keyword with more than maxRetaggedRows rows leaves their tags to RefreshTags.
	maxRetaggedRows = 4096
	// ReleaseMemory has a lower limit, so that its time follows the bytes that it releases.
	maxUrgentlyRetaggedRows = 4
	// Compact leaves one spare slot for each tombstonesPerSpareSlot tombstones.
	tombstonesPerSpareSlot = 4
)

// Compact runs one slice of a compaction if one is due, and reports whether it had work to do. A compaction moves
// the highest items of each array to its lowest free indexes, and returns the end of the array to the budget.
// A moved slot leaves a tombstone, so there may be more work after Reclaim. It is a writer method.
func (x *Index) Compact() (hasWorked bool, err error) {
	// A checkpoint relies on a replay of whatever changes while it is written, and no log has the moves.
	if x.rows.IsClosed() || x.saved.isWriting.Load() || !x.isCompacting && !x.isCompactionDue() {
		return false, nil
	}
	compactKeywords := func() (bool, error) { return x.compactKeywords(failpoint.Vary(maxRetaggedRows, 1)) }
	return x.runCompactionStep(compactKeywords, x.RefreshTags, x.compactRows, x.compactSlotsIfSpare)
}

// ReleaseMemory is Compact for changes that wait for memory. It aborts a checkpoint in progress, and leaves
// most tags to RefreshTags. It is a writer method.
func (x *Index) ReleaseMemory() (hasWorked bool, err error) {
	if x.rows.IsClosed() || !x.isCompacting && !x.isCompactionDue() {
		return false, nil
	}
	x.saved.abortCheckpoint()
	compactKeywords := func() (bool, error) { return x.compactKeywords(maxUrgentlyRetaggedRows) }
	return x.runCompactionStep(compactKeywords, x.compactRows, x.compactSlots)
}

// ReleaseDroppedKeywords makes a slice of the memory of dropped fields usable for other keywords, and reports
// whether it had work to do. Stats already counts that memory as free. It is a writer method.
func (x *Index) ReleaseDroppedKeywords() (hasWorked bool, err error) {
	if x.rows.IsClosed() || !x.table.HasDroppedKeywords() {
		return false, nil
	}
	return true, x.rows.RunExclusive(func() error {
		x.table.ReleaseDroppedKeywords()
		return nil
	})
}

// runCompactionStep runs steps in order until one has work to do.
func (x *Index) runCompactionStep(steps ...func() (bool, error)) (hasWorked bool, err error) {
	for _, runStep := range steps {
		x.isCompacting, err = runStep()
		if x.isCompacting || err != nil {
			break
		}
	}
	return x.isCompacting, err
}

func (x *Index) isCompactionDue() bool {
	rowCount, graph := x.table.GetRowCount(), x.graph.GetStats()
	_, freeBytes := x.table.GetKeywordBytes()
	freeBytes += x.estimateBytes(rowCount, graph) - x.estimateCompactBytes(rowCount)
	return freeBytes > max(0, x.computeUnassignedBytes(graph, true))*failpoint.Vary[int64](minGainEighths, 0)/8
}

// compactKeywords changes the IDs of keywords, and so the tags of their rows. It updates those of the keywords with
// at most maxRowCount rows.
func (x *Index) compactKeywords(maxRowCount int) (hasWorked bool, err error) {
	var moves fieldindex.KeywordMoves
	hasCompleteCells := x.cells.isComplete
	for {
		err = x.rows.RunExclusive(func() error {
			if !hasWorked {
				moves, hasWorked = x.table.CompactKeywords(rowtable.MovesPerSlice, maxRowCount)
				x.markTagsStale(moves.UnlistedFields)
			}
			count := min(len(moves.Rows), rowtable.WalkRowsPerSlice)
			for _, row := range moves.Rows[:count] {
				x.rows.Edits.Add(row)
				x.updateRowInCells(row, moves.ListedFields, false)
			}
			// A search that starts now would miss the rows that still have old tags.
			moves.Rows = moves.Rows[count:]
			x.cells.isComplete = hasCompleteCells && len(moves.Rows) == 0
			return nil
		})
		if err != nil || len(moves.Rows) == 0 {
			return hasWorked, err
		}
	}
}

// compactRows lowers the row limit last, because the memory estimates of the other structures follow from it.
func (x *Index) compactRows() (hasWorked bool, err error) {
	err = x.rows.RunExclusive(func() error {
		rowLimit := x.table.GetRowLimit()
		hasWorked = x.table.CompactIndexes(rowtable.MovesPerSlice) ||
			x.cells.partition != nil && x.cells.partition.Compact(rowLimit, rowtable.MovesPerSlice)
		if !hasWorked {
			var moves []rowtable.Move
			moves, hasWorked = x.rows.CompactRows()
			for _, move := range moves {
				x.renumberRow(move.From, move.To)
			}
		}
		if x.table.GetRowLimit() < rowLimit {
			x.links.truncateRows(x.table.GetRowLimit(), rowLimit)
		}
		return nil
	})
	return hasWorked, err
}

// renumberRow follows a move in the table, under the lock.
func (x *Index) renumberRow(from, to uint32) {
	x.links.setSlot(to, x.links.getSlot(from))
	x.links.setSlot(from, noSlot)
	x.links.changedRows.Add(from)
	x.links.changedRows.Add(to)
	if x.cells.partition != nil {
		x.cells.partition.RenumberRow(from, to)
		x.cells.nextRow = min(x.cells.nextRow, int(to))
	}
}

// compactSlotsIfSpare leaves spare slots to inserts. Each move takes one, and only the end of a sweep returns it.
func (x *Index) compactSlotsIfSpare() (hasWorked bool, err error) {
	if x.getSpareSlotCount() < x.graph.GetStats().TombstoneCount/tombstonesPerSpareSlot {
		return false, nil
	}
	return x.compactSlots()
}

// compactSlots leaves the graph its slots for tombstones. To a reader, a move is an edit of the embedding.
func (x *Index) compactSlots() (hasWorked bool, err error) {
	slotLimit := addTombstoneSlack(x.table.GetRowCount())
	if x.graph.Truncate(slotLimit) {
		return true, x.rows.RunExclusive(func() error {
			x.links.truncateSlots(x.graph.GetStats().SlotCount)
			return nil
		})
	}
	sources, copies := x.graph.CopyHighestSlots(slotLimit, rowtable.MovesPerSlice)
	for next := 0; err == nil && next < len(sources); {
		err = x.rows.RunExclusive(func() error {
			for count := 0; count < rowtable.WalkRowsPerSlice && next < len(sources); count++ {
				if row := x.links.getFirstRow(sources[next]); row != noRow {
					x.replaceSlotByCopy(row, copies[next])
				} else {
					next++
				}
			}
			return nil
		})
	}
	x.graph.Delete(sources...)
	return len(sources) > 0, err
}

func (x *Index) replaceSlotByCopy(row, slot uint32) {
	x.links.setSlot(row, slot)
	x.links.changedRows.Add(row)
	x.rows.Edits.Add(row)
	if x.cells.partition != nil {
		x.cells.partition.MarkRowChanged(row)
	}
}
