package fieldindex

import (
	"math/bits"

	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	bitmapCount = 64
	// presenceBitmap holds the rows whose list is not empty.
	presenceBitmap = bitmapCount - 1
	// noBitmap is the result of findBitmap for a keyword without one.
	noBitmap = bitmapCount
)

// keywordBitmaps has a set of rows for each of a few keywords of a list column. A new keyword gets a bitmap if one
// is free, which favors the frequent ones, and a load assigns them by frequency. See journal/keyword-lists.md.
type keywordBitmaps struct {
	batches *memory.Array[bitmapBatch]
	// keywordIDs is noKeyword for a free bitmap, and for presenceBitmap.
	keywordIDs [bitmapCount]uint32
	rowCounts  [bitmapCount]int
}

// bitmapBatch holds ScanBatchSize rows of each bitmap.
type bitmapBatch [bitmapCount]rowSelection

func countBatches(rowCount int) int { return (rowCount + ScanBatchSize - 1) / ScanBatchSize }

func (b *keywordBitmaps) initialize(budget *memory.Budget, maxRows int) (err error) {
	b.batches, err = memory.NewArray[bitmapBatch](budget, countBatches(maxRows))
	return err
}

// findBitmap returns the bitmap of the keyword with id, or noBitmap. For noKeyword it returns a free bitmap.
func (b *keywordBitmaps) findBitmap(id uint32) int {
	var found [1]uint64
	markRange32(found[:], b.keywordIDs[:], id, 0)
	return bits.TrailingZeros64(found[0] &^ (1 << presenceBitmap))
}

// assignIfFree requires that the keyword with id has no bitmap, and that setKeyword follows for each of its rows.
func (b *keywordBitmaps) assignIfFree(id uint32) {
	if bitmap := b.findBitmap(noKeyword); bitmap != noBitmap {
		b.keywordIDs[bitmap] = id
	}
}

func (b *keywordBitmaps) getWord(bitmap int, row uint32) *uint64 {
	return &b.batches.Items[row/ScanBatchSize][bitmap][row%ScanBatchSize/rowsPerWord]
}

// getBit returns 1 if row is in bitmap, and otherwise 0.
func (b *keywordBitmaps) getBit(bitmap int, row uint32) uint64 {
	return *b.getWord(bitmap, row) >> (row % rowsPerWord) & 1
}

// setKeyword is setRow for the bitmap of the keyword with id, if it has one.
func (b *keywordBitmaps) setKeyword(id, row uint32, isMember bool) {
	if bitmap := b.findBitmap(id); bitmap != noBitmap {
		b.setRow(bitmap, row, isMember)
		if b.rowCounts[bitmap] == 0 {
			b.keywordIDs[bitmap] = noKeyword
		}
	}
}

// setRow requires that the membership of row changes.
func (b *keywordBitmaps) setRow(bitmap int, row uint32, isMember bool) {
	*b.getWord(bitmap, row) ^= 1 << (row % rowsPerWord)
	b.rowCounts[bitmap] += 2*convertToInt(isMember) - 1
}
