package vectorindex

import (
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// checkpoint implements component.Checkpoint. Its section is the cells' length-prefixed manifest, which may be empty,
// and then the graph's manifest. The links are saved as the states of the rows.
type checkpoint struct {
	index *Index
	graph *hnsw.Checkpoint
	// cells is nil if the index had none.
	cells *cells.Checkpoint
}

// BeginCheckpoint implements component.Component.
func (x *Index) BeginCheckpoint() component.Checkpoint {
	c := &checkpoint{index: x, graph: x.graph.BeginCheckpoint()}
	x.conversion.readingCheckpoint.Store(c)
	if x.cells.partition != nil {
		c.cells = x.cells.partition.BeginCheckpoint(x.GetRowState)
	}
	return c
}

func (c *checkpoint) Write(writer component.CheckpointWriter) (section []byte, err error) {
	defer c.endReading()
	cellManifest, err := c.writeCells(writer.Writer)
	if err != nil {
		return nil, err
	}
	if writer.RunBesideWriter != nil {
		writer.TakeTurn, writer.WorkerCount = writer.RunBesideWriter, 1
		writer.Slice = writer.Slice[:min(len(writer.Slice), itemlog.MinSliceBytes)]
	}
	graphManifest, err := c.graph.WriteLogs(&writer.Writer)
	return append(wire.AppendBytes(nil, cellManifest), graphManifest...), err
}

func (c *checkpoint) writeCells(writer itemlog.Writer) (manifest []byte, err error) {
	if c.cells == nil {
		return nil, nil
	}
	return c.cells.WriteLogs(writer)
}

func (c *checkpoint) Commit() {
	c.graph.Commit()
	c.index.savedCells = nil
	if c.cells != nil {
		c.index.savedCells = c.cells.Commit()
	}
}

// Abort leaves the sealed changes in their sets.
func (c *checkpoint) Abort() { c.endReading() }

// endReading runs on any goroutine. It has no effect on a later checkpoint.
func (c *checkpoint) endReading() { c.index.conversion.readingCheckpoint.CompareAndSwap(c, nil) }

// ListLogs implements component.Component.
func (x *Index) ListLogs() []*itemlog.Log {
	logs := x.graph.ListLogs()
	if x.savedCells != nil {
		logs = append(logs, &x.savedCells.Centroids, &x.savedCells.Rows)
	}
	return logs
}

// GetRowState combines the slot of row and its generation. It is 0 without a slot.
func (x *Index) GetRowState(row uint32) uint64 {
	if !x.table.IsLive(row) {
		return 0
	}
	slot := x.links.getSlot(row)
	return uint64(slot+1)<<8 | uint64(x.graph.GetGeneration(slot))
}
