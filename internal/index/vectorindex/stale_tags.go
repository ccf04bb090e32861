package vectorindex

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// tagRowsPerSlice keeps the lock for about a millisecond if each row has a long list.
const tagRowsPerSlice = 256

// staleTags describes the tags in the cells that still have the old IDs of moved keywords. One pass over the rows
// refreshes them, however many keywords have moved. The lock guards it.
type staleTags struct {
	fields record.FieldSet
	// The rows from rowLimit on are refreshed. The pass descends, so that a compaction moves no row past it.
	rowLimit int
}

// SetTagColumns implements component.TagHolder. It drops the cells if they have no memory for a new column.
func (x *Index) SetTagColumns(columns []tags.Column) {
	x.cells.columns = columns
	if x.cells.partition != nil && x.cells.partition.SetColumns(columns) != nil {
		x.closeCells()
	}
}

// EstimateTagBytes implements component.TagHolder.
func (x *Index) EstimateTagBytes(columns []tags.Column) int64 {
	if x.cells.partition == nil {
		return 0
	}
	config, rowLimit := x.getCellConfig(nil), x.table.GetRowLimit()
	return config.EstimateBytes(rowLimit, 0, columns) - config.EstimateBytes(rowLimit, 0, nil)
}

// UpdateTags implements component.TagHolder.
func (x *Index) UpdateTags(rows []uint32, fields record.FieldSet, hasMore bool) {
	for _, row := range rows {
		x.updateRowInCells(row, fields, false)
	}
	x.cells.isRetagging = hasMore
}

// MarkTagsStale restarts the pass, unless fields is empty. It runs under the lock.
func (x *Index) MarkTagsStale(fields record.FieldSet) {
	c := &x.cells
	if fields == 0 || c.partition == nil {
		return
	}
	if fields&^c.staleTags.fields != 0 {
		c.moves.InvalidateReaders()
	}
	c.staleTags = staleTags{fields: c.staleTags.fields | fields, rowLimit: x.table.GetRowLimit()}
}

// refreshTags updates a slice of the tags that a compaction has left stale, and reports whether it had work to do.
func (x *Index) refreshTags() (hasWorked bool, err error) {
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
	return c.isComplete && !c.isRetagging &&
		(c.staleTags.fields == 0 || c.staleTags.fields&s.request.Filter.GetFieldSet() == 0)
}
