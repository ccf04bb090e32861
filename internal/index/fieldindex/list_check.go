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
	for element, id := range s.iterateElements(s.firstBlocks.Items[row]) {
		key := s.index.getSortKey(element)
		if !s.dictionary.isValid(id) || !slices.Contains(s.index.getEntries(s.index.locate(&key)), element) {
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

// isElementValid reports whether element is in the list of a live row.
func (s *listStore) isElementValid(element uint32) bool {
	if int(element/elementStride) >= s.blocks.GetLimit() {
		return false
	}
	var buffer listBuffer
	row := s.getRow(element)
	return s.index.table.IsLive(row) && s.areBlocksValid(row) && slices.Contains(s.appendElements(buffer[:0], row), element)
}
