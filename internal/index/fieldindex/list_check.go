package fieldindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// areBlocksValid reports whether the blocks of a live row are few enough, name that row, and hold IDs in use.
func (s *listStore) areBlocksValid(row uint32) bool {
	isUnknown := func(id uint32) bool { return id != noKeyword && !s.dictionary.isReferenced(id) }
	number := s.firstBlocks.Items[row]
	for count := 0; number != noBlock && count < countBlocks(record.MaxListLength); count++ {
		if int(number) >= s.blocks.GetLimit() {
			return false
		}
		block := s.blocks.get(number)
		if block.row != row || slices.ContainsFunc(block.keywordIDs[:], isUnknown) {
			return false
		}
		number = block.next
	}
	return number == noBlock
}

// isRowValid reports whether the dictionary, the ordered index and the bitmaps agree with the list of a live row.
func (s *listStore) isRowValid(row uint32) bool {
	if !s.areBlocksValid(row) {
		return false
	}
	var (
		buffer    listBuffer
		keys      [len(buffer)]sortKey
		locations [len(buffer)]location
	)
	elements := s.appendElements(buffer[:0], row)
	s.gatherSortKeys(elements, keys[:])
	s.index.prefetchLeaves(keys[:len(elements)], locations[:])
	for i, element := range elements {
		entries := s.index.getEntries(locations[i])
		if !s.dictionary.isValid(keys[i].keywordID) || findEntry(entries, 0, element, 0) == len(entries) {
			return false
		}
	}
	tags := s.computeTags(s.firstBlocks.Items[row])
	for bitmap := range bitmapCount {
		if s.bitmaps.getBit(bitmap, row) != uint64(tags[bitmap/tagBits]>>(bitmap%tagBits)&1) {
			return false
		}
	}
	return true
}

// areElementsValid reports whether each of a leaf's elements is in the list of a live row.
func (s *listStore) areElementsValid(elements []uint32) bool {
	if slices.ContainsFunc(elements, func(element uint32) bool { return int(element/elementStride) >= s.blocks.GetLimit() }) {
		return false
	}
	var rowBuffer, buffer leaf
	rows := s.convertToRows(append(rowBuffer[:0], elements...), nil)
	if slices.ContainsFunc(rows, func(row uint32) bool { return !s.index.table.IsLive(row) }) {
		return false
	}
	s.gatherFirstBlocks(rows, buffer[:])
	for i, row := range rows {
		if !s.areBlocksValid(row) || !slices.Contains(s.appendElements(buffer[:0], row), elements[i]) {
			return false
		}
	}
	return true
}
