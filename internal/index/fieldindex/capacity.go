package fieldindex

import (
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

// EstimateBytes returns an upper bound on the bytes that the table charges for
// any workload that never exceeds rowLimit rows, apart from GetKeywordBytes.
func (t *Table) EstimateBytes(rowLimit int) int64 {
	size := estimateArrayBytes[rowHeader](rowLimit) + estimateArrayBytes[uint8](rowLimit) +
		estimateBitsetBytes(rowLimit) + estimateIndexBytes(rowLimit)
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
	if fieldType == record.KeywordList {
		return estimateArrayBytes[uint32](rowLimit) + estimateArrayBytes[bitmapBatch](countBatches(rowLimit))
	}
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
	return memory.EstimateArrayBytes(int64(length) * getSize[T]())
}

func getSize[T any]() int64 { return int64(unsafe.Sizeof(*new(T))) }

// GetValueCost returns the bytes that value adds to GetKeywordBytes if all its keywords are new.
func GetValueCost(value record.Value) (cost int) {
	for keyword := range value.Keywords() {
		cost += GetKeywordCost(len(keyword))
	}
	return cost + GetListCost(value.CountElements())
}

// GetListCost returns the bytes that a list of elementCount keywords takes outside the dictionary.
func GetListCost(elementCount int) int {
	return int(computeListBytes(countBlocks(elementCount), elementCount))
}

func computeListBytes(blockCount, elementCount int) int64 {
	entryBytes := (getSize[leaf]()+getSize[page]()/minPageCount)/minLeafCount + 1
	return int64(blockCount)*getSize[listBlock]() + int64(elementCount)*entryBytes
}

// GetUsedKeywordBytes returns the costs of the distinct keywords and of the lists. Unlike GetKeywordBytes,
// it has no part that is independent of the rows.
func (t *Table) GetUsedKeywordBytes() int64 {
	size := int64(max(t.countLiveCells()-1, 0)) * cellBytes // One cell is noKeyword.
	for _, c := range t.columns {
		if c.dictionary != nil {
			size += int64(c.dictionary.keywordCount) * bucketBytes
		}
		if s := c.lists; s != nil {
			size += computeListBytes(s.blocks.GetUsedCount(), s.elementCount)
		}
	}
	return size
}

// measureBytes returns an upper bound on what the pool charges that grows in proportion to neededCount blocks rather
// than in steps, and how many of those bytes a compaction would release.
func (p *pool[T]) measureBytes(neededCount int) (chargedBytes, freeBytes int64) {
	neededBytes := int64(neededCount) * getSize[T]()
	roundedBytes := memory.EstimateArrayBytes(neededBytes)
	neededBytes += memory.EstimateArrayBytes(roundedBytes+1) - roundedBytes
	chargedBytes = max(p.array.ChargedBytes(), neededBytes)
	return chargedBytes, chargedBytes - neededBytes
}

// GetKeywordBytes returns the bytes that the keyword dictionaries and the elements of lists charge, and
// how many of those are free for new keywords.
func (t *Table) GetKeywordBytes() (chargedBytes, freeBytes int64) {
	chargedBytes = t.cells.array.ChargedBytes()
	freeBytes = chargedBytes - int64(t.countLiveCells())*cellBytes
	addBytes := func(charged, free int64) { chargedBytes, freeBytes = chargedBytes+charged, freeBytes+free }
	for _, d := range t.droppedDictionaries {
		addBytes(d.buckets.ChargedBytes(), d.buckets.ChargedBytes())
	}
	for _, c := range t.columns {
		if c.dictionary != nil {
			chargedBytes += c.dictionary.buckets.ChargedBytes()
		}
		if s := c.lists; s != nil {
			addBytes(s.blocks.measureBytes(s.blocks.GetUsedCount()))
			addBytes(c.index.leaves.measureBytes(countMaxLeaves(s.elementCount)))
			addBytes(c.index.pages.measureBytes(countMaxPages(s.elementCount)))
		}
	}
	return chargedBytes, freeBytes
}

// EstimateScaledKeywordBytes returns the used part of GetKeywordBytes for a table that has rowRatio times
// as many rows of the same kind.
func (t *Table) EstimateScaledKeywordBytes(rowRatio float64) int64 {
	const poolsPerList = 3
	stepBytes := memory.EstimateArrayBytes(1)
	var fixedBytes, sharedBytes int64
	for _, c := range t.columns {
		if c.lists != nil {
			fixedBytes += poolsPerList * stepBytes
		}
		if d := c.dictionary; d != nil {
			fixedBytes += stepBytes
			// A keyword of n rows is up to n times as likely to be in a subset of the rows as a keyword of one row.
			keywordRatio := min(1, rowRatio*float64(c.index.entryCount)/float64(max(d.keywordCount, 1)))
			sharedBytes += int64(max(keywordRatio-rowRatio, 0) * float64(d.cellCount*cellBytes+d.keywordCount*bucketBytes))
		}
	}
	chargedBytes, freeBytes := t.GetKeywordBytes()
	fixedBytes = min(fixedBytes, chargedBytes-freeBytes)
	return fixedBytes + sharedBytes + int64(rowRatio*float64(chargedBytes-freeBytes-fixedBytes))
}
