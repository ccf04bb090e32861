package fieldindex

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

func (t *Table) listIndexes() []*orderedIndex {
	indexes := []*orderedIndex{&t.keyIndex}
	for _, c := range t.columns {
		indexes = append(indexes, &c.index)
	}
	return indexes
}

// ReserveParallelWrites reserves the index memory of up to count ParallelWrites, within EstimateBytes.
func (t *Table) ReserveParallelWrites(count int) (err error) {
	rowCount := min(t.GetRowCount()+count, t.maxRows)
	for _, x := range t.listIndexes() {
		if x.lists != nil {
			err = errors.Join(err, x.lists.reserveEntries(0))
		} else {
			err = errors.Join(err, x.reserveInserts(count, rowCount))
		}
	}
	return err
}

// ParallelWrites is a group of writes whose ordered indexes are updated in parallel.
type ParallelWrites struct {
	table *Table
	// changedRows holds the existing rows that change in each of listIndexes.
	changedRows [][]uint32
}

// PlanParallelWrites takes the cache misses of writes, which have distinct keys. Like PrefetchWrites, it may
// run beside readers. The table must not change until Perform.
func (t *Table) PlanParallelWrites(writes []PlannedWrite) ParallelWrites {
	changedRows := make([][]uint32, len(t.listIndexes()))
	for group := range slices.Chunk(writes, MaxPrefetchCount) {
		values := t.prefetchValues(group)
		for i := range group {
			t.appendChangedRow(changedRows, &group[i], values[i*len(t.columns):])
		}
		clear(values)
	}
	return ParallelWrites{t, changedRows}
}

// Perform calls write, which makes some or all of the planned calls, and must read no ordered index. It removes the
// changing rows from those before write, and inserts them afterwards. It requires a preceding ReserveParallelWrites.
// If there are removals, besideRemovals runs meanwhile. It may read the columns, but no keyword.
func (w ParallelWrites) Perform(pool *concurrent.WorkerPool, besideRemovals, write func()) {
	t, indexes := w.table, w.table.listIndexes()
	newLoop := func(length int) concurrent.Loop {
		return concurrent.Loop{Length: length, MaxWorkers: length, IsUrgent: true}
	}
	if slices.ContainsFunc(w.changedRows, func(rows []uint32) bool { return len(rows) > 0 }) {
		pool.Run(newLoop(1+len(indexes)), func(_, task, _ int) {
			if i := task - 1; i < 0 {
				besideRemovals()
			} else {
				indexes[i].changeRows(w.changedRows[i], indexes[i].remove)
			}
		})
	}
	t.isIndexingDeferred, t.insertedRows = true, t.insertedRows[:0]
	write()
	t.isIndexingDeferred = false
	pool.Run(newLoop(len(indexes)), func(_, i, _ int) {
		// An insert may have reused the row of a delete.
		rows := slices.DeleteFunc(slices.Concat(w.changedRows[i], t.insertedRows), func(row uint32) bool {
			return !t.IsLive(row)
		})
		slices.Sort(rows)
		indexes[i].changeRows(slices.Compact(rows), indexes[i].insert)
	})
}

// appendChangedRow appends the row of write to the list of each of listIndexes in which it changes.
func (t *Table) appendChangedRow(changedRows [][]uint32, write *PlannedWrite, values []record.Value) {
	if write.Row == NoRow {
		return
	}
	for i := range changedRows {
		if write.Deleted || i > 0 && !t.columns[i-1].hasValue(write.Row, &values[i-1]) {
			changedRows[i] = append(changedRows[i], write.Row)
		}
	}
}

// changeRows calls change for each of rows that belongs in the index, after prefetching its leaf.
func (x *orderedIndex) changeRows(rows []uint32, change func(row uint32)) {
	var (
		keys      [MaxPrefetchCount]sortKey
		locations [MaxPrefetchCount]location
	)
	rows = slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool {
		return !x.table.IsLive(row) || x.column != nil && !x.column.get(row).isPresent
	})
	if x.lists != nil {
		var elements []uint32
		for _, row := range rows {
			elements = x.lists.appendElements(elements, row)
		}
		rows = elements
	}
	for group := range slices.Chunk(rows, MaxPrefetchCount) {
		x.gatherSortKeys(group, keys[:])
		x.prepareWrites(keys[:len(group)], locations[:])
		for _, row := range group {
			change(row)
		}
	}
}
