package fieldindex

import (
	"slices"
)

// CompactRows gives up to maxMoveCount of the highest rows the lowest free numbers, and releases the memory above
// the new row limit. It calls reportMove after each move, and reports whether the limit has decreased.
func (t *Table) CompactRows(maxMoveCount int, reportMove func(from, to uint32)) bool {
	hasShrunk := t.rows.compactBlocks(maxMoveCount, func(from, to uint32) {
		t.renumberRow(from, to)
		reportMove(from, to)
	})
	if hasShrunk {
		t.liveRows.shrink(t.GetRowLimit())
		t.versions.Shrink(t.GetRowLimit())
		for _, c := range t.columns {
			c.shrink(t.GetRowLimit())
		}
	}
	return hasShrunk
}

func (t *Table) renumberRow(from, to uint32) {
	t.versions.Items[to] = t.versions.Items[from]
	t.liveRows.set(to, true)
	t.liveRows.set(from, false)
	t.keyIndex.renumberRow(from, to)
	for _, c := range t.columns {
		if value := c.get(from); value.isPresent {
			if c.lists == nil {
				c.index.renumberRow(from, to)
			}
			c.store(to, value)
			c.store(from, storedValue{})
		}
	}
}

func (x *orderedIndex) renumberRow(from, to uint32) {
	at, position := x.locateRow(from)
	x.getEntries(at)[position] ^= from ^ to
}

// CompactIndexes moves up to maxMoveCount blocks of an ordered index or of lists, or shrinks a dictionary's hash
// table. It reports false if all of them are compact.
func (t *Table) CompactIndexes(maxMoveCount int) bool {
	return slices.ContainsFunc(t.listIndexes(), func(x *orderedIndex) bool {
		return x.leaves.compactBlocks(maxMoveCount, x.renumberLeaf) || x.pages.compactBlocks(maxMoveCount, x.renumberPage) ||
			x.dictionary != nil && x.dictionary.mergeBuckets(maxMoveCount) ||
			x.lists != nil && x.lists.blocks.compactBlocks(maxMoveCount, x.lists.renumberBlock)
	})
}

func (x *orderedIndex) renumberLeaf(from, to uint32) {
	var at location
	// Only an index of one page can have an empty leaf.
	if len(x.root) > 1 {
		at, _ = x.locateRow(x.leaves.get(from)[0] & x.itemMask)
	}
	for x.getSeparator(at).payload != from {
		at.leafIndex++
	}
	x.getSeparator(at).payload = to
}

func (x *orderedIndex) renumberPage(from, to uint32) {
	pageIndex := slices.IndexFunc(x.root, func(summary pageSummary) bool { return summary.first.payload == from })
	x.root[pageIndex].first.payload = to
}

// mergeBuckets reverses splitBucket until it has rehashed about maxMoveCount keywords, or there is one bucket
// per keyword. It reports whether it removed a bucket.
func (d *dictionary) mergeBuckets(maxMoveCount int) bool {
	const maxBucketsPerMove = 16
	oldCount := d.bucketCount
	minCount := max(1, d.keywordCount, oldCount-maxBucketsPerMove*maxMoveCount)
	for moveCount := 0; d.bucketCount > minCount && moveCount < maxMoveCount; {
		d.bucketCount--
		moveCount += d.rehashBucket(d.bucketCount)
	}
	d.buckets.Shrink(d.bucketCount + 1)
	return d.bucketCount < oldCount
}

// CompactKeywords moves up to maxMoveCount of the highest keyword cells, and reports whether it made progress.
// It returns the rows whose tags have changed.
func (t *Table) CompactKeywords(maxMoveCount int) (changedRows []uint32, hasShrunk bool) {
	hasShrunk = t.cells.compactBlocks(maxMoveCount, func(from, to uint32) {
		moved := t.cells.get(to)
		if moved.continuation != noKeyword {
			t.cells.get(moved.continuation).setPredecessor(to)
		}
		if moved.referenceCount == 0 {
			t.cells.get(moved.getPredecessor()).continuation = to
			return
		}
		for _, c := range t.columns {
			if c.dictionary != nil && c.dictionary.renumberKeyword(from, to) {
				changedRows = c.index.renumberKeyword(changedRows, from, to)
			}
		}
	})
	return changedRows, hasShrunk
}

// renumberKeyword reports false if the keyword with ID from belongs to another dictionary.
func (d *dictionary) renumberKeyword(from, to uint32) bool {
	link := d.findLink(from)
	if *link == noKeyword {
		return false
	}
	*link = to
	d.logIDChange(from, to)
	d.epoch++
	return true
}

// renumberKeyword replaces a keyword's ID in the separators and in the column, and appends its rows.
func (x *orderedIndex) renumberKeyword(rows []uint32, from, to uint32) []uint32 {
	replaceID := func(id *uint32) bool {
		if *id != from {
			return false
		}
		*id = to
		return true
	}
	for i := 0; x.lists != nil && i < len(x.lists.bitmaps.keywordIDs); i++ {
		replaceID(&x.lists.bitmaps.keywordIDs[i])
	}
	for at := x.locate(&sortKey{prefix: x.dictionary.getPrefix(from), keywordID: from}); ; {
		replaceID(&x.root[at.pageIndex].first.keywordID)
		replaceID(&x.getSeparator(at).keywordID)
		for _, entry := range x.getEntries(at) {
			if id, row := x.getKeywordID(entry); replaceID(id) {
				rows = append(rows, row)
			}
		}
		if next := x.getNextSeparator(at); next == nil || next.keywordID != from {
			return rows
		}
		at.leafIndex++
		if at.leafIndex == x.root[at.pageIndex].leafCount {
			at = location{pageIndex: at.pageIndex + 1}
		}
	}
}
