package fieldindex

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
)

// valuesPerLoadBatch bounds the scratch memory of a worker, and keeps a batch's keywords in its cache.
const valuesPerLoadBatch = 2048

// LoadedRow is the input of RowLoader.SetRows.
type LoadedRow struct {
	Row         uint32
	Key         record.Key
	VersionByte uint8
	Fields      record.Fields
}

// RowLoader fills the columns of an empty table, and no ordered index. Until Table.BuildIndexes returns, no
// method may look up, change or delete a row. After an error the table can only be closed.
type RowLoader struct {
	table *Table
	// mutex lets the workers look up keywords together, and store values one at a time.
	mutex   sync.RWMutex
	batches []loadBatch
}

// loadBatch has an element for each column of each row.
type loadBatch struct {
	values     []record.Value
	keywordIDs []uint32
}

// NewRowLoader starts a bulk load by workerCount goroutines.
func (t *Table) NewRowLoader(workerCount int) *RowLoader {
	return &RowLoader{table: t, batches: make([]loadBatch, max(1, workerCount))}
}

// Grow raises the table's row limit. It must not overlap SetRows.
func (l *RowLoader) Grow(rowLimit int) error {
	t := l.table
	err := t.growHeaders(rowLimit - t.GetRowLimit())
	for _, c := range t.columns {
		err = cmp.Or(err, c.grow(rowLimit))
	}
	if err == nil {
		t.rows.blockCount = rowLimit
	}
	return err
}

// SetRows fills rows that are below the row limit and were not set before. Calls for different workers may overlap.
func (l *RowLoader) SetRows(workerIndex int, rows []LoadedRow) error {
	b, columnCount := &l.batches[workerIndex], len(l.table.columns)
	if b.values == nil {
		b.values, b.keywordIDs = make([]record.Value, valuesPerLoadBatch), make([]uint32, valuesPerLoadBatch)
	}
	for chunk := range slices.Chunk(rows, valuesPerLoadBatch/max(1, columnCount)) {
		b.values = b.values[:len(chunk)*columnCount]
		clear(b.values)
		for i := range chunk {
			l.table.decodeValues(chunk[i].Fields, b.values[i*columnCount:])
		}
		l.findKeywords(b)
		if err := l.storeRows(chunk, b); err != nil {
			return err
		}
	}
	return nil
}

// findKeywords sets the ID of each value that is a known keyword, and noKeyword for the others.
func (l *RowLoader) findKeywords(b *loadBatch) {
	clear(b.keywordIDs[:len(b.values)])
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for columnIndex, c := range l.table.columns {
		for i := columnIndex; c.dictionary != nil && i < len(b.values); i += len(l.table.columns) {
			if b.values[i].Type == record.Keyword {
				b.keywordIDs[i] = c.dictionary.find(b.values[i].Keyword)
			}
		}
	}
}

func (l *RowLoader) storeRows(rows []LoadedRow, b *loadBatch) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t := l.table
	for i := range rows {
		t.setHeader(rows[i].Row, rows[i].Key, rows[i].VersionByte)
	}
	for columnIndex, c := range t.columns {
		for i := range rows {
			valueIndex := i*len(t.columns) + columnIndex
			if id := b.keywordIDs[valueIndex]; id != noKeyword {
				c.dictionary.retain(id)
				c.store(rows[i].Row, storedValue{code: uint64(id), isPresent: true})
				continue
			}
			stored, err := c.acquireValue(&b.values[valueIndex])
			if err != nil {
				return err
			}
			c.store(rows[i].Row, stored)
		}
	}
	return nil
}
