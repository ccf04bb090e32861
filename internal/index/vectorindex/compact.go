package vectorindex

import (
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// A compaction that is not urgent leaves one spare slot for each tombstonesPerSpareSlot tombstones.
const tombstonesPerSpareSlot = 4

func (x *Index) compactCells() (hasWorked bool, err error) {
	if x.cells.partition == nil {
		return false, nil
	}
	err = x.rows.RunExclusive(func() error {
		hasWorked = x.cells.partition.Compact(x.table.GetRowLimit(), rowtable.MovesPerSlice)
		return nil
	})
	return hasWorked, err
}

// MoveRows implements component.Component.
func (x *Index) MoveRows(moves []rowtable.Move, rowLimit int) {
	for _, move := range moves {
		x.links.setSlot(move.To, x.links.getSlot(move.From))
		x.links.setSlot(move.From, noSlot)
		if x.cells.partition != nil {
			x.cells.partition.RenumberRow(move.From, move.To)
			x.cells.nextRow = min(x.cells.nextRow, int(move.To))
		}
	}
	x.links.truncateRows(rowLimit)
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
	slotLimit := capacity.AddTombstoneSlack(x.table.GetRowCount())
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
	x.rows.ChangedRows.Add(row)
	x.rows.Edits.Add(row)
	if x.cells.partition != nil {
		x.cells.partition.MarkRowChanged(row)
	}
}
