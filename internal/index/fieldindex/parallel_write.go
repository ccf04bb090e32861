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

// ReserveParallelWrites reserves the index memory of a WriteInParallel of up to count writes, within EstimateBytes.
func (t *Table) ReserveParallelWrites(count int) (err error) {
	rowCount := min(t.GetRowCount()+count, t.maxRows)
	for _, x := range t.listIndexes() {
		err = errors.Join(err, x.leaves.reserve(min(count, countMaxLeaves(rowCount)-x.leaves.GetUsedCount())),
			x.pages.reserve(min(count, countMaxPages(rowCount)-x.pages.GetUsedCount())))
	}
	return err
}

// WriteInParallel calls perform, which makes some or all of the calls that writes describe, and updates each ordered
// index on a goroutine of its own: it removes the changing rows before perform, and inserts them afterwards.
// writes have distinct keys. perform must read no ordered index. It requires a preceding ReserveParallelWrites.
func (t *Table) WriteInParallel(writes []PlannedWrite, perform func()) {
	indexes, values := t.listIndexes(), t.decodeWrites(writes)
	defer clear(values)
	changedRows := make([][]uint32, len(indexes))
	for i := range writes {
		t.appendChangedRow(changedRows, &writes[i], values[i*len(t.columns):])
	}
	if slices.ContainsFunc(changedRows, func(rows []uint32) bool { return len(rows) > 0 }) {
		concurrent.RunParallelForwardingPanic(len(indexes), func(i int) {
			indexes[i].changeRows(changedRows[i], indexes[i].remove)
		})
	}
	t.isIndexingDeferred, t.insertedRows = true, t.insertedRows[:0]
	perform()
	t.isIndexingDeferred = false
	concurrent.RunParallelForwardingPanic(len(indexes), func(i int) {
		// An insert may have reused the row of a delete.
		rows := slices.Concat(changedRows[i], t.insertedRows)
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
	for group := range slices.Chunk(rows, MaxPrefetchCount) {
		x.gatherSortKeys(group, keys[:])
		x.prepareWrites(keys[:len(group)], locations[:])
		for _, row := range group {
			change(row)
		}
	}
}
