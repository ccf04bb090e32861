package index

import (
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
)

// Stats describes the size of an index and the room that it has left.
type Stats struct {
	RowCount int
	capacity.Limits
	// TombstoneCount is the sum over the components.
	TombstoneCount int
	// SpareSlotCount is the number of inserts that every component can make before a sweep must finish, or optional
	// cells may be dropped.
	SpareSlotCount  int
	SweepInProgress bool
	// LacksCells says that some cells are being filled or have no memory, so that filtered searches may scan.
	LacksCells bool
}

// getMemoryModel implements component.Environment.GetMemoryModel.
func (x *Index) getMemoryModel() *capacity.Model {
	model := &capacity.Model{
		BudgetBytes: x.config.Budget.Limit(), RowCount: x.table.GetRowCount(), RowLimit: x.table.GetRowLimit(),
		Footprints: make([]capacity.Footprint, 0, 1+len(x.listMembers())),
	}
	for structure := range x.iterateStructures {
		model.Footprints = append(model.Footprints, structure.GetFootprint())
	}
	return model
}

// GetStats returns the current statistics, which are zero for a closed index.
func (x *Index) GetStats() Stats { return x.GetStatsLeaving(0) }

// GetStatsLeaving is GetStats with limits that leave withheldBytes of the budget unused.
func (x *Index) GetStatsLeaving(withheldBytes int64) Stats {
	return x.readStats(func(model *capacity.Model) capacity.Limits { return model.ComputeLimits(withheldBytes) })
}

// GetStatsWithoutLimits is GetStats with zero Limits, which take most of its time.
func (x *Index) GetStatsWithoutLimits() Stats {
	return x.readStats(func(*capacity.Model) capacity.Limits { return capacity.Limits{} })
}

// GetRestoreStats is GetStatsLeaving with the higher limits of an index that loads a backup.
func (x *Index) GetRestoreStats(withheldBytes int64) Stats {
	return x.readStats(func(model *capacity.Model) capacity.Limits { return model.ComputeRestoreLimits(withheldBytes) })
}

func (x *Index) readStats(computeLimits func(*capacity.Model) capacity.Limits) (stats Stats) {
	_ = x.rows.RunShortRead(func() error {
		model := x.getMemoryModel()
		stats = Stats{
			RowCount: model.RowCount, Limits: computeLimits(model),
			SpareSlotCount: x.maxRows, SweepInProgress: x.sweptCount.Load() > 0,
		}
		for _, m := range x.listMembers() {
			own := m.GetStats(model)
			stats.TombstoneCount += own.TombstoneCount
			stats.SpareSlotCount = min(stats.SpareSlotCount, own.SpareSlotCount)
			stats.SweepInProgress = stats.SweepInProgress || own.SweepInProgress
			stats.LacksCells = stats.LacksCells || own.LacksCache
		}
		return nil
	})
	return stats
}

// computeMaxRows exceeds the record capacity by over half. It is no larger, because the bits that
// a row number leaves unused hold the fingerprints that make a key's lookup one cache miss.
func computeMaxRows(definitions []component.Definition, budgetBytes int64) int {
	const minMaxRows = 1<<24 - 1
	maxSlots := 0
	for _, definition := range definitions {
		if kind, isEmbedding := definition.Kind.(vectorindex.Kind); isEmbedding {
			maxSlots = max(maxSlots, kind.ComputeMaxSlots(budgetBytes))
		}
	}
	return min(int(budgetBytes/capacity.MinRowBytes+1), max(minMaxRows, maxSlots*3/2), fieldindex.RowLimit)
}

// EmbeddingEstimate describes an index with another embedding.
type EmbeddingEstimate struct {
	// RequiredBytes is its memory once every present row has it, and AvailableBytes what the others leave.
	RequiredBytes, AvailableBytes int64
	RowCount, RecordCapacity      int
}

// EstimateEmbedding returns what the addition of embedding would take and leave.
func (x *Index) EstimateEmbedding(embedding record.EmbeddingSpec) (estimate EmbeddingEstimate, err error) {
	// The empty component is charged to a budget of its own, so that the estimate succeeds in a full index.
	opened, err := newEmbeddingDefinition(embedding).Kind.Open(component.Environment{
		Rows: x.rows, Budget: memory.NewBudget("estimated embedding", x.config.Budget.Limit()), MaxRows: x.maxRows,
		VersionGate: x.config.VersionGate, PostponesConversion: x.config.PostponesConversion,
	})
	if err != nil {
		return estimate, err
	}
	defer opened.Close()
	err = x.rows.RunShortRead(func() error {
		opened.(component.TagHolder).SetTagColumns(fieldindex.ListTagColumns(x.table.GetFields()))
		model := x.getMemoryModel()
		unassignedBytes := model.ComputeUnassignedBytes(capacity.AllCaches)
		model.Footprints = append(model.Footprints, opened.GetFootprint())
		limits := model.ComputeLimits(0)
		estimate = EmbeddingEstimate{
			RequiredBytes:  unassignedBytes - model.ComputeUnassignedBytes(capacity.AllCaches),
			AvailableBytes: max(0, unassignedBytes-limits.KeywordReserveBytes),
			RowCount:       model.RowCount, RecordCapacity: limits.RecordCapacity,
		}
		return nil
	})
	return estimate, err
}

// EstimateFieldBytes returns the memory that another field would take at the
// present rows, apart from its keywords.
func (x *Index) EstimateFieldBytes(fieldType record.FieldType) (size int64, err error) {
	err = x.rows.RunShortRead(func() error {
		size = x.table.EstimateFieldBytes(fieldType)
		for holder := range x.iterateTagHolders {
			size += holder.EstimateTagBytes(fieldindex.ListTagColumns([]record.Field{{Type: fieldType}}))
		}
		return nil
	})
	return size, err
}

// PeerLoad describes another node's index, which has the same fields and the same kind of records.
type PeerLoad struct {
	BudgetBytes int64
	RecordCount int
	// WithheldBytes is the argument of GetStatsLeaving.
	WithheldBytes int64
	// RowRatio is RecordCount divided by the number of records whose keywords this index holds.
	RowRatio float64
	// IsRestoring selects the limits of GetRestoreStats.
	IsRestoring bool
}

// EstimatePeerStats returns the RowCount, RecordCapacity, KeywordBytesAvailable and KeywordReserveBytes
// that the index of peer has after a compaction. They are zero if this index is closed.
func (x *Index) EstimatePeerStats(load PeerLoad) (stats Stats) {
	var definitions []component.Definition
	for _, m := range x.listMembers() {
		definitions = append(definitions, m.Definition)
	}
	peer := component.Peer{
		Budget: memory.NewBudget("peer index", load.BudgetBytes), RowRatio: load.RowRatio,
		MaxRows: computeMaxRows(definitions, load.BudgetBytes),
	}
	_ = x.rows.RunShortRead(func() error {
		model := capacity.Model{BudgetBytes: load.BudgetBytes, RowCount: load.RecordCount, RowLimit: load.RecordCount}
		for structure := range x.iterateStructures {
			model.Footprints = append(model.Footprints, structure.EstimateFootprint(peer))
		}
		if stats.RowCount = load.RecordCount; load.IsRestoring {
			stats.Limits = model.ComputeRestoreLimits(load.WithheldBytes)
		} else {
			stats.Limits = model.ComputeLimits(load.WithheldBytes)
		}
		return nil
	})
	return stats
}
