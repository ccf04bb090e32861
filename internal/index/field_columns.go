package index

import (
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

const (
	// The move of a keyword with more than maxRetaggedRows rows leaves their tags to component.RefreshCache.
	maxRetaggedRows = 4096
	// An urgent compaction has a lower limit, so that its time follows the bytes that it releases.
	maxUrgentlyRetaggedRows = 4
)

// fieldColumns is the component.Structure of the keys, the columns and their ordered indexes.
// Its values are the keywords and lists.
type fieldColumns struct{ index *Index }

func (f fieldColumns) estimateArrayBytes(rowLimit, _ int) int64 {
	x := f.index
	return x.table.EstimateBytes(rowLimit) + x.rows.Edits.GetChargedBytes() + itemlog.EstimateChangeSetBytes(rowLimit) +
		int64(rowLimit*x.config.ReservedBytesPerRecord)
}

func (f fieldColumns) GetFootprint() capacity.Footprint {
	table := f.index.table
	chargedBytes, freeBytes := table.GetKeywordBytes()
	return capacity.Footprint{
		EstimateArrayBytes: f.estimateArrayBytes, MaxEntryCount: f.index.maxRows,
		ValueBytes: chargedBytes, FreeValueBytes: freeBytes, LiveValueBytes: table.GetUsedKeywordBytes(),
	}
}

func (f fieldColumns) EstimateFootprint(peer component.Peer) capacity.Footprint {
	return capacity.Footprint{
		EstimateArrayBytes: f.estimateArrayBytes, MaxEntryCount: peer.MaxRows,
		ValueBytes: f.index.table.EstimateScaledKeywordBytes(peer.RowRatio),
	}
}

func (f fieldColumns) CompareRows(comparisons []component.Comparison) error {
	for i := range comparisons {
		c := &comparisons[i]
		c.IsDifferent = c.IsDifferent || !f.index.table.HasFields(c.Row, c.Fields)
	}
	return nil
}

func (f fieldColumns) CheckStructure(yield func()) (violations component.Violations) {
	violations.DuplicateCount, violations.CorruptCount = f.index.table.CheckStructure(f.index.GetWorkerPool(), yield)
	return violations
}

func (f fieldColumns) RunTask(task component.Task, isUrgent bool) (hasWorked bool, err error) {
	x := f.index
	var runSlice func() (hasWorked bool)
	switch {
	case task == component.CompactValues && isUrgent:
		return x.compactKeywords(maxUrgentlyRetaggedRows)
	case task == component.CompactValues:
		return x.compactKeywords(failpoint.Vary(maxRetaggedRows, 1))
	case task == component.CompactRowIndexes:
		runSlice = func() bool { return x.table.CompactIndexes(rowtable.MovesPerSlice) }
	case task == component.CompactRows:
		runSlice = x.compactRows
	case task == component.ReleaseDropped && x.table.HasDroppedKeywords():
		// The footprint already counts that memory as free.
		runSlice = func() bool {
			x.table.ReleaseDroppedKeywords()
			return true
		}
	default:
		return false, nil
	}
	err = x.rows.RunExclusive(func() error {
		hasWorked = runSlice()
		return nil
	})
	return hasWorked, err
}

// compactKeywords changes the IDs of keywords, and so the tags of their rows. It updates those of the keywords with
// at most maxRowCount rows.
func (x *Index) compactKeywords(maxRowCount int) (hasWorked bool, err error) {
	var moves fieldindex.KeywordMoves
	for {
		err = x.rows.RunExclusive(func() error {
			if !hasWorked {
				moves, hasWorked = x.table.CompactKeywords(rowtable.MovesPerSlice, maxRowCount)
				for holder := range x.iterateTagHolders {
					holder.MarkTagsStale(moves.UnlistedFields)
				}
			}
			rows := moves.Rows[:min(len(moves.Rows), rowtable.WalkRowsPerSlice)]
			moves.Rows = moves.Rows[len(rows):]
			for _, row := range rows {
				x.rows.Edits.Add(row)
			}
			for holder := range x.iterateTagHolders {
				holder.UpdateTags(rows, moves.ListedFields, len(moves.Rows) > 0)
			}
			return nil
		})
		if err != nil || len(moves.Rows) == 0 {
			return hasWorked, err
		}
	}
}

// compactRows runs under the lock.
func (x *Index) compactRows() (hasWorked bool) {
	rowLimit := x.table.GetRowLimit()
	moves, hasWorked := x.rows.CompactRows()
	if x.table.GetRowLimit() == rowLimit {
		return hasWorked
	}
	for _, move := range moves {
		x.rows.ChangedRows.Add(move.From)
		x.rows.ChangedRows.Add(move.To)
	}
	x.rows.ChangedRows.Truncate(x.table.GetRowLimit(), rowLimit)
	for _, m := range x.listMembers() {
		m.MoveRows(moves, x.table.GetRowLimit())
	}
	return hasWorked
}
