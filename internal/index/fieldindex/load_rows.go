package fieldindex

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

// A worker takes the exclusive lock once it has deferred this many values or bytes of keywords. Taking it
// for every few hundred rows leaves the workers waiting for each other most of the time.
const maxDeferredCount, maxDeferredBytes = 4096, 64 << 10

// LoadedRow is the input of RowLoader.SetRows.
type LoadedRow struct {
	Row         uint32
	Key         record.Key
	VersionByte uint8
	Fields      record.Fields
}

// RowLoader fills the columns of an empty table, and no ordered index. Until BuildIndexes returns, no
// method may look up, change or delete a row. After an error the table can only be closed.
type RowLoader struct {
	table *Table
	// mutex guards the dictionaries and the columns' bitsets.
	mutex   sync.RWMutex
	workers []loadWorker
}

type loadWorker struct {
	// deferred holds the values that need the exclusive lock, which alias keywords and keywordIDs.
	deferred   []deferredValue
	keywords   []byte
	keywordIDs []uint32
}

func (w *loadWorker) getDeferredBytes() int { return len(w.keywords) + 4*len(w.keywordIDs) }

type deferredValue struct {
	column *column
	row    uint32
	value  record.Value
	// keywordIDs replaces value for a list whose keywords are all in the dictionary.
	keywordIDs []uint32
}

// NewRowLoader starts a bulk load by workerCount goroutines.
func (t *Table) NewRowLoader(workerCount int) *RowLoader {
	return &RowLoader{table: t, workers: make([]loadWorker, max(1, workerCount))}
}

// Grow raises the table's row limit. It must not overlap SetRows.
func (l *RowLoader) Grow(rowLimit int) error {
	t := l.table
	err := t.growHeaders(rowLimit - t.GetRowLimit())
	for _, c := range t.columns {
		err = cmp.Or(err, c.grow(rowLimit))
	}
	if err == nil {
		t.rows.Extend(rowLimit - t.GetRowLimit())
	}
	return err
}

// SetRows fills rows that are below the row limit and were not set before. Calls for different workers may overlap.
func (l *RowLoader) SetRows(workerIndex int, rows []LoadedRow) error {
	atomic.AddUint64(&l.table.insertCount, uint64(len(rows)))
	for w := &l.workers[workerIndex]; ; {
		rows = l.storeRows(w, rows)
		if len(rows) == 0 {
			return nil
		}
		if err := l.storeDeferred(w); err != nil {
			return err
		}
	}
}

// storeRows stops when w has deferred too much, and returns the remaining rows.
func (l *RowLoader) storeRows(w *loadWorker, rows []LoadedRow) []LoadedRow {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	t := l.table
	values := make([]record.Value, len(t.columns))
	for ; len(rows) > 0 && len(w.deferred) < maxDeferredCount && w.getDeferredBytes() < maxDeferredBytes; rows = rows[1:] {
		row, halves := rows[0].Row, splitKey(rows[0].Key)
		*t.rows.get(row), t.versions.Items[row] = rowHeader{keyHigh: halves.keyHigh, keyLow: halves.keyLow}, rows[0].VersionByte
		atomic.OrUint64(&t.liveRows.array.Items[row/rowsPerWord], 1<<(row%rowsPerWord))
		clear(values)
		t.decodeValues(rows[0].Fields, values)
		for i, c := range t.columns {
			if !c.tryStoreShared(row, &values[i]) && !w.tryDeferKeywordIDs(c, row, &values[i]) {
				w.keywords = append(w.keywords, values[i].Keyword...)
				values[i].Keyword = w.keywords[len(w.keywords)-len(values[i].Keyword):]
				w.deferred = append(w.deferred, deferredValue{column: c, row: row, value: values[i]})
			}
		}
	}
	return rows
}

// tryDeferKeywordIDs looks up the keywords of a list under the shared lock. It reports false for a new or repeated one.
func (w *loadWorker) tryDeferKeywordIDs(c *column, row uint32, value *record.Value) bool {
	if c.lists == nil || value.Type != record.KeywordList {
		return false
	}
	ids, start := w.keywordIDs, len(w.keywordIDs)
	for keyword := range value.Keywords() {
		id := c.dictionary.find(keyword)
		if id == noKeyword || len(ids)-start == record.MaxListLength || slices.Contains(ids[start:], id) {
			return false
		}
		ids = append(ids, id)
	}
	w.keywordIDs, w.deferred = ids, append(w.deferred, deferredValue{column: c, row: row, keywordIDs: ids[start:]})
	return true
}

func (v *deferredValue) acquireValue() (storedValue, error) {
	if len(v.keywordIDs) == 0 {
		return v.column.acquireValue(&v.value)
	}
	for _, id := range v.keywordIDs {
		v.column.dictionary.retain(id)
	}
	block, err := v.column.lists.allocateList(v.keywordIDs)
	return storedValue{code: uint64(block), isPresent: true}, err
}

// tryStoreShared stores value, without counting a reference, if that writes only the row's own element.
func (c *column) tryStoreShared(row uint32, value *record.Value) bool {
	switch {
	case value.Type != c.field.Type:
		return value.Type == record.Null
	case c.lists != nil:
		return false
	case c.dictionary == nil:
		c.codes.Items[row] = encodeInt64(value.Int64)
		return value.Int64 != math.MinInt64
	default:
		c.keywordIDs.Items[row] = c.dictionary.find(value.Keyword)
		return c.keywordIDs.Items[row] != noKeyword
	}
}

func (l *RowLoader) storeDeferred(w *loadWorker) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, deferred := range w.deferred {
		stored, err := deferred.acquireValue()
		if err != nil {
			return err
		}
		deferred.column.store(deferred.row, stored)
		if deferred.column.keywordIDs != nil {
			// BuildIndexes counts the references.
			l.table.cells.get(uint32(stored.code)).referenceCount = 0
		}
	}
	w.deferred, w.keywords, w.keywordIDs = w.deferred[:0], w.keywords[:0], w.keywordIDs[:0]
	return nil
}

// BuildIndexes ends the load, on at most workerCount goroutines. The rows that were not set are free. Of several
// rows with one key it keeps the first, and passes the others to reportDuplicate.
func (l *RowLoader) BuildIndexes(workerCount int, reportDuplicate func(row uint32)) error {
	for i := range l.workers {
		if err := l.storeDeferred(&l.workers[i]); err != nil {
			return err
		}
	}
	t := l.table
	concurrent.RunParallelForwardingPanic(len(t.columns), func(columnIndex int) {
		c := t.columns[columnIndex]
		for row := 0; c.keywordIDs != nil && row < t.GetRowLimit(); row++ {
			c.dictionary.retain(c.keywordIDs.Items[row])
		}
		// With an origin, several goroutines may gather the column's tags.
		for row := 0; c.dictionary == nil && !c.hasTagOrigin && row < t.GetRowLimit(); row++ {
			c.proposeTagOrigin(c.codes.Items[row])
		}
	})
	for row := t.GetRowLimit() - 1; row >= 0; row-- {
		if !t.liveRows.contains(uint32(row)) {
			t.rows.Release(uint32(row))
		}
	}
	return t.buildIndexes(workerCount, reportDuplicate)
}
