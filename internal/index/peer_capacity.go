package index

import (
	"sort"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// PeerLoad describes another node's index, which has the same fields and the same kind of records.
type PeerLoad struct {
	BudgetBytes int64
	RecordCount int
	// WithheldBytes is the argument of GetStatsLeaving. A restore may use them.
	WithheldBytes int64
	// RowRatio is RecordCount divided by the number of records whose keywords this index holds.
	RowRatio float64
	// IsRestoring selects the limits of GetRestoreStats.
	IsRestoring bool
}

// EstimatePeerStats returns the RowCount, RecordCapacity, KeywordBytesAvailable and KeywordReserveBytes
// that the index of peer has after a compaction. They are zero if this index is closed.
func (x *Index) EstimatePeerStats(peer PeerLoad) (stats Stats) {
	err := x.rows.RunShortRead(func() error {
		// The model allocates no array, and serves only the estimates that depend on the budget.
		model := &Index{
			config: x.config, table: x.table, graph: x.graph, rows: x.rows, cells: cellIndex{columns: x.cells.columns},
		}
		model.config.Budget = memory.NewBudget("peer index", peer.BudgetBytes)
		model.links.setMaxLinks(model.getMaxRows(), model.getMaxSlots())
		stats = model.computeModelStats(peer)
		return nil
	})
	if err != nil {
		return Stats{}
	}
	return stats
}

func (x *Index) computeModelStats(peer PeerLoad) Stats {
	keywordBytes := x.table.EstimateScaledKeywordBytes(peer.RowRatio)
	stats := Stats{RowCount: peer.RecordCount, KeywordReserveBytes: x.getKeywordReserveBytes()}
	setLimits := func(includesCells bool, reserveBytes, loanBytes int64) {
		computeFreeBytes := func(recordCount int) int64 {
			size := keywordBytes + x.estimateCompactBytes(recordCount)
			if includesCells {
				size += x.estimateCellBytes(recordCount)
			}
			return peer.BudgetBytes - size
		}
		isFull := func(count int) bool { return computeFreeBytes(count+1) < reserveBytes }
		stats.RecordCapacity = max(1, sort.Search(x.getMaxRecordCount(), isFull))
		stats.KeywordBytesAvailable = max(0, computeFreeBytes(peer.RecordCount)+loanBytes)
	}
	if peer.IsRestoring {
		peer.WithheldBytes = 0
	}
	setLimits(!x.areCellsOptional(), stats.KeywordReserveBytes+peer.WithheldBytes, -peer.WithheldBytes)
	if peer.IsRestoring {
		loanBytes := x.computeRestoreLoanBytes(stats)
		setLimits(false, min(0, stats.KeywordReserveBytes-loanBytes), loanBytes)
	}
	return stats
}
