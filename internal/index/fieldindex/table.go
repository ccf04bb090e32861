// Package fieldindex is an off-heap table of record keys, versions and field
// values, with an ordered index on the key and on each field.
//
// A Table has no lock. Methods that change it must exclude all other calls, and
// the rest may run concurrently. A Matcher or a Walk stays valid across changes,
// so a long read can release the caller's lock between steps.
package fieldindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// NoRow is a number that no row has.
	NoRow = ^uint32(0)
	// RowLimit is the largest maxRows of a table.
	RowLimit = math.MaxInt32
)

// ErrNotIndexed reports a filter or an order on a field that has no column.
var ErrNotIndexed = errors.New("field is not indexed")

type rowHeader struct{ keyHigh, keyLow uint64 }

// Table holds one row per key. A row keeps its number until it is deleted, or CompactRows moves it.
type Table struct {
	budget  *memory.Budget
	maxRows int
	// rowMask selects the row number of a leaf entry.
	rowMask uint32

	rows     pool[rowHeader]
	liveRows bitset
	// versions holds the low byte of each row's version. No answer depends on it.
	versions *memory.Array[uint8]
	keyIndex orderedIndex
	columns  []*column // by field ID
	// findPartColumn may be nil.
	findPartColumn func(*record.Condition) PartColumn
	// tagSources has an item for each of ListTagColumns.
	tagSources []tagSource
	// cells holds the keywords of all columns.
	cells pool[cell]
	// droppedDictionaries still hold cells, which count as free.
	droppedDictionaries []*dictionary
	// costlyKeywordCount counts the keywords above maxCheapKeywordBytes.
	costlyKeywordCount atomic.Int64
	// cellMutex serializes the releases of cells by the goroutines of ParallelWrites.
	cellMutex sync.Mutex
	// columnsVersion rises whenever a column may have been added or dropped.
	columnsVersion uint64
	// insertCount is the number of rows ever inserted.
	insertCount uint64
	coverage    coverageCache

	// Scratch memory of Insert and Update, with an item per column.
	values  []record.Value
	pending []pendingValue

	prefetch prefetchScratch

	// While isIndexingDeferred, writes leave the ordered indexes to ParallelWrites, and list their insertedRows.
	isIndexingDeferred bool
	insertedRows       []uint32
}

// pendingValue is an acquired value that is yet to be stored.
type pendingValue struct {
	column *column
	value  storedValue
}

// NewTable returns an empty table without fields. maxRows reserves address space
// only. Memory is charged to budget as rows are added.
func NewTable(budget *memory.Budget, maxRows int) (*Table, error) {
	if maxRows < 1 || maxRows > RowLimit {
		return nil, fmt.Errorf("maxRows is %d, expected 1 to %d", maxRows, RowLimit)
	}
	t := &Table{budget: budget, maxRows: maxRows, rowMask: 1<<bits.Len(uint(maxRows)) - 1}
	var err error
	t.versions, err = memory.NewArray[uint8](budget, maxRows)
	err = errors.Join(err, t.rows.initialize(budget, maxRows), t.liveRows.initialize(budget, maxRows),
		t.keyIndex.initialize(t, nil),
		t.cells.initialize(budget, getMaxCells(budget)))
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Close releases the table's memory.
func (t *Table) Close() {
	for _, c := range t.columns {
		c.close()
	}
	for _, d := range t.droppedDictionaries {
		d.close()
	}
	t.keyIndex.close()
	t.cells.array.Close()
	t.liveRows.array.Close()
	t.rows.array.Close()
	t.versions.Close()
}

// SetFields keeps the columns of fields, adds missing ones with every value
// absent, and frees the others. On an error nothing changes.
func (t *Table) SetFields(fields []record.Field) error {
	t.columnsVersion++
	if len(fields) > record.MaxFieldCount {
		return fmt.Errorf("fields has length %d, expected at most %d", len(fields), record.MaxFieldCount)
	}
	fields = slices.SortedFunc(slices.Values(fields), func(a, b record.Field) int { return cmp.Compare(a.ID, b.ID) })
	var columns []*column
	for i, field := range fields {
		c, err := t.findColumn(field.ID)
		if i > 0 && field.ID == fields[i-1].ID {
			err = fmt.Errorf("field ID %d occurs twice", field.ID)
		} else if err != nil || c.field.Type != field.Type {
			c, err = newColumn(t, field)
		}
		if err != nil {
			t.dropColumnsExcept(columns, t.columns)
			return err
		}
		columns = append(columns, c)
	}
	t.dropColumnsExcept(t.columns, columns)
	t.columns, t.values, t.tagSources = columns, make([]record.Value, len(columns)), listTagSources(columns)
	return nil
}

// GetFields returns the indexed fields in order of ID.
func (t *Table) GetFields() []record.Field {
	fields := make([]record.Field, len(t.columns))
	for i, c := range t.columns {
		fields[i] = c.field
	}
	return fields
}

func (t *Table) findColumn(id record.FieldID) (*column, error) {
	for _, c := range t.columns {
		if c.field.ID == id {
			return c, nil
		}
	}
	return nil, fmt.Errorf("%w: field ID %d", ErrNotIndexed, id)
}

// GetColumnsVersion returns a number that differs after each call of SetFields.
func (t *Table) GetColumnsVersion() uint64 { return t.columnsVersion }

// GetRowCount returns the number of live rows.
func (t *Table) GetRowCount() int { return t.rows.GetUsedCount() }

// GetRowLimit returns a number above every row number. Only CompactRows lowers it.
func (t *Table) GetRowLimit() int { return t.rows.GetLimit() }

// IsLive reports whether row exists.
func (t *Table) IsLive(row uint32) bool {
	return int(row) < t.GetRowLimit() && t.liveRows.contains(row)
}

// AppendLiveRows appends the live rows from start up to, but not including, end.
func (t *Table) AppendLiveRows(rows []uint32, start, end int) []uint32 {
	end = min(end, t.GetRowLimit())
	count := len(rows)
	rows = slices.Grow(rows, max(0, end-start))
	rows = rows[:cap(rows)]
	for start < end {
		wordEnd := min(end, start-start%rowsPerWord+rowsPerWord)
		word := t.liveRows.array.Items[start/rowsPerWord] >> (start % rowsPerWord)
		if word == math.MaxUint64 && wordEnd-start == rowsPerWord {
			block := (*[rowsPerWord]uint32)(rows[count:])
			for i := range block {
				block[i] = uint32(start + i)
			}
			start, count = wordEnd, count+rowsPerWord
		}
		for ; start < wordEnd; start++ {
			rows[count] = uint32(start)
			count += int(word & 1)
			word >>= 1
		}
	}
	return rows[:count]
}

func splitKey(key record.Key) sortKey {
	return sortKey{keyHigh: key.Hash(), keyLow: binary.BigEndian.Uint64(key[8:])}
}

// GetKey returns the key of a live row.
func (t *Table) GetKey(row uint32) (key record.Key) {
	header := t.rows.get(row)
	binary.BigEndian.PutUint64(key[:], header.keyHigh)
	binary.BigEndian.PutUint64(key[8:], header.keyLow)
	return key
}

// GetVersionByte returns the low byte of the version of a live row.
func (t *Table) GetVersionByte(row uint32) uint8 { return t.versions.Items[row] }

// AppendFields appends the indexed values of a live row.
func (t *Table) AppendFields(fields record.Fields, row uint32) record.Fields {
	var buffer keywordBuffer
	for _, c := range t.columns {
		if c.lists != nil {
			fields = c.lists.appendField(fields, row)
		} else if value := c.getValue(row, &buffer); value.Type != record.Null {
			fields = fields.Append(c.field.ID, value)
		}
	}
	return fields
}

// HasFields reports whether a live row agrees with fields on every indexed field.
func (t *Table) HasFields(row uint32, fields record.Fields) bool {
	for _, c := range t.columns {
		if value := fields.Get(c.field.ID); !c.hasValue(row, &value) {
			return false
		}
	}
	return true
}
