package index

import (
	"encoding/binary"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/hnsw"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// A checkpoint is a manifest and four logs: the rows, the cells' centroids, and the graph's two. Integers are uvarints.
//
//	manifest:   sequence; field list, and each field's first sequence; the rows' log; the centroids' log;
//	            length-prefixed space of the cells, which may be empty; the graph's manifest
//	field list: count, then for each field: ID, type, length-prefixed name
//	row:        nothing if it is free; key, version byte, length-prefixed record.Fields, slot+1 or 0,
//	            and with a slot its generation byte and the little-endian uint32 label of its cell
//
// The enclosing file gives the manifest a version and a checksum.
const rowRefreshFactor = 1

// savedIndex describes the last committed checkpoint.
type savedIndex struct {
	rows, centroids itemlog.Log
	// cellLabels identifies the saved centroid of each cell.
	cellLabels []uint32
}

// Checkpoint saves what has changed since the previous one, while the index keeps changing. After Load, applying
// every change since BeginCheckpoint gives the exact state. An index has at most one in progress, and must stay open.
// If one is abandoned, the next includes its changes.
type Checkpoint struct {
	index    *Index
	sequence uint32
	rows     itemlog.Source
	graph    *hnsw.Checkpoint
	// cellLabels replaces that of savedIndex.
	cellLabels []uint32
	rowFields  record.Fields
}

// BeginCheckpoint starts a checkpoint. It covers the fields that are indexed from now until its logs are
// written. It is a writer method.
func (x *Index) BeginCheckpoint() *Checkpoint {
	x.checkpointSequence++
	c := &Checkpoint{index: x, sequence: x.checkpointSequence, graph: x.graph.BeginCheckpoint()}
	rowLimit := x.table.GetRowLimit()
	changedCount := x.links.changedRows.Seal(rowLimit)
	c.rows = itemlog.Source{
		ItemCount: rowLimit, Changes: &x.links.changedRows, ChangedCount: changedCount, AppendItem: c.appendRow,
		GarbageCount: changedCount - (rowLimit - x.saved.rows.GetItemCount()), RefreshFactor: rowRefreshFactor,
	}
	return c
}

// WriteLogs writes and syncs the logs, and returns the manifest for Load. It reads the index in short slices,
// each within a call of takeTurn, which must run its argument as a writer method.
func (c *Checkpoint) WriteLogs(directory itemlog.Directory, takeTurn func(func() error) error) (manifest []byte, err error) {
	x, writer := c.index, &itemlog.Writer{Directory: directory, Sequence: c.sequence, TakeTurn: takeTurn}
	space, err := c.writeCentroids(writer)
	if err != nil {
		return nil, err
	}
	if err := writer.Write(&x.saved.rows, c.rows); err != nil {
		return nil, err
	}
	graphManifest, err := c.graph.WriteLogs(writer)
	if err != nil {
		return nil, err
	}
	err = takeTurn(func() error {
		manifest = c.appendFields(wire.AppendUvarints(nil, uint64(c.sequence)))
		return nil
	})
	manifest = x.saved.centroids.AppendPending(x.saved.rows.AppendPending(manifest))
	return append(wire.AppendBytes(manifest, space), graphManifest...), err
}

// Commit reports that the manifest is durable.
func (c *Checkpoint) Commit() {
	saved := &c.index.saved
	saved.rows.Commit()
	saved.centroids.Commit()
	saved.cellLabels = c.cellLabels
	c.rows.Changes.RemoveSealed()
	c.graph.Commit()
}

// ListLogs returns the logs of the index's checkpoints. Their use must not overlap a method of a Checkpoint.
func (x *Index) ListLogs() []*itemlog.Log {
	return append(x.graph.ListLogs(), &x.saved.rows, &x.saved.centroids)
}

func (c *Checkpoint) appendRow(buffer []byte, row uint32) []byte {
	x := c.index
	if !x.table.IsLive(row) {
		return buffer
	}
	key, slot := x.table.GetKey(row), x.links.getSlot(row)
	c.rowFields = x.table.AppendFields(c.rowFields[:0], row)
	buffer = append(append(buffer, key[:]...), x.table.GetVersionByte(row))
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, c.rowFields), uint64(slot+1))
	if slot == noSlot {
		return buffer
	}
	var label uint32
	if partition := x.cells.partition; partition != nil {
		label = partition.GetCellLabel(partition.GetCell(row))
	}
	return binary.LittleEndian.AppendUint32(append(buffer, x.graph.GetGeneration(slot)), label)
}

func (c *Checkpoint) appendFields(buffer []byte) []byte {
	sequences := c.index.fieldSequences
	fields := slices.DeleteFunc(c.index.table.GetFields(), func(field record.Field) bool { return sequences[field.ID] > c.sequence })
	buffer = appendFieldList(buffer, fields)
	for _, field := range fields {
		buffer = wire.AppendUvarints(buffer, uint64(sequences[field.ID]))
	}
	return buffer
}

func appendFieldList(buffer []byte, fields []record.Field) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(fields)))
	for _, field := range fields {
		buffer = wire.AppendBytes(wire.AppendUvarints(buffer, uint64(field.ID), uint64(field.Type)), field.Name)
	}
	return buffer
}
