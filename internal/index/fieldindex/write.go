package fieldindex

import (
	"errors"

	"github.com/lagbound/lagbound/internal/base/record"
)

// Insert adds a row for a key that has none, and returns its number. Values of
// unindexed fields are ignored. On an error nothing changes.
func (t *Table) Insert(key record.Key, version uint64, fields record.Fields) (uint32, error) {
	if err := t.keyIndex.reserveInsert(); err != nil {
		return NoRow, err
	}
	if err := t.reserveRow(); err != nil {
		return NoRow, err
	}
	if err := t.acquireValues(NoRow, fields); err != nil {
		return NoRow, err
	}
	row := t.initializeRow(key, uint8(version))
	if t.isIndexingDeferred {
		t.insertedRows = append(t.insertedRows, row)
	}
	t.keyIndex.insert(row)
	t.commitValues(row)
	return row, nil
}

// initializeRow allocates a reserved row, which is in no index and has no values.
func (t *Table) initializeRow(key record.Key, versionByte uint8) uint32 {
	row := t.rows.Allocate()
	t.setHeader(row, key, versionByte)
	return row
}

func (t *Table) setHeader(row uint32, key record.Key, versionByte uint8) {
	halves := splitKey(key)
	*t.rows.get(row) = rowHeader{keyHigh: halves.keyHigh, keyLow: halves.keyLow}
	t.versions.Items[row] = versionByte
	t.liveRows.set(row, true)
	t.insertCount++
	t.coverage.recordInsert(key.Hash())
}

// growHeaders reserves the keys, versions and live bits of count rows above the row limit.
// The table must have no free row.
func (t *Table) growHeaders(count int) error {
	rowLimit := t.GetRowLimit() + count
	return errors.Join(t.rows.reserve(count), t.liveRows.grow(rowLimit), t.versions.Grow(rowLimit))
}

func (t *Table) reserveRow() error {
	if t.rows.GetFreeCount() > 0 {
		return nil
	}
	if err := t.growHeaders(1); err != nil {
		return err
	}
	for _, c := range t.columns {
		if err := c.grow(t.GetRowLimit() + 1); err != nil {
			return err
		}
	}
	return nil
}

// Update replaces the version and values of a live row, and returns the indexed
// fields that changed. On an error nothing changes.
func (t *Table) Update(row uint32, version uint64, fields record.Fields) (changed record.FieldSet, err error) {
	if err := t.acquireValues(row, fields); err != nil {
		return 0, err
	}
	t.versions.Items[row] = uint8(version)
	t.commitValues(row)
	for _, pending := range t.pending {
		changed |= record.NewFieldSet(pending.column.field.ID)
	}
	return changed, nil
}

// decodeValues stores each indexed value of fields at the index of its column.
func (t *Table) decodeValues(fields record.Fields, values []record.Value) {
	next := 0
	for id, value := range fields.All() {
		for next < len(t.columns) && t.columns[next].field.ID < id {
			next++
		}
		if next < len(t.columns) && t.columns[next].field.ID == id {
			values[next] = value
		}
	}
}

// acquireValues sets pending to the values of fields that differ from those of
// row, which is NoRow for a new row.
func (t *Table) acquireValues(row uint32, fields record.Fields) error {
	defer clear(t.values)
	t.decodeValues(fields, t.values)
	t.pending = t.pending[:0]
	for i, c := range t.columns {
		if row != NoRow && c.hasValue(row, &t.values[i]) {
			continue
		}
		value, err := c.acquireValue(&t.values[i])
		if err != nil {
			for _, pending := range t.pending {
				pending.column.releaseValue(pending.value)
			}
			return err
		}
		t.pending = append(t.pending, pendingValue{column: c, value: value})
	}
	return nil
}

func (t *Table) commitValues(row uint32) {
	for _, pending := range t.pending {
		pending.column.replace(row, pending.value)
	}
}

// Delete removes a live row. It needs no memory.
func (t *Table) Delete(row uint32) {
	for _, c := range t.columns {
		c.replace(row, storedValue{})
	}
	t.keyIndex.remove(row)
	t.liveRows.set(row, false)
	t.rows.Release(row)
}
