package fieldindex

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/memory"
)

// EstimateBytes returns an upper bound on the bytes that the table charges for
// up to rowCount rows under any workload, apart from keyword dictionaries.
func (t *Table) EstimateBytes(rowCount int) int64 {
	rowLimit := int64(max(rowCount, t.GetRowLimit()))
	bitsetBytes := memory.EstimateArrayBytes(8 * int64(countWords(int(rowLimit))))
	size := memory.EstimateArrayBytes(rowLimit*int64(unsafe.Sizeof(rowHeader{}))) + memory.EstimateArrayBytes(rowLimit) + bitsetBytes
	for _, c := range t.columns {
		if c.dictionary != nil {
			size += memory.EstimateArrayBytes(4 * rowLimit)
		} else {
			size += memory.EstimateArrayBytes(8*rowLimit) + bitsetBytes
		}
	}
	indexBytes := memory.EstimateArrayBytes(int64(countMaxLeaves(int(rowLimit)))*int64(unsafe.Sizeof(leaf{}))) +
		memory.EstimateArrayBytes(int64(countMaxPages(int(rowLimit)))*int64(unsafe.Sizeof(page{})))
	return size + int64(len(t.columns)+1)*indexBytes
}

// GetKeywordBytes returns the bytes that the keyword dictionaries charge, and
// how many of those are free for new keywords.
func (t *Table) GetKeywordBytes() (chargedBytes, freeBytes int64) {
	chargedBytes = t.cells.array.ChargedBytes()
	freeBytes = chargedBytes - int64(t.cells.getUsedCount())*cellBytes
	for _, c := range t.columns {
		if c.dictionary != nil {
			chargedBytes += c.dictionary.buckets.ChargedBytes()
		}
	}
	return chargedBytes, freeBytes
}
