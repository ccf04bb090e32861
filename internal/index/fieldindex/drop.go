package fieldindex

import "slices"

// releasedCellsPerSlice take some milliseconds, although each is a cache miss.
const releasedCellsPerSlice = 64 << 10

// dropColumnsExcept releases one slice of the columns' keywords, and leaves the rest to ReleaseDroppedKeywords.
func (t *Table) dropColumnsExcept(columns, kept []*column) {
	for _, c := range columns {
		if slices.Contains(kept, c) {
			continue
		}
		if c.dictionary != nil {
			t.droppedDictionaries = append(t.droppedDictionaries, c.dictionary)
		}
		c.closeExceptDictionary()
	}
	t.ReleaseDroppedKeywords()
}

// HasDroppedKeywords reports whether ReleaseDroppedKeywords has work to do.
func (t *Table) HasDroppedKeywords() bool { return len(t.droppedDictionaries) > 0 }

// ReleaseDroppedKeywords returns a slice of the dropped columns' cells to the pool, and reports whether there were any.
func (t *Table) ReleaseDroppedKeywords() (hasWorked bool) {
	hasWorked = t.HasDroppedKeywords()
	for stepCount := 0; stepCount < releasedCellsPerSlice && t.HasDroppedKeywords(); {
		d := t.droppedDictionaries[0]
		stepCount += 1 + d.releaseLastBucket()
		if d.bucketCount == 0 {
			d.close()
			t.droppedDictionaries = slices.Delete(t.droppedDictionaries, 0, 1)
		}
	}
	return hasWorked
}

// releaseLastBucket returns the number of released cells. No lookup may follow.
func (d *dictionary) releaseLastBucket() (cellCount int) {
	previousCount := d.cellCount
	d.bucketCount--
	for id := d.buckets.Items[d.bucketCount]; id != noKeyword; {
		next := d.cells.get(id).nextInBucket
		d.releaseCells(id)
		id = next
	}
	return previousCount - d.cellCount
}

// countLiveCells omits the cells of dropped dictionaries.
func (t *Table) countLiveCells() int {
	cellCount := t.cells.GetUsedCount()
	for _, d := range t.droppedDictionaries {
		cellCount -= d.cellCount
	}
	return cellCount
}
