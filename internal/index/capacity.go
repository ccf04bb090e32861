package index

import (
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

const (
	// tombstonePercent is the share of slots beyond one per record.
	tombstonePercent = 7
	// maxKeywordReserveBytes stays free for new keywords at full capacity.
	maxKeywordReserveBytes = 4 << 20
	// restoreLoanPercent of the budget covers the records that release 0.3.0 held beyond the capacity without cells.
	restoreLoanPercent = 1
	// minRowBytes is below the size of a row that has no field and no embedding.
	minRowBytes = 40
)

// Stats describes the size of an index and the room that it has left.
type Stats struct {
	RowCount int
	// RecordCapacity is the number of rows, each with a distinct embedding, that
	// fit in the budget with 7% more slots, the present keywords, a reserve
	// for new ones, and their cells unless those are optional.
	// It is at least 1, because 0 stands for an index that is not loaded.
	RecordCapacity int
	TombstoneCount int
	// SpareSlotCount is the number of graph inserts possible before a sweep must finish, or optional cells may be dropped.
	SpareSlotCount  int
	SweepInProgress bool
	// LacksCells says that the cells are being filled or have no memory, so that filtered searches may scan.
	LacksCells bool
	// KeywordBytesAvailable is the room for new keywords and lists beside the present rows, and their cells unless
	// those are optional. GetValueCost gives a value's share.
	KeywordBytesAvailable int64
	// ExcessBytes is the memory that the present rows and keywords may need beyond the budget, even without cells.
	ExcessBytes int64
	// KeywordReserveBytes is the reserve that RecordCapacity leaves for new keywords.
	KeywordReserveBytes int64
	// UsedKeywordBytes is the size of the present keywords and lists. RowBytes is what
	// RecordCapacity allows for each further row, apart from those.
	UsedKeywordBytes, RowBytes int64
}

// GetValueCost returns the share of Stats.KeywordBytesAvailable that value takes if all its keywords are new.
func GetValueCost(value record.Value) int { return fieldindex.GetValueCost(value) }

// GetStats returns the current statistics, which are zero for a closed index.
func (x *Index) GetStats() Stats { return x.GetStatsLeaving(0) }

// GetStatsLeaving is GetStats with a RecordCapacity and KeywordBytesAvailable that leave withheldBytes of the budget unused.
func (x *Index) GetStatsLeaving(withheldBytes int64) Stats {
	var stats Stats
	err := x.rows.RunShortRead(func() error {
		graph := x.graph.GetStats()
		stats = Stats{
			RowCount:       x.table.GetRowCount(),
			RecordCapacity: max(1, x.computeRecordCapacity(graph, !x.areCellsOptional(), x.getKeywordReserveBytes()+withheldBytes)),
			TombstoneCount: graph.TombstoneCount, SweepInProgress: graph.SweepInProgress, KeywordReserveBytes: x.getKeywordReserveBytes(),
		}
		_, freeBytes := x.table.GetKeywordBytes()
		stats.LacksCells = !x.cells.isComplete && graph.LiveCount >= minCellEmbeddings
		stats.UsedKeywordBytes, stats.RowBytes = x.table.GetUsedKeywordBytes(), x.estimateRowBytes()
		stats.SpareSlotCount = x.countSpareSlots(graph, x.cells.partition != nil || !x.areCellsOptional())
		stats.KeywordBytesAvailable = freeBytes + max(0, x.computeUnassignedBytes(graph, !x.areCellsOptional())-withheldBytes)
		if freeCount := int64(stats.RecordCapacity - stats.RowCount); freeCount > 0 {
			// Arrays grow in steps, so the remaining rows may take much less than their mean size.
			stats.RowBytes = max(1, min(stats.RowBytes, (stats.KeywordBytesAvailable-stats.KeywordReserveBytes)/freeCount))
		}
		stats.ExcessBytes = max(0, -freeBytes-x.computeUnassignedBytes(graph, false))
		return nil
	})
	if err != nil {
		return Stats{}
	}
	return stats
}

// GetRestoreStats is GetStats for an index that loads a backup. The source's records may have taken the memory of
// the cells and the keyword reserve, so these may too. The limits therefore omit the cells, and borrow the size
// of the reserve, or restoreLoanPercent, from the slots for tombstones, which a restore leaves unallocated.
// The loan is at most half of those slots, which are few if keywords fill the index.
func (x *Index) GetRestoreStats() Stats {
	stats := x.GetStats()
	err := x.rows.RunShortRead(func() error {
		graph := x.graph.GetStats()
		_, freeBytes := x.table.GetKeywordBytes()
		loanBytes := x.computeRestoreLoanBytes(stats)
		stats.RecordCapacity = max(1, x.computeRecordCapacity(graph, false, min(0, stats.KeywordReserveBytes-loanBytes)))
		stats.KeywordBytesAvailable = freeBytes + max(0, x.computeUnassignedBytes(graph, false)+loanBytes)
		return nil
	})
	if err != nil {
		return Stats{}
	}
	return stats
}

func (x *Index) computeRestoreLoanBytes(stats Stats) int64 {
	count := max(stats.RowCount, stats.RecordCapacity)
	slackBytes := x.estimateCompactBytes(count) - x.estimateArrayBytes(count, count)
	return min(max(stats.KeywordReserveBytes, x.config.Budget.Limit()*restoreLoanPercent/100), slackBytes/2)
}

// getMaxRows exceeds the record capacity by over half. It is no larger, because the bits that
// a row number leaves unused hold the fingerprints that make a key's lookup one cache miss.
func (x *Index) getMaxRows() int {
	const minMaxRows = 1<<24 - 1
	return min(int(x.config.Budget.Limit()/minRowBytes+1), max(minMaxRows, x.getMaxSlots()*3/2), fieldindex.RowLimit)
}

// getMaxSlots stays within the graph's narrow layout for as long as that holds
// more records than the wide one.
func (x *Index) getMaxSlots() int {
	// These are the bytes per slot beside the code: a lower bound, and a typical
	// value in the wide layout, with the slot's share of the rows.
	const minSlotBytes, wideSlotBytes = 64, 225
	limit, codeBytes := x.config.Budget.Limit(), int64(max(64, x.config.Schema.Dimensions))
	maxSlots := min(limit/(codeBytes+minSlotBytes)+1, hnsw.SlotLimit)
	if limit/(codeBytes+wideSlotBytes) <= hnsw.NarrowSlotLimit {
		maxSlots = min(maxSlots, hnsw.NarrowSlotLimit)
	}
	return int(maxSlots)
}

func (x *Index) getMaxRecordCount() int { return x.getMaxSlots() * 100 / (100 + tombstonePercent) }

func addTombstoneSlack(recordCount int) int {
	return recordCount + (recordCount*tombstonePercent+99)/100
}

func (x *Index) getKeywordReserveBytes() int64 {
	return min(maxKeywordReserveBytes, x.config.Budget.Limit()/32)
}

// computeUnassignedBytes returns the memory that neither the keywords nor the present rows may need. It may be negative.
func (x *Index) computeUnassignedBytes(graph hnsw.Stats, includesCells bool) int64 {
	size, _ := x.table.GetKeywordBytes()
	// An index that has given up its cells leaves their memory to keywords.
	if includesCells && (x.cells.partition != nil || graph.LiveCount < minCellEmbeddings) {
		size += x.estimateCellBytes(x.table.GetRowLimit())
	}
	return x.config.Budget.Limit() - size - x.estimateBytes(x.table.GetRowCount(), graph)
}

func (x *Index) computeRecordCapacity(graph hnsw.Stats, includesCells bool, reserveBytes int64) int {
	keywordBytes, freeKeywordBytes := x.table.GetKeywordBytes()
	return sort.Search(x.getMaxRecordCount(), func(count int) bool {
		available := x.config.Budget.Limit() - keywordBytes - reserveBytes
		if includesCells {
			available -= x.estimateCellBytes(count + 1)
		}
		// A deleted row is reused at once, so for it the memory of deleted keywords need not be returned first.
		if count < x.table.GetRowLimit() {
			available += freeKeywordBytes
		}
		// Further records must fit without waiting for a compaction.
		if count >= x.table.GetRowCount() {
			return x.estimateBytes(count+1, graph) > available
		}
		return x.estimateCompactBytes(count+1) > available
	})
}

// countSpareSlots keeps the graph from growing into the memory of rows that do not exist yet,
// and with includesCells into that of the cells. Existing rows always get their
// slots: a rebuild has more rows than recordCapacity if keywords use the reserve.
func (x *Index) countSpareSlots(graph hnsw.Stats, includesCells bool) int {
	recordCapacity := x.computeRecordCapacity(graph, includesCells, x.getKeywordReserveBytes())
	return graph.FreeCount + max(0, addTombstoneSlack(max(recordCapacity, x.table.GetRowCount()))-graph.SlotCount)
}

// estimateBytes returns the bytes charged for recordCount records, apart from keywords and cells.
func (x *Index) estimateBytes(recordCount int, graph hnsw.Stats) int64 {
	return x.estimateArrayBytes(max(recordCount, x.table.GetRowLimit()), max(addTombstoneSlack(recordCount), graph.SlotCount))
}

// estimateRowBytes returns the mean size of many rows, because arrays grow in steps.
func (x *Index) estimateRowBytes() int64 {
	count := x.getMaxSlots()/2 + 1
	size := x.estimateCompactBytes(2*count) - x.estimateCompactBytes(count)
	if !x.areCellsOptional() {
		size += x.estimateCellBytes(2*count) - x.estimateCellBytes(count)
	}
	return max(size/int64(count), minRowBytes)
}

// estimateCompactBytes is estimateBytes after a compaction.
func (x *Index) estimateCompactBytes(recordCount int) int64 {
	return x.estimateArrayBytes(recordCount, addTombstoneSlack(recordCount))
}

func (x *Index) estimateArrayBytes(rowLimit, slotCount int) int64 {
	graphConfig := x.getGraphConfig()
	return x.table.EstimateBytes(rowLimit) + 2*x.rows.Edits.GetChargedBytes() + int64(rowLimit*x.config.ReservedBytesPerRecord) +
		x.links.estimateBytes(rowLimit, slotCount) + graphConfig.EstimateBytes(slotCount)
}

// EstimateFieldBytes returns the memory that another field would take at the
// present rows, apart from its keywords.
func (x *Index) EstimateFieldBytes(fieldType record.FieldType) (size int64, err error) {
	err = x.rows.RunShortRead(func() error {
		config, rowLimit := x.getCellConfig(), x.table.GetRowLimit()
		tagColumns := fieldindex.ListTagColumns([]record.Field{{Type: fieldType}})
		size = x.table.EstimateFieldBytes(fieldType)
		if x.cells.partition != nil && !x.areCellsOptional() {
			size += config.EstimateBytes(rowLimit, 0, tagColumns) - config.EstimateBytes(rowLimit, 0, nil)
		}
		return nil
	})
	return size, err
}
