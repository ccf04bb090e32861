package index

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// changesPerSlice keeps the lock for under 0.1 ms at a time.
	changesPerSlice = fieldindex.MaxPrefetchCount
	// From minParallelWorkers on, the graph's workers would wait for the rows,
	// so the ordered indexes of a large batch are updated in parallel. See journal/builder-pipeline.md.
	minParallelWorkers = 4
	// Such a slice outweighs the cost of waking goroutines, and keeps the lock for about 1 ms.
	changesPerParallelSlice = 384
)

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

// writeSlices applies changes to the table and the links, a slice at a time.
func (x *Index) writeSlices(changes []netChange) error {
	for len(changes) > 0 {
		var err error
		length := min(len(changes), changesPerParallelSlice)
		if x.canWriteInParallel(length) {
			err = x.writeParallelSlice(changes[:length])
		} else {
			length = min(length, changesPerSlice)
			err = x.writeSlice(changes[:length])
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrRowWrite, err)
		}
		changes = changes[length:]
	}
	return nil
}

func (x *Index) canWriteInParallel(count int) bool {
	return x.config.Workers >= minParallelWorkers && count >= 2*changesPerSlice && x.table.ReserveParallelWrites(count) == nil
}

func (x *Index) writeParallelSlice(slice []netChange) error {
	writes := x.table.PlanParallelWrites(x.planWrites(slice))
	for group := range slices.Chunk(slice, changesPerSlice) {
		x.prefetchLinks(group)
	}
	return x.rows.RunExclusive(func() (err error) {
		writes.Perform(x.GetWorkerPool(), func() { x.unlinkDeletedRows(slice) }, func() { err = x.writeEachRow(slice) })
		return err
	})
}

// writeSlice takes its cache misses before the lock.
func (x *Index) writeSlice(slice []netChange) error {
	// With several workers, this goroutine limits the batch, and they yield instead.
	if x.config.Workers <= 1 {
		x.yielder.YieldIfDue()
	}
	x.prefetchLinks(slice)
	x.table.PrefetchWrites(x.planWrites(slice))
	return x.rows.RunExclusive(func() error {
		x.unlinkDeletedRows(slice)
		return x.writeEachRow(slice)
	})
}

func (x *Index) planWrites(slice []netChange) []fieldindex.PlannedWrite {
	b := &x.batch
	b.plannedWrites = b.plannedWrites[:0]
	for _, net := range slice {
		change := &b.changes[net.last]
		write := fieldindex.PlannedWrite{Key: change.Key, Row: net.row, Deleted: change.Deleted, Fields: change.Fields}
		b.plannedWrites = append(b.plannedWrites, write)
	}
	return b.plannedWrites
}

// prefetchLinks loads the links and cells of up to changesPerSlice rows.
func (x *Index) prefetchLinks(slice []netChange) {
	var rowBuffer [changesPerSlice]uint32
	movedRows := rowBuffer[:0]
	for _, net := range slice {
		if net.row != noRow && net.lastEmbedding >= 0 {
			movedRows = append(movedRows, net.row)
		}
	}
	x.links.prefetchRows(movedRows)
	if x.cells.partition == nil {
		return
	}
	rows := rowBuffer[:len(slice)]
	for i, net := range slice {
		rows[i] = net.row
	}
	// A slice has either only deletes or none.
	if x.batch.changes[slice[0].last].Deleted {
		x.cells.partition.PrefetchRemovals(rows)
	} else {
		x.cells.partition.PrefetchRows(rows)
	}
}

// unlinkDeletedRows removes the rows that slice deletes from their slots and cells. It precedes writeEachRow.
func (x *Index) unlinkDeletedRows(slice []netChange) {
	for _, net := range slice {
		if x.batch.changes[net.last].Deleted {
			x.moveRow(net.row, noSlot)
			x.updateRowInCells(net.row, 0, false)
		}
	}
}

func (x *Index) writeEachRow(slice []netChange) error {
	for _, net := range slice {
		if err := x.writeRow(net); err != nil {
			return err
		}
	}
	return nil
}

// writeRow applies one change entirely or not at all.
func (x *Index) writeRow(net netChange) error {
	change := &x.batch.changes[net.last]
	if net.row != noRow {
		x.links.changedRows.Add(net.row)
	}
	if change.Deleted {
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
	changedFields, err := x.table.Update(net.row, change.Version, change.Fields)
	if err != nil {
		return err
	}
	x.batch.changedFieldCount += bits.OnesCount64(uint64(changedFields))
	if hasNewSlot := net.lastEmbedding >= 0 && x.moveRow(net.row, net.slot); hasNewSlot || changedFields != 0 {
		x.rows.Edits.Add(net.row)
		x.updateRowInCells(net.row, changedFields, hasNewSlot)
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
		x.rows.RecordCreatedRow(row)
		x.updateRowInCells(row, 0, x.moveRow(row, slot))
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
