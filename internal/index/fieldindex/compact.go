package fieldindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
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

// KeywordMoves describes the tags that a call of CompactKeywords has changed.
type KeywordMoves struct {
	// Rows have new tags in ListedFields. A row may occur several times.
	Rows         []uint32
	ListedFields record.FieldSet
	// Any row may have new tags in UnlistedFields.
	UnlistedFields record.FieldSet

	referenceCount int
}

// CompactKeywords moves up to maxMoveCount of the highest keyword cells, and reports whether it made progress. It stops
// after the keyword with which it has rewritten maxReferencesPerCall references. It lists only the rows of keywords
// that have at most maxListedCount.
func (t *Table) CompactKeywords(maxMoveCount, maxListedCount int) (moves KeywordMoves, hasShrunk bool) {
	const maxReferencesPerCall = 256
	if t.ReleaseDroppedKeywords() { // A move could not update a dropped dictionary.
		return moves, true
	}
	followMove := func(from, to uint32) { t.renumberCell(from, to, maxListedCount, &moves) }
	for range maxMoveCount {
		if moves.referenceCount >= maxReferencesPerCall || !t.cells.compactBlocks(1, followMove) {
			break
		}
		hasShrunk = true
	}
	return moves, hasShrunk
}

func (t *Table) renumberCell(from, to uint32, maxListedCount int, moves *KeywordMoves) {
	moved := t.cells.get(to)
	if moved.continuation != noKeyword {
		t.cells.get(moved.continuation).setPredecessor(to)
	}
	if moved.referenceCount == 0 {
		t.cells.get(moved.getPredecessor()).continuation = to
		return
	}
	moves.referenceCount += int(moved.referenceCount)
	for _, c := range t.columns {
		switch {
		case c.dictionary == nil || !c.dictionary.renumberKeyword(from, to):
		case int(moved.referenceCount) > maxListedCount:
			moves.UnlistedFields |= record.NewFieldSet(c.field.ID)
			c.index.renumberKeyword(from, to, func(uint32) {})
		default:
			moves.ListedFields |= record.NewFieldSet(c.field.ID)
			c.index.renumberKeyword(from, to, func(row uint32) { moves.Rows = append(moves.Rows, row) })
		}
	}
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

// renumberKeyword replaces a keyword's ID in the separators and in the column, and visits its rows.
func (x *orderedIndex) renumberKeyword(from, to uint32, visitRow func(row uint32)) {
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
				visitRow(row)
			}
		}
		if next := x.getNextSeparator(at); next == nil || next.keywordID != from {
			return
		}
		at.leafIndex++
		if at.leafIndex == x.root[at.pageIndex].leafCount {
			at = location{pageIndex: at.pageIndex + 1}
		}
	}
}
