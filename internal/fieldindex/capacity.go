package fieldindex

import "unsafe"

// EstimateArrayBytes returns what a memory.Array charges to hold size bytes.
func EstimateArrayBytes(size int64) int64 {
	step := int64(2 << 20)
	if size <= step {
		step = 64 << 10
	}
	return (size + step - 1) / step * step
}

// EstimateBytes returns an upper bound on the bytes that the table charges for
// up to rowCount rows under any workload, apart from keyword dictionaries.
func (t *Table) EstimateBytes(rowCount int) int64 {
	rowLimit := int64(max(rowCount, t.GetRowLimit()))
	bitsetBytes := EstimateArrayBytes(8 * int64(countWords(int(rowLimit))))
	size := EstimateArrayBytes(rowLimit*int64(unsafe.Sizeof(rowHeader{}))) + bitsetBytes
	for _, c := range t.columns {
		if c.dictionary != nil {
			size += EstimateArrayBytes(4 * rowLimit)
		} else {
			size += EstimateArrayBytes(8*rowLimit) + bitsetBytes
		}
	}
	indexBytes := EstimateArrayBytes(int64(countMaxLeaves(int(rowLimit)))*int64(unsafe.Sizeof(leaf{}))) +
		EstimateArrayBytes(int64(countMaxPages(int(rowLimit)))*int64(unsafe.Sizeof(page{})))
	return size + int64(len(t.columns)+1)*indexBytes
}

// GetKeywordBytes returns the bytes that the keyword dictionaries charge, and
// how many of those every dictionary has free for new keywords.
func (t *Table) GetKeywordBytes() (chargedBytes, freeBytes int64) {
	isFirst := true
	for _, c := range t.columns {
		if d := c.dictionary; d != nil {
			chargedBytes += d.cells.array.ChargedBytes() + d.buckets.ChargedBytes()
			if free := d.cells.array.ChargedBytes() - int64(d.cells.getUsedCount())*cellBytes; isFirst || free < freeBytes {
				freeBytes, isFirst = free, false
			}
		}
	}
	return chargedBytes, freeBytes
}
