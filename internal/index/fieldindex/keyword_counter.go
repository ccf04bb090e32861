package fieldindex

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// One call of SelectCounts reads the counts of idsPerSelection IDs, and the keywords of about keywordsPerSelection.
const idsPerSelection, keywordsPerSelection = 256 << 10, 4096

type keywordCount struct {
	value string
	count uint32
}

// keywordCounter counts keywords by their IDs, and reads the text only of those that may be the most frequent.
type keywordCounter struct {
	column     *column
	dictionary *dictionary
	facet      *Facet
	// counts has the local IDs of facet.partition.
	counts    idCounts
	idChanges idLogCursor
	ids       []uint32
	// prefetchedBatch is the last batch of a list's bitmaps that was loaded.
	prefetchedBatch [1]uint32

	// nextSlot and nextID are the first parts of counts that SelectCounts has not read.
	nextSlot, nextID int
	// selected holds up to twice the limit. Once it has held the limit, no result ranks after last.
	selected []keywordCount
	last     keywordCount
	buffer   keywordBuffer
}

func newKeywordCounter(c *column, facet *Facet) *keywordCounter {
	d := c.dictionary
	return &keywordCounter{
		column: c, dictionary: d, facet: facet, idChanges: d.newIDLogCursor(),
		counts: newIDCounts(facet.partition.getLocalLimit(d.cells.GetLimit())),
	}
}

// getLocalID returns noKeyword for a keyword that is not counted.
func (k *keywordCounter) getLocalID(id uint32) uint32 {
	if !k.facet.partition.containsID(id) {
		return noKeyword
	}
	return id - k.facet.partition.offset
}

func (k *keywordCounter) applyChange(change idChange) {
	k.counts.applyChange(idChange{k.getLocalID(change.from), k.getLocalID(change.to)})
}

func (k *keywordCounter) PrefetchRows(rows []uint32) {
	switch lists := k.column.lists; {
	case lists == nil:
		vector.PrefetchRows(k.column.keywordIDs.Items, 1, rows)
	case !lists.shouldCountByBitmaps(rows):
		vector.PrefetchRows(lists.firstBlocks.Items, 1, rows)
	case rows[len(rows)-1]/ScanBatchSize != k.prefetchedBatch[0]:
		k.prefetchedBatch[0] = rows[len(rows)-1] / ScanBatchSize
		vector.PrefetchRows(lists.bitmaps.batches.Items, 1, k.prefetchedBatch[:])
	}
}

func (k *keywordCounter) CountRows(rows []uint32) {
	k.countGatheredIDs()
	k.idChanges.visitChanges(k.applyChange)
	if lists := k.column.lists; lists != nil && lists.shouldCountByBitmaps(rows) {
		k.countByBitmaps(&lists.bitmaps, rows)
		return
	}
	k.gatherIDs(rows)
	k.counts.prefetchCounts(k.ids)
}

func (k *keywordCounter) CountSelection(selection *Selection, rows []uint32) {
	lists := k.column.lists
	if lists != nil && lists.hasOnlyBitmaps() {
		k.countGatheredIDs()
		k.idChanges.visitChanges(k.applyChange)
		k.countBatchByBitmaps(&lists.bitmaps, uint32(selection.Start/ScanBatchSize), selection.words[:], 0)
		return
	}
	// A row of a list has many IDs.
	chunkSize := 4 * FacetBatchSize
	if lists != nil {
		chunkSize = FacetBatchSize
	}
	for chunk := range slices.Chunk(rows, chunkSize) {
		k.CountRows(chunk)
	}
}

// countGatheredIDs runs one call after gatherIDs, when the counts are in the cache. It must precede the
// changes of IDs since then.
func (k *keywordCounter) countGatheredIDs() {
	if k.facet.partition != (idPartition{}) {
		for i, id := range k.ids {
			k.ids[i] = k.getLocalID(id)
		}
		k.ids = slices.DeleteFunc(k.ids, func(id uint32) bool { return id == noKeyword })
	}
	k.counts.countIDs(k.ids, k.facet.partition.getLocalLimit(k.dictionary.cells.GetLimit()))
	k.ids = k.ids[:0]
}

// shouldCountByBitmaps reports whether rows seem to share the bitmaps' words, and those suffice.
func (s *listStore) shouldCountByBitmaps(rows []uint32) bool {
	return int(rows[len(rows)-1]-rows[0]) < len(rows)*rowsPerWord && s.hasOnlyBitmaps()
}

// hasOnlyBitmaps reports whether every element is in a bitmap.
func (s *listStore) hasOnlyBitmaps() bool {
	elementCount := 0
	for _, count := range s.bitmaps.rowCounts[:presenceBitmap] {
		elementCount += count
	}
	return elementCount == s.index.entryCount
}

func (k *keywordCounter) countByBitmaps(bitmaps *keywordBitmaps, rows []uint32) {
	for len(rows) > 0 {
		var selected rowSelection
		batchIndex, start, end := rows[0]/ScanBatchSize, uint32(wordsPerBatch), uint32(0)
		for ; len(rows) > 0 && rows[0]/ScanBatchSize == batchIndex; rows = rows[1:] {
			index := rows[0] % ScanBatchSize / rowsPerWord
			selected[index] |= 1 << (rows[0] % rowsPerWord)
			start, end = min(start, index), max(end, index+1)
		}
		k.countBatchByBitmaps(bitmaps, batchIndex, selected[start:end], start)
	}
}

// countBatchByBitmaps counts the rows in words, which begin at the word firstWord of a batch.
func (k *keywordCounter) countBatchByBitmaps(bitmaps *keywordBitmaps, batchIndex uint32, words []uint64, firstWord uint32) {
	for i, id := range &bitmaps.keywordIDs {
		if id == noKeyword {
			continue
		}
		if id := k.getLocalID(id); id != noKeyword {
			k.counts.table.addCount(id, countCommonBits(words, bitmaps.batches.Items[batchIndex][i][firstWord:]))
		}
	}
}

func countCommonBits(a, b []uint64) (count uint32) {
	b = b[:len(a)]
	for i, word := range a {
		count += uint32(bits.OnesCount64(word & b[i]))
	}
	return count
}

// gatherIDs sets ids to the keywords of rows, in a loop whose cache misses overlap.
func (k *keywordCounter) gatherIDs(rows []uint32) {
	if lists := k.column.lists; lists != nil {
		k.ids = lists.appendKeywordIDs(k.ids[:0], rows)
		return
	}
	ids, items := slices.Grow(k.ids[:0], len(rows))[:len(rows)], k.column.keywordIDs.Items
	for i, row := range rows {
		ids[i] = items[row]
	}
	k.ids = ids
}

// SelectCounts removes each count that it reads, so a keyword that gets a new ID is selected once.
func (k *keywordCounter) SelectCounts() (result FacetCounts, isDone bool) {
	k.countGatheredIDs()
	k.idChanges.visitChanges(func(change idChange) {
		k.applyChange(change)
		if change.to != noKeyword {
			k.nextSlot = 0
		}
	})
	if k.facet.Limit == 0 {
		for _, value := range k.facet.Values {
			id := k.getLocalID(k.dictionary.find([]byte(value)))
			result.Counts = append(result.Counts, k.counts.removeCount(id)*uint32(convertToInt(id != noKeyword)))
		}
		k.counts.releaseBytes()
		return result, true
	}
	// The table comes first, because it holds the high counts, which rule out most of the others.
	if !k.selectFromTable() || !k.selectFromLowBytes() {
		return result, false
	}
	k.counts.releaseBytes()
	k.sortSelected()
	for _, entry := range k.selected {
		result.Values, result.Counts = append(result.Values, entry.value), append(result.Counts, entry.count)
	}
	return result, true
}

func (k *keywordCounter) selectFromTable() (isDone bool) {
	slots := k.counts.table.slots
	for offeredCount := 0; k.nextSlot < len(slots) && offeredCount < keywordsPerSelection; k.nextSlot++ {
		if slot := &slots[k.nextSlot]; slot.count > 0 {
			k.offerKeyword(slot.id, slot.count+k.counts.removeLowByte(slot.id))
			slot.count = 0
			offeredCount++
		}
	}
	return k.nextSlot == len(slots)
}

func (k *keywordCounter) selectFromLowBytes() (isDone bool) {
	lowBytes := k.counts.lowBytes
	if k.last.count >= byteCountLimit {
		return true
	}
	end := min(len(lowBytes), k.nextID+idsPerSelection)
	for offeredCount := 0; k.nextID < end && offeredCount < keywordsPerSelection; k.nextID += 8 {
		// A count that reaches the last one has its highest bit, or a higher one.
		highBits := 0x0101010101010101 * uint64(uint8(0xff)<<bits.Len32(k.last.count/2))
		k.nextID = skipLowCounts(lowBytes[:end], k.nextID, highBits)
		for word := binary.LittleEndian.Uint64(lowBytes[k.nextID:]) & highBits; word != 0; offeredCount++ {
			offset := bits.TrailingZeros64(word) / 8
			word &^= 0xff << (8 * offset)
			id := uint32(k.nextID + offset)
			k.offerKeyword(id, k.counts.removeLowByte(id))
		}
	}
	return k.nextID == len(lowBytes)
}

// skipLowCounts returns the first offset from start on at which 8 counts have any of highBits, or that of the last 8.
func skipLowCounts(counts []uint8, start int, highBits uint64) int {
	for start+8 < len(counts) && binary.LittleEndian.Uint64(counts[start:])&highBits == 0 {
		start += 8
	}
	return start
}

func (k *keywordCounter) offerKeyword(id, count uint32) {
	if count < k.last.count || id == noKeyword {
		return
	}
	keyword := k.dictionary.getBytes(id+k.facet.partition.offset, &k.buffer)
	if count == k.last.count && string(keyword) > k.last.value {
		return
	}
	k.selected = append(k.selected, keywordCount{value: string(keyword), count: count})
	if len(k.selected) == 2*k.facet.Limit {
		k.sortSelected()
	}
}

func compareKeywordCounts(a, b keywordCount) int {
	if a.count != b.count {
		return cmp.Compare(b.count, a.count)
	}
	return strings.Compare(a.value, b.value)
}

func (k *keywordCounter) sortSelected() {
	slices.SortFunc(k.selected, compareKeywordCounts)
	if limit := k.facet.Limit; len(k.selected) >= limit {
		k.selected, k.last = k.selected[:limit], k.selected[limit-1]
	}
}
