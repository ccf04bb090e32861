package textindex

// AppendRowsWithFields appends the rows that have a text for one of the fields whose indexes are the bits of fieldMask,
// until rows has limit elements. It begins with the oldest, so that a caller that replaces their documents keeps them
// adjacent and in the order of their age, and leaves garbage in only one segment at a time.
//
// It skips the batches before firstBatch, and returns a higher value for that if they have no such row.
// It requires the shared lock.
func (x *Index) AppendRowsWithFields(rows []uint32, fieldMask, firstBatch uint64, limit int,
) (_ []uint32, nextBatch uint64, isFinal bool) {
	// maxVisitedCount bounds the time under the lock where few documents have the fields.
	const maxVisitedCount = 1 << 17
	visitedCount := 0
	for _, current := range x.segments {
		if current.lastBatch < firstBatch {
			continue
		}
		if visitedCount > maxVisitedCount {
			return rows, firstBatch, false
		}
		for _, row := range current.GetRows() {
			if row != NoRow && x.getPresentFields(row)&fieldMask != 0 {
				if rows = append(rows, row); len(rows) == limit {
					return rows, firstBatch, false
				}
			}
		}
		if visitedCount += len(current.GetRows()); len(rows) == 0 {
			firstBatch = current.lastBatch + 1
		}
	}
	return rows, firstBatch, true
}
