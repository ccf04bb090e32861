package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

// changesPerSlice keeps the lock for under 0.1 ms at a time.
const changesPerSlice = fieldindex.MaxPrefetchCount

// ErrRowWrite accompanies an error of Apply that is not from the graph, so that
// reclaiming tombstones does not help.
var ErrRowWrite = errors.New("could not write a row")

// writeOtherRows applies the changes that need no new slot, unless they are applied already.
func (x *Index) writeOtherRows() error {
	b := &x.batch
	deletes, writes := b.deletes, b.writes
	b.deletes, b.writes = deletes[:0], writes[:0]
	if err := x.writeRows(deletes); err != nil {
		return err
	}
	return x.writeRows(writes)
}

// writeRows applies changes to the table and the links, a slice at a time.
func (x *Index) writeRows(changes []netChange) error {
	for slice := range slices.Chunk(changes, changesPerSlice) {
		// With several workers, this goroutine limits the batch, and they yield instead.
		if x.config.Workers <= 1 {
			x.yielder.YieldIfDue()
		}
		x.prefetchWrites(slice)
		err := x.runExclusive(func() error {
			for _, net := range slice {
				if err := x.writeRow(net); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return fmt.Errorf("%w: %w", ErrRowWrite, err)
		}
	}
	return nil
}

// prefetchWrites takes the cache misses of a slice before the lock.
func (x *Index) prefetchWrites(slice []netChange) {
	var (
		writes    [changesPerSlice]fieldindex.PlannedWrite
		rowBuffer [changesPerSlice]uint32
	)
	movedRows := rowBuffer[:0]
	for i, net := range slice {
		change := &x.batch.changes[net.last]
		writes[i] = fieldindex.PlannedWrite{Key: change.Key, Row: net.row, Deleted: change.Deleted, Fields: change.Fields}
		if net.row != noRow && net.lastEmbedding >= 0 {
			movedRows = append(movedRows, net.row)
		}
	}
	x.links.prefetchRows(movedRows)
	if x.cells.partition != nil {
		for i, net := range slice {
			rowBuffer[i] = net.row
		}
		x.cells.partition.PrefetchRows(rowBuffer[:len(slice)])
	}
	x.table.PrefetchWrites(writes[:len(slice)])
}

// writeRow applies one change entirely or not at all.
func (x *Index) writeRow(net netChange) error {
	change := &x.batch.changes[net.last]
	if net.row != noRow {
		x.links.changedRows.Add(net.row)
	}
	if change.Deleted {
		x.moveRow(net.row, noSlot)
		x.updateRowInCells(net.row, false)
		x.table.Delete(net.row)
		return nil
	}
	if net.slot != noSlot {
		if err := x.links.growSlots(int(net.slot) + 1); err != nil {
			return err
		}
	}
	if net.row == noRow {
		return x.createRow(change, net.slot)
	}
	isEdited, err := x.table.Update(net.row, change.Version, change.Fields)
	if err != nil {
		return err
	}
	if hasNewSlot := net.lastEmbedding >= 0 && x.moveRow(net.row, net.slot); hasNewSlot || isEdited {
		x.edits.add(net.row)
		x.updateRowInCells(net.row, hasNewSlot)
	}
	return nil
}

func (x *Index) createRow(change *Change, slot uint32) error {
	if err := x.links.growRows(max(x.table.GetRowLimit(), x.table.GetRowCount()+1)); err != nil {
		return err
	}
	row, err := x.table.Insert(change.Key, change.Version, change.Fields)
	if err == nil {
		x.links.changedRows.Add(row)
		x.updateRowInCells(row, x.moveRow(row, slot))
	}
	return err
}

// moveRow sets the slot of row and reports whether it differs from the old one.
func (x *Index) moveRow(row, slot uint32) bool {
	oldSlot := x.links.getSlot(row)
	if oldSlot == slot {
		return false
	}
	if oldSlot != noSlot {
		x.batch.vacatedSlots = append(x.batch.vacatedSlots, oldSlot)
	}
	x.links.setSlot(row, slot)
	return true
}
