package index

import "github.com/lagbound/lagbound/internal/base/record"

// tagRowsPerSlice keeps the lock for about a millisecond if each row has a long list.
const tagRowsPerSlice = 256

// staleTags describes the tags in the cells that still have the old IDs of moved keywords. One pass over the rows
// refreshes them, however many keywords have moved. Index.mutex guards it.
type staleTags struct {
	fields record.FieldSet
	// The rows from rowLimit on are refreshed. The pass descends, so that a compaction moves no row past it.
	rowLimit int
}

// markTagsStale restarts the pass, unless fields is empty. It runs under the lock.
func (x *Index) markTagsStale(fields record.FieldSet) {
	c := &x.cells
	if fields == 0 || c.partition == nil {
		return
	}
	if fields&^c.staleTags.fields != 0 {
		c.moves.InvalidateReaders()
	}
	c.staleTags = staleTags{fields: c.staleTags.fields | fields, rowLimit: x.table.GetRowLimit()}
}

// RefreshTags updates a slice of the tags that a compaction has left stale, and reports whether it had work to do.
// It is a writer method.
func (x *Index) RefreshTags() (hasWorked bool, err error) {
	stale := &x.cells.staleTags
	if stale.fields == 0 {
		return false, nil
	}
	return true, x.rows.RunExclusive(func() error {
		end := min(stale.rowLimit, x.table.GetRowLimit())
		stale.rowLimit = max(0, end-tagRowsPerSlice)
		for row := stale.rowLimit; row < end; row++ {
			x.cells.partition.UpdateTags(uint32(row), uint64(stale.fields))
		}
		if stale.rowLimit == 0 {
			stale.fields = 0
		}
		return nil
	})
}

// canUseCells reports whether the cells have every row, with the tags that the search reads. It runs under the lock.
func (s *search) canUseCells() bool {
	c := &s.index.cells
	return c.isComplete && (c.staleTags.fields == 0 || c.staleTags.fields&s.request.Filter.GetFieldSet() == 0)
}
