package fieldindex

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
)

// rowsPerCheckSlice keeps CheckStructure between yields for some milliseconds.
const rowsPerCheckSlice = 4096

// CheckStructure counts the rows whose key has another row, and the rows, leaves
// and pages that violate an invariant. It calls yield every few milliseconds,
// and the table may change during yield.
func (t *Table) CheckStructure(pool *concurrent.WorkerPool, yield func()) (duplicateCount, corruptCount int) {
	var rows []uint32
	var duplicateSum atomic.Int64
	for start := 0; start < t.GetRowLimit(); start += rowsPerCheckSlice {
		rows = t.AppendLiveRows(rows[:0], start, start+rowsPerCheckSlice)
		corruptCount += pool.SumInParallel(len(rows), MaxPrefetchCount, func(_, start, end int) int {
			duplicates, corrupt := t.checkRows(rows[start:end])
			duplicateSum.Add(int64(bits.OnesCount64(duplicates)))
			return bits.OnesCount64(corrupt &^ duplicates)
		})
		yield()
	}
	corruptCount += t.keyIndex.checkPages(pool, yield) + convertToInt(t.keyIndex.entryCount != t.GetRowCount())
	for _, c := range t.columns {
		corruptCount += c.index.checkPages(pool, yield)
	}
	return int(duplicateSum.Load()), corruptCount
}

// checkRows looks up at most MaxPrefetchCount rows in every index, with overlapping
// cache misses. Bit i of each result describes rows[i].
func (t *Table) checkRows(rows []uint32) (duplicates, corrupt uint64) {
	var keys [MaxPrefetchCount]record.Key
	var foundRows [MaxPrefetchCount]uint32
	for i, row := range rows {
		keys[i] = t.GetKey(row)
	}
	t.FindRows(keys[:len(rows)], foundRows[:])
	for i, row := range rows {
		if foundRows[i] == NoRow {
			corrupt |= 1 << i
		} else if foundRows[i] != row {
			duplicates |= 1 << i
		}
	}
	for _, c := range t.columns {
		corrupt |= c.findInvalidRows(rows)
	}
	return duplicates, corrupt
}

// findInvalidRows sets bit i if rows[i] has a value that the dictionary or the index lacks.
func (c *column) findInvalidRows(rows []uint32) (invalid uint64) {
	var (
		indexedRows [MaxPrefetchCount]uint32
		keys        [MaxPrefetchCount]sortKey
		locations   [MaxPrefetchCount]location
		positions   [MaxPrefetchCount]int
		count       int
	)
	for i, row := range rows {
		switch value := c.get(row); {
		case c.lists != nil:
			invalid |= uint64(convertToInt(!c.lists.isRowValid(row))) << i
		case !value.isPresent:
		case c.dictionary != nil && !c.dictionary.isValid(uint32(value.code)):
			invalid |= 1 << i
		default:
			indexedRows[count], positions[count] = row, i
			count++
		}
	}
	c.index.gatherSortKeys(indexedRows[:count], keys[:])
	c.index.prefetchLeaves(keys[:count], locations[:])
	for i, key := range keys[:count] {
		entries := c.index.getEntries(locations[i])
		if findEntry(entries, 0, key.payload|c.index.table.getFingerprint(key.keyLow), 0) == len(entries) {
			invalid |= 1 << positions[i]
		}
	}
	return invalid
}

// isValid reports whether id is in use, and is what a lookup of its keyword finds.
func (d *dictionary) isValid(id uint32) bool {
	var buffer keywordBuffer
	return d.isReferenced(id) && d.find(d.getBytes(id, &buffer)) == id
}

func (d *dictionary) isReferenced(id uint32) bool {
	return int(id) < d.cells.GetLimit() && d.cells.get(id).referenceCount > 0
}

func (x *orderedIndex) checkPages(pool *concurrent.WorkerPool, yield func()) (corruptCount int) {
	entryCount := 0
	for _, summary := range x.root {
		entryCount += summary.entryCount
	}
	corruptCount = convertToInt(entryCount != x.entryCount)
	for pageIndex := 0; pageIndex < len(x.root) && (x.column == nil || !x.column.isClosed); pageIndex++ {
		summary, entryCount := x.root[pageIndex], 0
		for leafIndex := range summary.leafCount {
			entryCount += len(x.getEntries(location{pageIndex, leafIndex}))
		}
		corruptCount += pool.SumInParallel(summary.leafCount, 1, func(_, leafIndex, _ int) int {
			return convertToInt(!x.isLeafValid(location{pageIndex, leafIndex}))
		})
		first := x.getSeparator(location{pageIndex: pageIndex})
		if entryCount != summary.entryCount || x.isLess(first, &summary.first) || x.isLess(&summary.first, first) {
			corruptCount++
		}
		yield()
	}
	return corruptCount
}

func (x *orderedIndex) isRowValid(row uint32) bool {
	return x.table.IsLive(row) && (x.column == nil || x.column.get(row).isPresent) &&
		(x.dictionary == nil || x.dictionary.isReferenced(x.column.keywordIDs.Items[row]))
}

// isLeafValid reports whether a leaf holds distinct live rows between its separators.
func (x *orderedIndex) isLeafValid(at location) bool {
	var sorted leaf
	entries := sorted[:copy(sorted[:], x.getEntries(at))]
	slices.Sort(entries)
	for i, entry := range entries {
		if i > 0 && entry == entries[i-1] || x.lists == nil && !x.isRowValid(entry&x.itemMask) {
			return false
		}
	}
	if x.lists != nil && !x.lists.areElementsValid(entries) {
		return false
	}
	var keys [leafCapacity]sortKey
	x.gatherSortKeys(entries, keys[:])
	lower, upper := x.getSeparator(at), x.getNextSeparator(at)
	for i, entry := range entries {
		if (entry^x.table.getFingerprint(keys[i].keyLow))&^x.itemMask != 0 ||
			x.isLess(&keys[i], lower) || upper != nil && !x.isLess(&keys[i], upper) {
			return false
		}
	}
	return true
}
