package index

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/index/component"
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

// ErrRowWrite accompanies an error of Apply that may have followed a successful Prepare. Each such attempt leaves new
// tombstones, so alternating sweeps and attempts would not end.
var ErrRowWrite = errors.New("could not write a row")

// writeDirectRows applies the writes that need no Prepare, unless they are applied already.
func (x *Index) writeDirectRows() error {
	b := &x.batch
	deletes, writes := b.deletes, b.direct
	b.deletes, b.direct = deletes[:0], writes[:0]
	if err := x.writeRows(deletes); err != nil {
		return err
	}
	return x.writeRows(writes)
}

// writeSlices applies changes to the columns and the components, a slice at a time.
func (x *Index) writeSlices(changes []component.Write) error {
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

func (x *Index) writeParallelSlice(slice []component.Write) error {
	writes := x.table.PlanParallelWrites(x.planWrites(slice))
	for group := range slices.Chunk(slice, changesPerSlice) {
		x.prefetchComponents(group)
	}
	return x.rows.RunExclusive(func() (err error) {
		writes.Perform(x.GetWorkerPool(), func() { x.removeDeletedRows(slice) }, func() { err = x.writeEachRow(slice) })
		return err
	})
}

// writeSlice takes its cache misses before the lock.
func (x *Index) writeSlice(slice []component.Write) error {
	// With several workers, this goroutine limits the batch, and they yield instead.
	if x.config.Workers <= 1 {
		x.GetWorkerPool().YieldIfDue(&x.yielder)
	}
	x.prefetchComponents(slice)
	x.table.PrefetchWrites(x.planWrites(slice))
	return x.rows.RunExclusive(func() error {
		x.removeDeletedRows(slice)
		return x.writeEachRow(slice)
	})
}

func (x *Index) planWrites(slice []component.Write) []fieldindex.PlannedWrite {
	b := &x.batch
	b.plannedWrites = b.plannedWrites[:0]
	for i := range slice {
		change := &b.changes[slice[i].LastChange]
		write := fieldindex.PlannedWrite{Key: change.Key, Row: slice[i].Row, Deleted: change.Deleted, Fields: change.Fields}
		b.plannedWrites = append(b.plannedWrites, write)
	}
	return b.plannedWrites
}

func (x *Index) prefetchComponents(slice []component.Write) {
	for _, update := range x.batch.updates {
		update.Prefetch(slice)
	}
}

// removeDeletedRows precedes writeEachRow. A slice has either only deletes or none.
func (x *Index) removeDeletedRows(slice []component.Write) {
	if slice[0].IsDeleted {
		for _, update := range x.batch.updates {
			update.Remove(slice)
		}
	}
}

// writeEachRow applies each write entirely or not at all. Only the columns can fail after the reservations, so it
// writes those first, and publishes the writes that succeeded.
func (x *Index) writeEachRow(slice []component.Write) error {
	if slice[0].IsDeleted {
		for i := range slice {
			x.rows.ChangedRows.Add(slice[i].Row)
			x.table.Delete(slice[i].Row)
		}
		return nil
	}
	err := x.reserveWrites(slice)
	if err != nil {
		return err
	}
	for i := range slice {
		if err = x.writeRow(&slice[i]); err != nil {
			slice = slice[:i]
			break
		}
	}
	for _, update := range x.batch.updates {
		update.Publish(slice)
	}
	for i := range slice {
		if write := &slice[i]; write.IsEdited && !write.IsCreated {
			x.rows.Edits.Add(write.Row)
		}
	}
	return err
}

func (x *Index) reserveWrites(slice []component.Write) error {
	rowCount := x.table.GetRowCount()
	for i := range slice {
		if slice[i].IsCreated {
			rowCount++
		}
	}
	if rowCount > x.table.GetRowLimit() {
		if err := x.growRows(min(rowCount, x.maxRows)); err != nil {
			return err
		}
	}
	for _, update := range x.batch.updates {
		if err := update.Reserve(slice); err != nil {
			return err
		}
	}
	return nil
}

// growRows makes the rows below rowLimit accessible everywhere but in the columns.
func (x *Index) growRows(rowLimit int) error {
	for _, m := range x.listMembers() {
		if err := m.GrowRows(rowLimit); err != nil {
			return err
		}
	}
	return x.rows.ChangedRows.Grow(rowLimit)
}

// writeRow creates or updates the columns of a row.
func (x *Index) writeRow(write *component.Write) (err error) {
	change := &x.batch.changes[write.LastChange]
	if write.IsCreated {
		if write.Row, err = x.table.Insert(change.Key, change.Version, change.Fields); err != nil {
			return err
		}
		x.rows.RecordCreatedRow(write.Row)
	} else {
		if write.ChangedFields, err = x.table.Update(write.Row, change.Version, change.Fields); err != nil {
			return err
		}
		write.IsEdited = write.ChangedFields != 0
		x.batch.changedFieldCount += bits.OnesCount64(uint64(write.ChangedFields))
	}
	x.rows.ChangedRows.Add(write.Row)
	return nil
}
