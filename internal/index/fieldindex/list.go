package fieldindex

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	blockCapacity = 6
	// An element is one keyword of one row. Its number is its block's times elementStride, plus its index there.
	elementStride = 8
	// noBlock ends a list. It has no elements.
	noBlock = 0
)

// listBlock holds a part of a row's list. Only the last block of a list has unused IDs, which are noKeyword.
type listBlock struct {
	row, next  uint32
	keywordIDs [blockCapacity]uint32
}

// listBuffer has room for the keyword IDs or the elements of any list.
type listBuffer [record.MaxListLength]uint32

// listStore holds the values of a KeywordList column: for each row, its distinct keywords in the order of their
// first occurrence. The column's ordered index has an entry per element.
type listStore struct {
	dictionary  *dictionary
	index       *orderedIndex
	firstBlocks *memory.Array[uint32] // by row
	blocks      pool[listBlock]
	bitmaps     keywordBitmaps
	// elementCount includes the elements whose index entries are deferred.
	elementCount int
	// changeCount is the number of elements ever added or removed.
	changeCount int
}

func getMaxBlocks(budget *memory.Budget) int {
	return int(min(budget.Limit()/getSize[listBlock]()+1, math.MaxUint32/elementStride))
}

func (s *listStore) initialize(table *Table, c *column) (err error) {
	s.dictionary, s.index = c.dictionary, &c.index
	s.firstBlocks, err = memory.NewArray[uint32](table.budget, table.maxRows)
	err = errors.Join(err, s.blocks.initialize(table.budget, getMaxBlocks(table.budget)),
		s.bitmaps.initialize(table.budget, table.maxRows))
	if err != nil {
		return err
	}
	err = s.blocks.reserve(1)
	s.blocks.Allocate() // noBlock
	return err
}

func (s *listStore) close() {
	s.firstBlocks.Close()
	s.blocks.array.Close()
	s.bitmaps.batches.Close()
}

func (s *listStore) getRow(element uint32) uint32 { return s.blocks.get(element / elementStride).row }

// iterateElements yields the elements of the list that starts at firstBlock, with their keyword IDs.
func (s *listStore) iterateElements(firstBlock uint32) iter.Seq2[uint32, uint32] {
	return func(yield func(element, id uint32) bool) {
		for number := firstBlock; number != noBlock; number = s.blocks.get(number).next {
			for i, id := range &s.blocks.get(number).keywordIDs {
				if id == noKeyword || !yield(number*elementStride+uint32(i), id) {
					return
				}
			}
		}
	}
}

// gatherFirstBlocks overwrites blocks with the first block of each of rows, and starts loading them.
func (s *listStore) gatherFirstBlocks(rows, blocks []uint32) []uint32 {
	blocks = blocks[:len(rows)]
	for i, row := range rows {
		blocks[i] = s.firstBlocks.Items[row]
	}
	vector.PrefetchRows(s.blocks.array.Items, 1, blocks)
	return blocks
}

// appendKeywordIDs appends the distinct keyword IDs of each of rows.
func (s *listStore) appendKeywordIDs(ids, rows []uint32) []uint32 {
	var blocks [MaxPrefetchCount]uint32
	for batch := range slices.Chunk(rows, len(blocks)) {
		for _, firstBlock := range s.gatherFirstBlocks(batch, blocks[:]) {
			for _, id := range s.iterateElements(firstBlock) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// appendField appends the list of row, unless it is empty.
func (s *listStore) appendField(fields record.Fields, row uint32) record.Fields {
	var buffer keywordBuffer
	list := record.Value{Type: record.KeywordList, Keyword: make([]byte, 0, 2*len(buffer))}
	for _, id := range s.iterateElements(s.firstBlocks.Items[row]) {
		list.Keyword = wire.AppendBytes(list.Keyword, s.dictionary.getBytes(id, &buffer))
	}
	if list.IsAbsent() {
		return fields
	}
	return fields.Append(s.index.column.field.ID, list)
}

// hasList reports whether storing list would leave row as it is.
func (s *listStore) hasList(row uint32, list *record.Value) bool {
	var buffer listBuffer
	ids, matchedCount := s.appendKeywordIDs(buffer[:0], []uint32{row}), 0
	for keyword := range list.Keywords() {
		isKeyword := func(id uint32) bool { return s.dictionary.compareToBytes(id, keyword) == 0 }
		if matchedCount < len(ids) && isKeyword(ids[matchedCount]) {
			matchedCount++
		} else if !slices.ContainsFunc(ids[:matchedCount], isKeyword) {
			return false
		}
	}
	return matchedCount == len(ids)
}

// acquireList returns the first block of a copy of list that belongs to no row yet, and reserves the memory for
// its index entries.
func (s *listStore) acquireList(list *record.Value) (firstBlock uint32, err error) {
	var buffer listBuffer
	ids, err := s.acquireKeywords(buffer[:0], list)
	if err == nil {
		firstBlock, err = s.allocateList(ids)
	}
	if err != nil {
		for _, id := range ids {
			s.dictionary.release(id)
		}
	}
	return firstBlock, err
}

// allocateList is acquireList for distinct IDs, whose references it takes over.
func (s *listStore) allocateList(ids []uint32) (firstBlock uint32, err error) {
	if err := errors.Join(s.blocks.reserve(countBlocks(len(ids))), s.reserveEntries(len(ids))); err != nil {
		return noBlock, err
	}
	link := &firstBlock
	for start := 0; start < len(ids); start += blockCapacity {
		*link = s.blocks.Allocate()
		block := s.blocks.get(*link)
		*block, link = listBlock{}, &block.next
		copy(block.keywordIDs[:], ids[start:])
	}
	return firstBlock, nil
}

// reserveEntries reserves the index memory for any arrangement of the present elements and addedCount more.
func (s *listStore) reserveEntries(addedCount int) error {
	return s.index.reserveInserts(math.MaxInt, s.elementCount+addedCount)
}

func countBlocks(elementCount int) int { return (elementCount + blockCapacity - 1) / blockCapacity }

// acquireKeywords appends the IDs of the distinct keywords of list. Each has a new reference, also after an error.
func (s *listStore) acquireKeywords(ids []uint32, list *record.Value) ([]uint32, error) {
	s.dictionary.prefetchList(list)
	count := 0
	for keyword := range list.Keywords() {
		count++
		if count > record.MaxListLength || len(keyword) > record.MaxKeywordBytes {
			return ids, fmt.Errorf("keyword %d of field %q has %d bytes, expected at most %d keywords of %d bytes",
				count, s.index.column.field.Name, len(keyword), record.MaxListLength, record.MaxKeywordBytes)
		}
		id, err := s.dictionary.acquire(keyword)
		switch {
		case err != nil:
			return ids, err
		case slices.Contains(ids, id):
			s.dictionary.release(id)
		default:
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// releaseList frees a list that belongs to no row.
func (s *listStore) releaseList(firstBlock uint32) {
	for number := firstBlock; number != noBlock; number = s.blocks.get(number).next {
		for _, id := range s.blocks.get(number).keywordIDs {
			s.dictionary.release(id)
		}
		s.blocks.Release(number)
	}
}

// storeList gives row an acquired list, or noBlock. It neither updates the ordered index nor releases the old list.
func (s *listStore) storeList(row, firstBlock uint32) {
	s.markRow(row, false)
	s.firstBlocks.Items[row] = firstBlock
	for number := firstBlock; number != noBlock; number = s.blocks.get(number).next {
		s.blocks.get(number).row = row
	}
	s.markRow(row, true)
}

// markRow adds row to the bitmaps of its list and to elementCount, or removes it.
func (s *listStore) markRow(row uint32, isMember bool) {
	if s.firstBlocks.Items[row] != noBlock {
		s.bitmaps.setRow(presenceBitmap, row, isMember)
	}
	for _, id := range s.iterateElements(s.firstBlocks.Items[row]) {
		s.bitmaps.setKeyword(id, row, isMember)
		s.elementCount += 2*convertToInt(isMember) - 1
		s.changeCount++
	}
}

// CountListChanges returns the number of elements ever added to or removed from the current columns.
func (t *Table) CountListChanges() (count int) {
	for _, c := range t.columns {
		if c.lists != nil {
			count += c.lists.changeCount
		}
	}
	return count
}

// replaceList sets the list of row to an acquired list, or to noBlock.
func (s *listStore) replaceList(row, firstBlock uint32) {
	old := s.firstBlocks.Items[row]
	s.changeEntries(row, s.index.remove)
	s.storeList(row, noBlock)
	s.releaseList(old)
	for _, id := range s.iterateElements(firstBlock) {
		if s.dictionary.cells.get(id).referenceCount == 1 {
			s.bitmaps.assignIfFree(id)
		}
	}
	s.storeList(row, firstBlock)
	s.changeEntries(row, s.index.insert)
}

func (s *listStore) appendElements(elements []uint32, row uint32) []uint32 {
	for element := range s.iterateElements(s.firstBlocks.Items[row]) {
		elements = append(elements, element)
	}
	return elements
}

// changeEntries calls change for each element of row, after prefetching their leaves.
func (s *listStore) changeEntries(row uint32, change func(element uint32)) {
	if s.firstBlocks.Items[row] == noBlock || s.index.table.isIndexingDeferred {
		return
	}
	var buffer listBuffer
	elements, scratch := s.appendElements(buffer[:0], row), &s.index.table.prefetch
	s.index.gatherSortKeys(elements, scratch.keys[:])
	s.index.prepareWrites(scratch.keys[:len(elements)], scratch.locations[:])
	for _, element := range elements {
		change(element)
	}
}

// gatherSortKeys is orderedIndex.gatherSortKeys for up to leafCapacity elements.
func (s *listStore) gatherSortKeys(elements []uint32, keys []sortKey) {
	var buffer leaf
	numbers, headers := buffer[:len(elements)], s.index.table.rows.array.Items
	for i, element := range elements {
		numbers[i] = element / elementStride
	}
	vector.PrefetchRows(s.blocks.array.Items, 1, numbers)
	for i, element := range elements {
		block := s.blocks.get(numbers[i])
		keys[i].keywordID, keys[i].payload, numbers[i] = block.keywordIDs[element%elementStride], element, block.row
	}
	vector.PrefetchRows(headers, 1, numbers)
	for i, row := range numbers {
		key := &keys[i]
		key.keyHigh, key.keyLow, key.prefix = headers[row].keyHigh, headers[row].keyLow, s.dictionary.getPrefix(key.keywordID)
	}
}

// convertToRows replaces elements by their rows. If accepts is not nil, it drops the elements that it rejects.
func (s *listStore) convertToRows(elements []uint32, accepts func(element uint32) bool) []uint32 {
	var rows [filterBatchSize]uint32
	count := 0
	for start := 0; start < len(elements); start += len(rows) {
		batch := elements[start:min(len(elements), start+len(rows))]
		for i, element := range batch {
			rows[i] = element / elementStride
		}
		vector.PrefetchRows(s.blocks.array.Items, 1, rows[:len(batch)])
		for i, element := range batch {
			rows[i] = s.getRow(element)
		}
		for i, element := range batch {
			elements[count] = rows[i]
			count += convertToInt(accepts == nil || accepts(element))
		}
	}
	return elements[:count]
}

// renumberBlock follows a move by compactBlocks.
func (s *listStore) renumberBlock(from, to uint32) {
	block := s.blocks.get(to)
	for i, id := range block.keywordIDs {
		if id != noKeyword {
			s.index.renumberRow(from*elementStride+uint32(i), to*elementStride+uint32(i))
		}
	}
	link := &s.firstBlocks.Items[block.row]
	for *link != from {
		link = &s.blocks.get(*link).next
	}
	*link = to
}
