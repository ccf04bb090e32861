package fieldindex

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

// EstimateBytes returns an upper bound on the bytes that the table charges for
// any workload that never exceeds rowLimit rows, apart from keyword dictionaries.
func (t *Table) EstimateBytes(rowLimit int) int64 {
	size := estimateArrayBytes[rowHeader](rowLimit) + estimateArrayBytes[uint8](rowLimit) + estimateBitsetBytes(rowLimit) + estimateIndexBytes(rowLimit)
	for _, c := range t.columns {
		size += estimateColumnBytes(c.field.Type, rowLimit)
	}
	return size
}

// EstimateFieldBytes returns what EstimateBytes would gain, at the present rows,
// from one more field of the given type.
func (t *Table) EstimateFieldBytes(fieldType record.FieldType) int64 {
	return estimateColumnBytes(fieldType, t.GetRowLimit())
}

func estimateColumnBytes(fieldType record.FieldType, rowLimit int) int64 {
	if fieldType == record.Keyword {
		return estimateArrayBytes[uint32](rowLimit) + estimateIndexBytes(rowLimit)
	}
	return estimateArrayBytes[uint64](rowLimit) + estimateBitsetBytes(rowLimit) + estimateIndexBytes(rowLimit)
}

func estimateIndexBytes(rowLimit int) int64 {
	return estimateArrayBytes[leaf](countMaxLeaves(rowLimit)) + estimateArrayBytes[page](countMaxPages(rowLimit))
}

func estimateBitsetBytes(rowLimit int) int64 { return estimateArrayBytes[uint64](countWords(rowLimit)) }

func estimateArrayBytes[T any](length int) int64 {
	return memory.EstimateArrayBytes(int64(length) * int64(unsafe.Sizeof(*new(T))))
}

// GetKeywordBytes returns the bytes that the keyword dictionaries charge, and
// how many of those are free for new keywords.
func (t *Table) GetKeywordBytes() (chargedBytes, freeBytes int64) {
	chargedBytes = t.cells.array.ChargedBytes()
	freeBytes = chargedBytes - int64(t.cells.GetUsedCount())*cellBytes
	for _, c := range t.columns {
		if c.dictionary != nil {
			chargedBytes += c.dictionary.buckets.ChargedBytes()
		}
	}
	return chargedBytes, freeBytes
}
