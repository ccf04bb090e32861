package index

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex/cells"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// A checkpoint is a manifest, a log of the rows, and the logs of the graph and the cells. Integers are uvarints.
//
//	manifest:   sequence; field list, and each field's first sequence; the rows' log;
//	            the cells' length-prefixed manifest, which may be empty; the graph's manifest
//	field list: count, then for each field: ID, type, length-prefixed name
//	row:        nothing if it is free; key, version byte, length-prefixed record.Fields, slot+1 or 0,
//	            and with a slot its generation byte
//
// The enclosing file gives the manifest a version and a checksum.
const rowRefreshFactor = 1

var errCellsDropped = errors.New("the cells were dropped during the checkpoint, for lack of memory")

// ErrCheckpointAborted reports that ReleaseMemory ran before a checkpoint had read the whole index.
var ErrCheckpointAborted = errors.New("the checkpoint was aborted, because writes need a compaction")

// savedIndex describes the last committed checkpoint, apart from the graph.
type savedIndex struct {
	rows itemlog.Log
	// cells may be nil.
	cells *cells.Logs
	// slice is the scratch memory of checkpoints.
	slice []byte
	// isWriting is true from BeginCheckpoint to the end of WriteLogs, or to abortCheckpoint.
	isWriting atomic.Bool
	// readMutex is held while a checkpoint reads the index, and never during I/O.
	readMutex sync.Mutex
}

// abortCheckpoint makes the checkpoint in progress, if any, fail before it reads the index again.
func (s *savedIndex) abortCheckpoint() {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	s.isWriting.Store(false)
}

func (s *savedIndex) readUnlessAborted(read func()) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if !s.isWriting.Load() {
		return ErrCheckpointAborted
	}
	read()
	return nil
}

// Checkpoint saves what has changed since the previous one, while the index keeps changing. After Load, applying
// every change since BeginCheckpoint gives the exact state. An index has at most one in progress, and must stay open.
// If one is abandoned, the next includes its changes.
type Checkpoint struct {
	// RunBesideWriter, if not nil, replaces takeTurn for the slices of the graph, which need not exclude the writer.
	RunBesideWriter func(copySlice func() error) error

	index    *Index
	sequence uint32
	rows     itemlog.Source
	graph    *hnsw.Checkpoint
	// partition and its checkpoint are nil if the index had no cells.
	partition   *cells.Partition
	cells       *cells.Checkpoint
	workerCount int
}

// BeginCheckpoint starts a checkpoint. It covers the fields that are indexed from now until its logs are
// written. It is a writer method.
func (x *Index) BeginCheckpoint() *Checkpoint {
	x.checkpointSequence++
	x.saved.isWriting.Store(true)
	c := &Checkpoint{index: x, sequence: x.checkpointSequence, graph: x.graph.BeginCheckpoint(), workerCount: x.config.Workers}
	rowLimit := x.table.GetRowLimit()
	changedCount := x.links.changedRows.Seal(rowLimit)
	c.rows = itemlog.Source{
		ItemCount: rowLimit, Changes: &x.links.changedRows, ChangedCount: changedCount, AppendItem: c.appendRow,
		GarbageCount: x.links.changedRows.CountSealed(x.saved.rows.GetItemCount()), RefreshFactor: rowRefreshFactor,
	}
	if x.cells.partition != nil {
		c.partition, c.cells = x.cells.partition, x.cells.partition.BeginCheckpoint(x.getEmbeddingID)
	}
	return c
}

// WriteLogs writes and syncs the logs, and returns the manifest for Load. It reads the index in short slices,
// each within a call of takeTurn, which must run its argument as a writer method.
func (c *Checkpoint) WriteLogs(directory itemlog.Directory, takeTurn func(func() error) error) (manifest []byte, err error) {
	x, writer := c.index, &itemlog.Writer{Directory: directory, Sequence: c.sequence, TakeTurn: takeTurn}
	defer x.saved.isWriting.Store(false)
	writer.Slice, writer.WorkerCount, writer.Guard = x.getCheckpointSlice(), c.workerCount, x.saved.readUnlessAborted
	cellManifest, err := c.writeCells(*writer)
	if err != nil {
		return nil, err
	}
	if err := writer.Write(&x.saved.rows, c.rows); err != nil {
		return nil, err
	}
	if c.RunBesideWriter != nil {
		writer.TakeTurn, writer.WorkerCount = c.RunBesideWriter, 1
		writer.Slice = writer.Slice[:min(len(writer.Slice), itemlog.MinSliceBytes)]
	}
	graphManifest, err := c.graph.WriteLogs(writer)
	if err != nil {
		return nil, err
	}
	err = takeTurn(func() error {
		return x.saved.readUnlessAborted(func() { manifest = c.appendFields(wire.AppendUvarints(nil, uint64(c.sequence))) })
	})
	manifest = x.saved.rows.AppendPending(manifest)
	return append(wire.AppendBytes(manifest, cellManifest), graphManifest...), err
}

// getCheckpointSlice returns nil if the budget is small. A slice that holds several turns' changes is
// written to its file while the writer continues.
func (x *Index) getCheckpointSlice() []byte {
	const budgetDivisor, maxSliceBytes = 256, 16 << 20
	size := min(x.config.Budget.Limit()/budgetDivisor, maxSliceBytes)
	if x.saved.slice == nil && size >= 2*itemlog.MinSliceBytes {
		x.saved.slice = make([]byte, size)
	}
	return x.saved.slice
}

func (c *Checkpoint) writeCells(writer itemlog.Writer) (manifest []byte, err error) {
	if c.cells == nil {
		return nil, nil
	}
	takeTurn := writer.TakeTurn
	writer.TakeTurn = func(work func() error) error {
		return takeTurn(func() error {
			if c.index.cells.partition != c.partition {
				return errCellsDropped
			}
			return work()
		})
	}
	return c.cells.WriteLogs(&writer)
}

// Commit reports that the manifest is durable. It is a writer method.
func (c *Checkpoint) Commit() {
	saved := &c.index.saved
	saved.rows.Commit()
	c.rows.Changes.RemoveSealed()
	c.graph.Commit()
	saved.cells = nil
	if c.cells != nil {
		saved.cells = c.cells.Commit()
	}
}

// ListLogs returns the logs of the index's checkpoints. Their use must not overlap a method of a Checkpoint.
func (x *Index) ListLogs() []*itemlog.Log {
	logs := append(x.graph.ListLogs(), &x.saved.rows)
	if x.saved.cells != nil {
		logs = append(logs, &x.saved.cells.Centroids, &x.saved.cells.Rows)
	}
	return logs
}

// getEmbeddingID combines the slot of row and its generation. It is 0 without a slot.
func (x *Index) getEmbeddingID(row uint32) uint64 {
	if !x.table.IsLive(row) {
		return 0
	}
	slot := x.links.getSlot(row)
	return uint64(slot+1)<<8 | uint64(x.graph.GetGeneration(slot))
}

func (c *Checkpoint) appendRow(buffer []byte, row uint32) []byte {
	x := c.index
	if !x.table.IsLive(row) {
		return buffer
	}
	key, slot := x.table.GetKey(row), x.links.getSlot(row)
	buffer = append(append(buffer, key[:]...), x.table.GetVersionByte(row))
	fieldsStart := len(buffer)
	buffer = x.table.AppendFields(buffer, row)
	var length [binary.MaxVarintLen32]byte
	buffer = slices.Insert(buffer, fieldsStart, binary.AppendUvarint(length[:0], uint64(len(buffer)-fieldsStart))...)
	buffer = binary.AppendUvarint(buffer, uint64(slot+1))
	if slot == noSlot {
		return buffer
	}
	return append(buffer, x.graph.GetGeneration(slot))
}

func (c *Checkpoint) appendFields(buffer []byte) []byte {
	sequences := c.index.fieldSequences
	fields := slices.DeleteFunc(c.index.table.GetFields(), func(field record.Field) bool {
		return sequences[field.ID] > c.sequence
	})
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
