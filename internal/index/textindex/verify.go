package textindex

// CheckStructure returns the number of inconsistencies among the lists, the dictionary and the rows. Together with
// HasDocument for each record, it verifies the index. It takes the lock for one segment at a time, and calls yield
// between two.
func (x *Index) CheckStructure(yield func()) (violationCount int, err error) {
	// expectedCounts has the postings that each live document's row expects, or -1 for a deleted document.
	var expectedCounts []int32
	var buffer []uint16
	var term []byte
	err = x.walkSegments(func(current *segment) {
		expectedCounts = resizeSlice(expectedCounts, len(current.GetRows()))
		violationCount += x.checkRows(current, expectedCounts)
	}, func(current *segment) error {
		defer yield()
		if invalidCount := current.CountInvalidLists(); invalidCount > 0 {
			violationCount += invalidCount
			return nil
		}
		actualCounts := make([]int32, len(expectedCounts))
		for entry := range current.IterateEntries() {
			term = x.dictionary.AppendTerm(term[:0], entry.GetTermID())
			if id, isPresent := x.dictionary.FindID(string(term)); !isPresent || id != entry.GetTermID() {
				violationCount++
			}
			documents, _ := current.ReadPostings(entry, &buffer)
			for _, document := range documents {
				actualCounts[document]++
			}
		}
		for document, expectedCount := range expectedCounts {
			if expectedCount >= 0 && expectedCount != actualCounts[document] {
				violationCount++
			}
		}
		return nil
	})
	return violationCount, err
}

func (x *Index) checkRows(current *segment, postingCounts []int32) (violationCount int) {
	liveCount, livePostingCount := 0, 0
	for document, row := range current.GetRows() {
		postingCounts[document] = -1
		if current.GetLiveBitmap().Contains(document) != (row != NoRow) {
			violationCount++
		}
		if row == NoRow {
			continue
		}
		entry := x.rows.Items[row]
		if entry.slot != current.slot || int(entry.document) != document {
			violationCount++
		}
		postingCounts[document] = int32(entry.postingCount)
		liveCount, livePostingCount = liveCount+1, livePostingCount+int(entry.postingCount)
	}
	if x.slots[current.slot] != current || liveCount != current.GetLiveCount() || livePostingCount != current.livePostingCount {
		violationCount++
	}
	return violationCount
}
