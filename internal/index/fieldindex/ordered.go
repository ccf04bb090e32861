package fieldindex

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/bits"
)

const (
	leafCapacity = 128
	// minLeafCount is the least number of entries per leaf in an index of at
	// least windowSize leaves. It bounds the index's memory for any workload.
	minLeafCount = 96
	pageCapacity = 64
	// minPageCount is the least number of leaves per page in an index of several pages.
	minPageCount = 28
)

// sortKey is a row's position in an ordered index: its value, then its key.
type sortKey struct {
	// prefix is the encoded int64, the keyword's prefix, or 0 in the key index.
	prefix          uint64
	keyHigh, keyLow uint64
	keywordID       uint32
	// payload is a leaf number, a page number or an entry. It is not compared.
	payload uint32
}

// leaf holds the entries between two separators, in no particular order, so an
// insert reads no other row. An entry is a row number whose unused high bits
// hold a fingerprint of the row's key.
type leaf [leafCapacity]uint32

// page describes consecutive leaves. A separator is at most every sort key of
// its leaf and holds a reference to its keyword.
type page struct {
	separators  [pageCapacity]sortKey
	entryCounts [pageCapacity]uint8
}

// pageSummary is the root's item for one page.
type pageSummary struct {
	first      sortKey // the page's first separator, with the page number as payload
	leafCount  int
	entryCount int
}

// location identifies a leaf until the index changes.
type location struct{ pageIndex, leafIndex int }

// orderedIndex is a three-level B+ tree of row numbers. It reads their sort keys
// from the table, so a row must be removed before its value changes. The index of
// a list column holds element numbers instead. Both kinds of numbers are called items.
type orderedIndex struct {
	table      *Table
	column     *column     // nil in the key index
	dictionary *dictionary // nil unless the column has keywords
	lists      *listStore  // nil unless the column has lists
	// itemMask selects the item of an entry. An element has no fingerprint.
	itemMask uint32

	root       []pageSummary // on the heap: under 0.03 bytes per row
	pages      pool[page]
	leaves     pool[leaf]
	entryCount int
	// prefetched belongs to the writer.
	prefetched locationCache
}

func countMaxLeaves(rowCount int) int { return rowCount/minLeafCount + windowSize }

func countMaxPages(rowCount int) int { return countMaxLeaves(rowCount)/minPageCount + 2 }

func (x *orderedIndex) initialize(table *Table, column *column) error {
	x.table, x.column, x.itemMask = table, column, table.rowMask
	if column != nil {
		x.dictionary, x.lists = column.dictionary, column.lists
	}
	maxEntries := table.maxRows
	if x.lists != nil {
		x.itemMask, maxEntries = math.MaxUint32, getMaxBlocks(table.budget)*blockCapacity
	}
	err := errors.Join(x.leaves.initialize(table.budget, countMaxLeaves(maxEntries)),
		x.pages.initialize(table.budget, countMaxPages(maxEntries)))
	if err != nil {
		return err
	}
	if err := x.reserveInsert(); err != nil {
		return err
	}
	x.root = []pageSummary{{first: sortKey{payload: x.pages.Allocate()}, leafCount: 1}}
	x.getPage(0).separators[0].payload = x.leaves.Allocate()
	return nil
}

func (x *orderedIndex) close() {
	x.leaves.array.Close()
	x.pages.array.Close()
}

func (x *orderedIndex) getPage(pageIndex int) *page {
	return x.pages.get(x.root[pageIndex].first.payload)
}

func (x *orderedIndex) getSeparator(at location) *sortKey {
	return &x.getPage(at.pageIndex).separators[at.leafIndex]
}

func (x *orderedIndex) getEntries(at location) []uint32 {
	p := x.getPage(at.pageIndex)
	return x.leaves.get(p.separators[at.leafIndex].payload)[:p.entryCounts[at.leafIndex]]
}

// findEntry returns the first index from start on whose entry is from first to
// first+span, or len(entries). entries is from getEntries.
func findEntry(entries []uint32, start int, first, span uint32) int {
	var words [leafCapacity / rowsPerWord]uint64
	markRange32(words[:], entries[:leafCapacity], first, span)
	low, high := words[0]&(math.MaxUint64<<start), words[1]&(math.MaxUint64<<max(0, start-rowsPerWord))
	return min(len(entries), bits.TrailingZeros64(low)+bits.TrailingZeros64(high)*convertToInt(low == 0))
}

// getNextSeparator returns the exclusive upper bound of a leaf, or nil for the last leaf.
func (x *orderedIndex) getNextSeparator(at location) *sortKey {
	switch {
	case at.leafIndex+1 < x.root[at.pageIndex].leafCount:
		return x.getSeparator(location{at.pageIndex, at.leafIndex + 1})
	case at.pageIndex+1 < len(x.root):
		return &x.root[at.pageIndex+1].first
	default:
		return nil
	}
}

// gatherSortKeys stores the sort key of each entry, with the entry as payload.
// Each loop's cache misses overlap.
func (x *orderedIndex) gatherSortKeys(entries []uint32, keys []sortKey) {
	keys = keys[:len(entries)]
	if x.lists != nil {
		x.lists.gatherSortKeys(entries, keys)
		return
	}
	x.gatherRowKeys(&sortKey{}, entries, keys)
	rowMask := x.table.rowMask
	switch {
	case x.dictionary != nil:
		for i, entry := range entries {
			keys[i].keywordID = x.column.keywordIDs.Items[entry&rowMask]
		}
		for i := range keys {
			keys[i].prefix = x.dictionary.getPrefix(keys[i].keywordID)
		}
	case x.column != nil:
		for i, entry := range entries {
			keys[i].prefix = x.column.codes.Items[entry&rowMask]
		}
	}
}

// gatherRowKeys is gatherSortKeys for entries that all have the value of template.
func (x *orderedIndex) gatherRowKeys(template *sortKey, entries []uint32, keys []sortKey) {
	rows, rowMask := x.table.rows.array.Items, x.table.rowMask
	for i, entry := range entries {
		header := &rows[entry&rowMask]
		keys[i] = sortKey{template.prefix, header.keyHigh, header.keyLow, template.keywordID, entry}
	}
}

// getSortKey returns the sort key of row, with its entry as payload.
func (x *orderedIndex) getSortKey(row uint32) sortKey {
	var keys [1]sortKey
	x.gatherSortKeys([]uint32{row}, keys[:])
	keys[0].payload |= x.table.getFingerprint(keys[0].keyLow) &^ x.itemMask
	return keys[0]
}

// getKeywordID returns where the column holds the keyword of an entry, and the entry's row.
func (x *orderedIndex) getKeywordID(entry uint32) (id *uint32, row uint32) {
	if x.lists != nil {
		block := x.lists.blocks.get(entry / elementStride)
		return &block.keywordIDs[entry%elementStride], block.row
	}
	return &x.column.keywordIDs.Items[entry&x.itemMask], entry & x.itemMask
}

func compareRowKeys(a, b *sortKey) int {
	if a.keyHigh != b.keyHigh {
		return cmp.Compare(a.keyHigh, b.keyHigh)
	}
	return cmp.Compare(a.keyLow, b.keyLow)
}

// needsKeywords reports whether a and b have different keywords with one prefix.
func needsKeywords(a, b *sortKey) bool {
	return convertToInt(a.prefix == b.prefix)&convertToInt(a.keywordID != b.keywordID) != 0
}

// subtractKeys returns 1 if a sorts before b and otherwise 0, unless needsKeywords.
// Both functions are inlined and have no branch, so hot loops call them directly.
func subtractKeys(a, b *sortKey) int {
	_, borrow := bits.Sub64(a.keyLow, b.keyLow, 0)
	_, borrow = bits.Sub64(a.keyHigh, b.keyHigh, borrow)
	_, borrow = bits.Sub64(a.prefix, b.prefix, borrow)
	return int(borrow)
}

// isLess reports whether a sorts before b.
func (x *orderedIndex) isLess(a, b *sortKey) bool {
	if needsKeywords(a, b) {
		if order := x.dictionary.compareIDs(a.keywordID, b.keywordID); order != 0 {
			return order < 0
		}
	}
	return subtractKeys(a, b) != 0
}

// reserveInsert guarantees that the next insert has the memory it needs.
func (x *orderedIndex) reserveInsert() error {
	if err := x.leaves.reserve(1); err != nil {
		return err
	}
	return x.pages.reserve(1)
}

// reserveInserts is reserveInsert for count inserts, after which the index has at most entryCount entries.
// It stays within estimateIndexBytes of entryCount.
func (x *orderedIndex) reserveInserts(count, entryCount int) error {
	return errors.Join(x.leaves.reserve(min(count, countMaxLeaves(entryCount)-x.leaves.GetUsedCount())),
		x.pages.reserve(min(count, countMaxPages(entryCount)-x.pages.GetUsedCount())))
}

// insert adds item. It requires a preceding reserveInsert.
func (x *orderedIndex) insert(item uint32) {
	if x.table.isIndexingDeferred {
		return
	}
	key := x.getSortKey(item)
	at := x.locateForWrite(&key)
	if len(x.getEntries(at)) == leafCapacity {
		x.rebalanceLeaves(at)
		at = x.locate(&key)
	}
	x.addToCounts(at, 1)
	entries := x.getEntries(at)
	entries[len(entries)-1] = key.payload
}

// locateRow returns the leaf of an indexed row, and its position among the entries. Only the writer may call it.
func (x *orderedIndex) locateRow(row uint32) (location, int) {
	key := x.getSortKey(row)
	at := x.locateForWrite(&key)
	entries := x.getEntries(at)
	position := findEntry(entries, 0, key.payload, 0)
	if position == len(entries) {
		panic(fmt.Sprintf("row %d is missing from leaf %d of page %d", row, at.leafIndex, at.pageIndex))
	}
	return at, position
}

// remove deletes item. It allocates nothing.
func (x *orderedIndex) remove(item uint32) {
	if x.table.isIndexingDeferred {
		return
	}
	at, position := x.locateRow(item)
	entries := x.getEntries(at)
	entries[position] = entries[len(entries)-1]
	x.addToCounts(at, -1)
	leafCount := x.root[at.pageIndex].leafCount
	if len(entries) <= minLeafCount && (leafCount >= windowSize || x.entryCount <= (leafCount-1)*maxRebalancedCount) {
		x.rebalanceLeaves(at)
	}
}

func (x *orderedIndex) addToCounts(at location, delta int) {
	x.getPage(at.pageIndex).entryCounts[at.leafIndex] += uint8(delta)
	x.root[at.pageIndex].entryCount += delta
	x.entryCount += delta
}

// countEntries returns the number of entries in the leaves from first up to,
// but not including, last.
func (x *orderedIndex) countEntries(first, last location) int {
	count := 0
	for _, summary := range x.root[first.pageIndex:last.pageIndex] {
		count += summary.entryCount
	}
	for _, entryCount := range x.getPage(last.pageIndex).entryCounts[:last.leafIndex] {
		count += int(entryCount)
	}
	for _, entryCount := range x.getPage(first.pageIndex).entryCounts[:first.leafIndex] {
		count -= int(entryCount)
	}
	return count
}
