package textindex

import "slices"

// A slice of a check reads about this many postings, in about 1 ms. A list counts as postingsPerCheckedList more.
const postingsPerCheckSlice, postingsPerCheckedList = 1 << 18, 256

// CheckStructure returns the number of inconsistencies among the lists, the dictionary and the rows. Together with
// HasDocument for each record, it verifies the index. It takes the lock in slices, and calls yield between them.
// It then holds no memory that a merge may need, and so skips a segment that is merged meanwhile.
func (x *Index) CheckStructure(yield func()) (violationCount int, err error) {
	var segments []*segment
	err = x.config.Table.RunShared(func() error {
		segments = slices.Clone(x.segments)
		return nil
	})
	for _, current := range segments {
		check := segmentCheck{index: x, segment: current}
		for ; err == nil && !check.isDone; yield() {
			err = x.config.Table.RunShared(check.runSlice)
		}
		violationCount += check.violationCount
	}
	return violationCount, err
}

type segmentCheck struct {
	index   *Index
	segment *segment
	// missingCounts has the postings that each document's row expects, and that no checked list had. It begins at
	// deletedMarker for a document without a row.
	missingCounts             []int32
	buffer                    []uint16
	listIndex, violationCount int
	isDone                    bool
}

const deletedMarker = -1 << 30

func (c *segmentCheck) runSlice() error {
	if c.isDone = c.segment.slot == 0; c.isDone {
		return nil
	}
	if c.missingCounts == nil {
		c.missingCounts = make([]int32, len(c.segment.GetRows()))
		c.violationCount += c.index.checkRows(c.segment, c.missingCounts)
	}
	for work := 0; c.listIndex < c.segment.GetListCount(); c.listIndex++ {
		if work >= postingsPerCheckSlice {
			return nil
		}
		work += postingsPerCheckedList + c.checkList()
	}
	for _, missingCount := range c.missingCounts {
		if missingCount != 0 && missingCount > deletedMarker {
			c.violationCount++
		}
	}
	c.isDone = true
	return nil
}

func (c *segmentCheck) checkList() (postingCount int) {
	termID, documents := c.segment.ReadValidDocuments(c.listIndex, &c.buffer)
	foundID, isPresent := c.index.dictionary.FindID(string(c.index.dictionary.AppendTerm(nil, termID)))
	if documents == nil || !isPresent || foundID != termID {
		c.violationCount++
	}
	for _, document := range documents {
		c.missingCounts[document]--
	}
	return len(documents)
}

func (x *Index) checkRows(current *segment, postingCounts []int32) (violationCount int) {
	liveCount, livePostingCount := 0, 0
	for document, row := range current.GetRows() {
		postingCounts[document] = deletedMarker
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
	if x.slots[current.slot] != current || liveCount != current.GetLiveCount() ||
		livePostingCount != current.livePostingCount {
		violationCount++
	}
	return violationCount
}
