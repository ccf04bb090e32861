package postings

import (
	"math/bits"
	"slices"
)

// Bitmap is a set of a segment's documents. It has the length of the segment's live bitmap.
type Bitmap []uint64

// Contains reports whether document is in the set.
func (b Bitmap) Contains(document int) bool { return b[document>>6]>>(document&63)&1 != 0 }

// CountIntersection returns the number of documents that are also in other.
func (b Bitmap) CountIntersection(other Bitmap) int {
	return kernels.countIntersection(b, other[:len(b)])
}

// AppendLiveRows appends the rows of the live documents in matches.
func (s *Segment) AppendLiveRows(rows []uint32, matches Bitmap) []uint32 {
	rows, _ = s.AppendNextLiveRows(rows, matches, 0, MaxDocuments)
	return rows
}

// AppendNextLiveRows is AppendLiveRows from the word of matches at firstWord, up to the word in which it reaches
// maxRowCount further rows. It returns the firstWord for the next call.
func (s *Segment) AppendNextLiveRows(rows []uint32, matches Bitmap, firstWord, maxRowCount int) (_ []uint32, nextWord int) {
	maxLength := len(rows) + maxRowCount
	for nextWord = firstWord; nextWord < len(matches) && len(rows) < maxLength; nextWord++ {
		for word := matches[nextWord] & s.live[nextWord]; word != 0; word &= word - 1 {
			rows = append(rows, uint32(64*nextWord+bits.TrailingZeros64(word)))
		}
	}
	// No mispredicted branch interrupts these loads, so their cache misses overlap.
	added := rows[maxLength-maxRowCount:]
	for i, document := range added {
		added[i] = s.rows[document]
	}
	return rows, nextWord
}

// AppendDocumentRows appends the rows of those documents that are live. It reads all rows before it tests any, so
// that the cache misses overlap.
func (s *Segment) AppendDocumentRows(rows []uint32, documents []int32) []uint32 {
	count := len(rows)
	rows = slices.Grow(rows, len(documents))[:count+len(documents)]
	added := rows[count:]
	for i, document := range documents {
		added[i] = s.rows[document]
	}
	for _, row := range added {
		rows[count] = row
		count += toInt(row != NoRow)
	}
	return rows[:count]
}

// RetainRows reduces the words of matches from firstWord on to the documents of keptRows, which is a subsequence of
// their live rows.
func (s *Segment) RetainRows(matches Bitmap, firstWord int, keptRows []uint32) {
	keptCount := 0
	for i := firstWord; i < len(matches); i++ {
		var keptWord uint64
		for word := matches[i]; word != 0 && keptCount < len(keptRows); word &= word - 1 {
			bit := bits.TrailingZeros64(word) % 64
			isKept := toInt(s.rows[64*i+bit] == keptRows[keptCount])
			keptWord, keptCount = keptWord|uint64(isKept)<<bit, keptCount+isKept
		}
		matches[i] = keptWord
	}
}

func addDocuments[T uint16 | int32](bitmap Bitmap, documents []T) {
	for _, document := range documents {
		bitmap[document>>6] |= 1 << (document & 63)
	}
}
