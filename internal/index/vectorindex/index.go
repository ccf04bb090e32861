// Package vectorindex is the component that indexes one embedding of the records. It has a graph of the distinct
// embeddings, the links between rows and the graph's slots, and cells that answer filtered searches.
package vectorindex

import (
	"errors"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// Kind holds the parameters of an embedding. It implements component.Kind.
type Kind struct {
	Dimensions  int
	Metric      vector.Metric
	ElementType vector.ElementType
}

// Index implements component.Component, component.TagHolder and component.RowStateHolder.
type Index struct {
	layout
	rows           *rowtable.Table
	graph          *hnsw.Graph
	getMemoryModel func() *capacity.Model

	// The lock of rows guards the next three fields. table is rows.Columns.
	table *fieldindex.Table
	links slotLinks
	cells cellIndex

	// savedCells describes the cells in the last committed checkpoint, and may be nil.
	savedCells *cells.Logs
	// cellManifest is set from ReadCheckpoint until FinishLoad.
	cellManifest []byte

	recall     recallMonitor
	conversion conversion

	update update
	meters *admission.WorkMeters
	// graphSampleCount is the number of inserts and searches that were metered as graph work.
	graphSampleCount int
	distanceSampler  distanceSampler
}

var _ interface {
	component.TagHolder
	component.RowStateHolder
} = (*Index)(nil)

// Open returns an empty *Index.
func (k Kind) Open(environment component.Environment) (component.Component, error) {
	x := &Index{
		layout: k.newLayout(environment.Budget, environment.MaxRows),
		rows:   environment.Rows, table: environment.Rows.Columns,
		getMemoryModel: environment.GetMemoryModel, meters: environment.Meters,
	}
	x.update.Index, x.conversion.isPostponed = x, environment.PostponesConversion
	var err error
	if x.graph, err = hnsw.New(x.getGraphConfig()); err != nil {
		return nil, err
	}
	if err := errors.Join(x.links.initialize(&x.layout), x.cells.moves.Initialize(x.budget)); err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

// Close implements component.Component.
func (x *Index) Close() {
	x.graph.Close()
	x.links.close()
	x.cells.partition.Close()
	x.cells.moves.Close()
}

// SetWorkerPool implements component.Component.
func (x *Index) SetWorkerPool(pool *concurrent.WorkerPool) {
	x.graph.SetWorkerPool(pool)
	if x.cells.partition != nil {
		x.cells.partition.SetWorkerPool(pool)
	}
}

// HasValue reports whether row has an embedding. The caller is the writer or holds the lock.
func (x *Index) HasValue(row uint32) bool { return x.links.getSlot(row) != noSlot }

// CountVectors returns the number of distinct embeddings. The caller is the writer or holds the lock.
func (x *Index) CountVectors() int { return x.graph.GetStats().LiveCount }

// GetStats implements component.Component.
func (x *Index) GetStats(model *capacity.Model) component.Stats {
	graph := x.graph.GetStats()
	return component.Stats{
		TombstoneCount: graph.TombstoneCount, SweepInProgress: graph.SweepInProgress,
		SpareSlotCount: model.CountSpareEntries(graph.SlotCount, graph.FreeCount, capacity.AllCaches),
		LacksCache:     !x.cells.isComplete && graph.LiveCount >= MinCellEmbeddings,
	}
}

// Sweep runs one slice of the graph's repair sweep, and starts a sweep if there are tombstones.
func (x *Index) Sweep(maxDuration time.Duration, shouldStop func() bool) (isDone bool) {
	return x.graph.ReclaimUntil(maxDuration, shouldStop)
}

// RunTask implements component.Component. The cache is the cells, and the entries are the graph's slots.
func (x *Index) RunTask(task component.Task, isUrgent bool) (hasWorked bool, err error) {
	switch task {
	case component.FillCache:
		if hasWorked, err = x.fillCells(); hasWorked || err != nil {
			return hasWorked, err
		}
		return x.convertCodes(conversionSlotsPerStep)
	case component.ReleaseDropped:
		return x.releaseKeptCodes(), nil
	case component.RefreshCache:
		return x.refreshTags()
	case component.DropCache:
		hasCells := x.cells.partition != nil
		return hasCells, x.dropCells()
	case component.CompactRowIndexes:
		return x.compactCells()
	case component.CompactEntries:
		if x.isConverting() {
			// A slot cannot be copied to one of the other format.
			return x.convertCodes(conversionSlotsPerStep)
		} else if isUrgent {
			return x.compactSlots()
		}
		return x.compactSlotsIfSpare()
	default:
		return false, nil
	}
}
