package vectorindex

import (
	"fmt"
	"io"
	"runtime"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// ReadCheckpoint loads the graph.
func (x *Index) ReadCheckpoint(directory itemlog.Directory, section []byte) error {
	decoder := wire.NewDecoder(section)
	x.cellManifest = decoder.ReadBytes()
	if err := decoder.Err(); err != nil {
		return fmt.Errorf("manifest: %w", err)
	}
	return x.replaceGraph(func(config hnsw.Config) (*hnsw.Graph, error) {
		return hnsw.Load(config, directory, decoder.Remaining())
	})
}

// ReadLegacyCheckpoint is ReadCheckpoint for the graph in a checkpoint of release 0.3.0.
func (x *Index) ReadLegacyCheckpoint(reader io.Reader) error {
	return x.replaceGraph(func(config hnsw.Config) (*hnsw.Graph, error) { return hnsw.LoadLegacy(config, reader) })
}

func (x *Index) replaceGraph(load func(hnsw.Config) (*hnsw.Graph, error)) error {
	config, pool := x.getGraphConfig(), x.rows.GetWorkerPool()
	config.Workers = pool.GetWorkerCount()
	graph, err := load(config)
	if err != nil {
		return err
	}
	x.graph.Close()
	x.graph = graph
	x.graph.SetWorkerPool(pool)
	return nil
}

// SetRowStates implements component.RowStateHolder. Until linkLoadedRows, a row's link to the previous
// sibling holds the generation that its slot must have.
func (x *Index) SetRowStates(rows []uint32, states []uint64) error {
	for i, state := range states {
		link := state >> 8
		if link > uint64(x.maxSlots) {
			return fmt.Errorf("row %d has slot %d, expected less than %d", rows[i], link-1, x.maxSlots)
		}
		x.links.slots.Set(rows[i], uint32(link))
		x.links.previousRows.Set(rows[i], uint32(uint8(state)))
	}
	return nil
}

// FinishLoad connects the rows with the graph, and loads the cells.
func (x *Index) FinishLoad(directory itemlog.Directory) error {
	var err error
	manifest := x.cellManifest
	x.cellManifest = nil
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			err = x.linkLoadedRows()
		} else {
			cells.PrefetchLogs(directory, manifest, x.rows.GetWorkerPool().GetWorkerCount())
		}
	})
	if err != nil {
		return err
	}
	return x.dropCellsIfExhausted(x.restoreCells(directory, manifest))
}

// restoreCells leaves the rows that it cannot restore to fillCells.
func (x *Index) restoreCells(directory itemlog.Directory, manifest []byte) error {
	partition, err := cells.Open(x.getCellConfig(cellHost{x}), manifest)
	if partition == nil {
		return err
	}
	x.savedCells = partition.GetLogs()
	sample := x.sampleRows()
	if !x.hasRoomForCells(x.table.GetRowCount(), 0) || len(sample) > 0 && partition.IsOriginDistant(sample) {
		partition.Close()
		return nil
	}
	if err := x.installCells(partition); err != nil {
		return err
	}
	if err := partition.Restore(directory, x.GetRowState); err != nil {
		return err
	}
	embeddingCount := 0
	for row := range uint32(x.table.GetRowLimit()) {
		if x.links.getSlot(row) != noSlot {
			embeddingCount++
		}
	}
	x.cells.isComplete = partition.GetRowCount() == embeddingCount
	return nil
}

// prefetchLoadedSlots overlaps the cache misses of linkLoadedRows for fieldindex.MaxPrefetchCount rows.
func (x *Index) prefetchLoadedSlots(firstRow uint32) {
	var loaded uint32
	for row := firstRow; row < min(firstRow+fieldindex.MaxPrefetchCount, uint32(x.table.GetRowLimit())); row++ {
		slot := x.links.getSlot(row)
		loaded += x.links.getFirstRow(slot) + uint32(x.graph.GetGeneration(slot))
	}
	runtime.KeepAlive(loaded)
}

// linkLoadedRows attaches each row to its slot if the slot still holds the row's
// embedding, and deletes the slots that get no row.
func (x *Index) linkLoadedRows() error {
	links := &x.links
	if err := links.growSlots(x.graph.GetStats().SlotCount); err != nil {
		return err
	}
	for row := range uint32(x.table.GetRowLimit()) {
		if row%fieldindex.MaxPrefetchCount == 0 {
			x.prefetchLoadedSlots(row)
		}
		slot, generation := links.getSlot(row), uint8(links.previousRows.Get(row))
		if slot != noSlot && (!x.table.IsLive(row) || !x.graph.IsLive(slot) || x.graph.GetGeneration(slot) != generation) {
			slot = noSlot
			x.rows.ChangedRows.Add(row)
			links.slots.setTarget(row, noSlot)
		}
		links.linkLoadedRow(row, slot)
	}
	x.graph.FinishLoad(func(slot uint32) bool { return links.getFirstRow(slot) != noRow })
	return nil
}
