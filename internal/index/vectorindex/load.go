package vectorindex

import (
	"fmt"
	"io"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/bulkload"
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
		x.links.slots.InitializeElement(rows[i], uint32(link))
		x.links.previousRows.InitializeElement(rows[i], uint32(uint8(state)))
	}
	return nil
}

// FinishLoad connects the rows with the graph, and loads the cells.
func (x *Index) FinishLoad(directory itemlog.Directory) error {
	var (
		embeddingCount int
		err            error
	)
	manifest := x.cellManifest
	x.cellManifest = nil
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			embeddingCount, err = x.linkLoadedRows()
		} else {
			cells.PrefetchLogs(directory, manifest, x.rows.GetWorkerPool().GetWorkerCount())
		}
	})
	if err != nil {
		return err
	}
	return x.dropCellsIfExhausted(x.restoreCells(directory, manifest, embeddingCount))
}

// restoreCells leaves the rows that it cannot restore to fillCells.
func (x *Index) restoreCells(directory itemlog.Directory, manifest []byte, embeddingCount int) error {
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
	x.cells.isComplete = partition.GetRowCount() == embeddingCount
	return nil
}

// linkLoadedRows attaches each row to its slot if the slot still holds the row's embedding, and deletes the
// slots that get no row. It returns the number of attached rows.
func (x *Index) linkLoadedRows() (linkedCount int, err error) {
	links, workerCount := &x.links, x.rows.GetWorkerPool().GetWorkerCount()
	chains := bulkload.Chains{
		Heads: &links.firstRows.PackedArray, ListCount: x.graph.GetStats().SlotCount,
		Links: &links.nextRows.PackedArray, ItemCount: x.table.GetRowLimit(),
	}
	if err := links.growSlots(chains.ListCount); err != nil {
		return 0, err
	}
	if err := chains.LinkItems(workerCount, x.validateLoadedSlots); err != nil {
		return 0, err
	}
	var totalCount atomic.Int64
	bulkload.RunParts(chains.ItemCount, workerCount, func(start, end int) {
		var count int64
		for row := uint32(start); row < uint32(end); row++ {
			if links.getSlot(row) != noSlot {
				count++
			}
			if next := links.getNextRow(row); next != noRow {
				links.previousRows.InitializeElement(next, row+1)
			}
		}
		totalCount.Add(count)
	})
	x.graph.FinishLoad(func(slot uint32) bool { return links.getFirstRow(slot) != noRow })
	return int(totalCount.Load()), nil
}

// validateLoadedSlots stores the slots of the rows from firstRow on in slots, and clears their generations.
func (x *Index) validateLoadedSlots(firstRow int, slots []uint32) {
	var buffer [bulkload.GroupLength]uint32
	links, values := &x.links, buffer[:len(slots)]
	for i := range slots {
		row := uint32(firstRow + i)
		slot, generation := links.getSlot(row), uint8(links.previousRows.Get(row))
		if slot != noSlot && (!x.table.IsLive(row) || !x.graph.IsLive(slot) || x.graph.GetGeneration(slot) != generation) {
			slot = noSlot
			x.rows.ChangedRows.Add(row)
		}
		slots[i], values[i] = slot, slot+1
	}
	links.slots.Fill(firstRow, values)
	clear(values)
	links.previousRows.Fill(firstRow, values)
}
