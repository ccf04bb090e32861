package vectorindex

import (
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/tags"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
)

// layout holds what determines the size of an index's arrays, on this node or on another.
type layout struct {
	Kind
	budget            *memory.Budget
	maxRows, maxSlots int
}

func (k Kind) newLayout(budget *memory.Budget, maxRows int) layout {
	return layout{Kind: k, budget: budget, maxRows: maxRows, maxSlots: k.ComputeMaxSlots(budget.Limit())}
}

// ComputeMaxSlots returns the number of slots for which a graph reserves address space. It stays within the graph's
// narrow layout for as long as that holds more records than the wide one with int8 codes, which a full index
// of release 0.5.0 has.
func (k Kind) ComputeMaxSlots(budgetBytes int64) int {
	// These are the bytes per slot beside the code: a lower bound, and a typical
	// value in the wide layout, with the slot's share of the rows.
	const minSlotBytes, wideSlotBytes = 64, 225
	codeBytes := int64(max(64, k.Dimensions))
	minCodeBytes := codeBytes
	if k.Dimensions >= slotcodes.MinShortDimensions {
		minCodeBytes = int64(shortcode.GetSlotBytes(k.Dimensions))
	}
	maxSlots := min(budgetBytes/(minCodeBytes+minSlotBytes)+1, hnsw.SlotLimit)
	if budgetBytes/(codeBytes+wideSlotBytes) <= hnsw.NarrowSlotLimit {
		maxSlots = min(maxSlots, hnsw.NarrowSlotLimit)
	}
	return int(maxSlots)
}

func (l *layout) getGraphConfig() hnsw.Config {
	return hnsw.Config{Dimensions: l.Dimensions, Metric: l.Metric, MaxSlots: l.maxSlots, Budget: l.budget, Seed: 1}
}

func (l *layout) getCellConfig(host cells.Host) cells.Config {
	return cells.Config{Dimensions: l.Dimensions, Metric: l.Metric, MaxRows: l.maxRows, Budget: l.budget, Host: host}
}

// estimateCellBytes takes the present partition, which may be nil.
func (l *layout) estimateCellBytes(rowCount int, partition *cells.Partition, columns []tags.Column) int64 {
	cellLimit := 0
	if partition != nil {
		cellLimit = partition.GetCellLimit()
	} else if rowCount < MinCellEmbeddings {
		return 0
	}
	config := l.getCellConfig(nil)
	return config.EstimateBytes(rowCount, cellLimit, columns)
}

// newFootprint describes an index with the given layout and partition, and the tag columns of x. Up to heldCount slots
// have format, and further ones follow the expected conversion, if there is one.
func (x *Index) newFootprint(
	l *layout, partition *cells.Partition, format slotcodes.Format, heldCount int,
) capacity.Footprint {
	graphConfig, fixedBytes := l.getGraphConfig(), x.cells.moves.GetChargedBytes()
	expectsShortCodes := format.ShortLimit != slotcodes.AllSlots && x.expectsShortCodes()
	estimateGraphBytes := func(slotCount int) int64 {
		if !expectsShortCodes {
			return graphConfig.EstimateBytes(slotCount, format)
		}
		return max(graphConfig.EstimateBytes(min(slotCount, max(heldCount, maxUndecidedSlots)), format),
			graphConfig.EstimateBytes(slotCount, slotcodes.Format{ShortLimit: slotcodes.AllSlots}))
	}
	return capacity.Footprint{
		EstimateArrayBytes: func(rowLimit, slotCount int) int64 {
			return fixedBytes + l.estimateLinkBytes(rowLimit, slotCount) + estimateGraphBytes(slotCount)
		},
		MaxEntryCount: l.maxSlots,
		Cache: capacity.Cache{
			EstimateBytes: func(rowCount int) int64 { return l.estimateCellBytes(rowCount, partition, x.cells.columns) },
			IsPresent:     partition != nil,
		},
	}
}

// GetFootprint implements component.Component.
func (x *Index) GetFootprint() capacity.Footprint {
	graph := x.graph.GetStats()
	footprint := x.newFootprint(&x.layout, x.cells.partition, x.graph.GetCodes().GetFormat(), graph.SlotCount)
	footprint.EntryLimit = graph.SlotCount
	footprint.Cache.IsDropped = x.cells.partition == nil && graph.LiveCount >= MinCellEmbeddings
	return footprint
}

// EstimateFootprint implements component.Component.
func (x *Index) EstimateFootprint(peer component.Peer) capacity.Footprint {
	var format slotcodes.Format
	if x.graph.GetCodes().IsConverted() {
		format.ShortLimit = slotcodes.AllSlots
	}
	return x.newFootprint(new(x.newLayout(peer.Budget, peer.MaxRows)), nil, format, 0)
}

func (x *Index) getSpareSlotCount() int {
	graph := x.graph.GetStats()
	return x.getMemoryModel().CountSpareEntries(graph.SlotCount, graph.FreeCount, capacity.AllCaches)
}
