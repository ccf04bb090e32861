package fieldindex

import "slices"

// rowsPerCheckSlice keeps CheckStructure between yields for some milliseconds.
const rowsPerCheckSlice = 4096

// CheckStructure counts the rows whose key has another row, and the rows, leaves
// and pages that violate an invariant. It calls yield every few milliseconds,
// and the table may change during yield.
func (t *Table) CheckStructure(yield func()) (duplicateCount, corruptCount int) {
	var rows []uint32
	for start := 0; start < t.GetRowLimit(); start += rowsPerCheckSlice {
		rows = t.AppendLiveRows(rows[:0], start, start+rowsPerCheckSlice)
		for _, row := range rows {
			if found := t.FindRow(t.GetKey(row)); found != row && found != NoRow {
				duplicateCount++
			} else if found == NoRow || slices.ContainsFunc(t.columns, func(c *column) bool { return !c.isRowValid(row) }) {
				corruptCount++
			}
		}
		yield()
	}
	corruptCount += t.keyIndex.checkPages(yield) + convertToInt(t.keyIndex.entryCount != t.GetRowCount())
	for _, c := range t.columns {
		corruptCount += c.index.checkPages(yield)
	}
	return duplicateCount, corruptCount
}

// isRowValid reports whether the value of row, if any, is in the dictionary and the index.
func (c *column) isRowValid(row uint32) bool {
	if !c.get(row).isPresent {
		return true
	}
	if d := c.dictionary; d != nil {
		var buffer keywordBuffer
		id := c.keywordIDs.Items[row]
		if !d.isReferenced(id) || d.find(d.getBytes(id, &buffer)) != id {
			return false
		}
	}
	key := c.index.getSortKey(row)
	return slices.Contains(c.index.getEntries(c.index.locate(&key)), key.payload)
}

func (d *dictionary) isReferenced(id uint32) bool {
	return int(id) < d.cells.blockCount && d.cells.get(id).referenceCount > 0
}

func (x *orderedIndex) checkPages(yield func()) (corruptCount int) {
	entryCount := 0
	for _, summary := range x.root {
		entryCount += summary.entryCount
	}
	corruptCount = convertToInt(entryCount != x.entryCount)
	for pageIndex := 0; pageIndex < len(x.root) && (x.column == nil || !x.column.isClosed); pageIndex++ {
		summary, entryCount := x.root[pageIndex], 0
		for leafIndex := range summary.leafCount {
			at := location{pageIndex, leafIndex}
			entryCount += len(x.getEntries(at))
			corruptCount += convertToInt(!x.isLeafValid(at))
		}
		first := x.getSeparator(location{pageIndex: pageIndex})
		if entryCount != summary.entryCount || x.isLess(first, &summary.first) || x.isLess(&summary.first, first) {
			corruptCount++
		}
		yield()
	}
	return corruptCount
}

// isLeafValid reports whether a leaf holds distinct live rows between its separators.
func (x *orderedIndex) isLeafValid(at location) bool {
	var sorted leaf
	entries := sorted[:copy(sorted[:], x.getEntries(at))]
	slices.Sort(entries)
	for i, entry := range entries {
		row := entry & x.table.rowMask
		if i > 0 && entry == entries[i-1] || !x.table.IsLive(row) || x.column != nil && !x.column.get(row).isPresent ||
			x.dictionary != nil && !x.dictionary.isReferenced(x.column.keywordIDs.Items[row]) {
			return false
		}
	}
	var keys [leafCapacity]sortKey
	x.gatherSortKeys(entries, keys[:])
	lower, upper := x.getSeparator(at), x.getNextSeparator(at)
	for i, entry := range entries {
		if entry&^x.table.rowMask != x.table.getFingerprint(keys[i].keyLow) ||
			x.isLess(&keys[i], lower) || upper != nil && !x.isLess(&keys[i], upper) {
			return false
		}
	}
	return true
}
