package index

import (
	"encoding/binary"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/hnsw"
)

// A checkpoint is a sequence of blocks and then the graph's checkpoint. A block
// is a little-endian uint32 length and that many bytes. Integers in blocks are uvarints.
//
//	header block:  version, field list
//	row blocks:    whole rows; an empty block ends them
//	trailer block: field list of the fields that stayed indexed throughout
//	field list:    count, then for each field: ID, type, length-prefixed name
//	row:           key, version byte, length-prefixed record.Fields, slot+1 or 0,
//	               and with a slot its generation byte
//
// It has no checksum: the enclosing file provides one.
const (
	checkpointVersion = 1
	// A block ends with the row that reaches targetBlockBytes.
	targetBlockBytes = 64 << 10
	maxBlockBytes    = 2 * targetBlockBytes
)

// CheckpointWriter serializes an index in slices, between which the index may
// change. After Load, applying every change since NewCheckpointWriter gives the
// exact state.
type CheckpointWriter struct {
	index *Index
	// fields and fieldEpoch are those of the index when the writer was created.
	fields     []record.Field
	fieldEpoch int

	wroteHeader bool
	nextRow     uint32
	rowFields   record.Fields
	// graph is nil until the rows are written.
	graph *hnsw.CheckpointWriter
}

// NewCheckpointWriter starts a checkpoint. It covers the fields that are indexed
// from now until its rows are written.
func (x *Index) NewCheckpointWriter() *CheckpointWriter {
	return &CheckpointWriter{index: x, fields: x.table.GetFields(), fieldEpoch: x.fieldEpoch}
}

// AppendSlice appends the next part of the checkpoint to buffer and reports
// whether it was the last. The part exceeds maxBytes by at most one row or slot
// and a field list or the graph's centers. It is a writer method of the index, which must be open.
func (w *CheckpointWriter) AppendSlice(buffer []byte, maxBytes int) (_ []byte, done bool) {
	if w.graph != nil {
		return w.graph.AppendSlice(buffer, maxBytes)
	}
	x, end := w.index, len(buffer)+min(max(1, maxBytes), 1<<30)
	if !w.wroteHeader {
		buffer = wire.AppendBlock(buffer, func(block []byte) []byte {
			return appendFieldList(binary.AppendUvarint(block, checkpointVersion), w.fields)
		})
		w.wroteHeader = true
	}
	for w.skipFreeRows() && len(buffer) < end {
		buffer = wire.AppendBlock(buffer, func(block []byte) []byte {
			for blockEnd := min(end, len(block)+targetBlockBytes); ; {
				block = w.appendRow(block, w.nextRow)
				if w.nextRow++; !w.skipFreeRows() || len(block) >= blockEnd {
					return block
				}
			}
		})
	}
	if !w.skipFreeRows() {
		retained := slices.DeleteFunc(w.fields, func(field record.Field) bool {
			epoch, isIndexed := x.fieldEpochs[field.ID]
			return !isIndexed || epoch > w.fieldEpoch
		})
		buffer = wire.AppendEmptyBlock(buffer)
		buffer = wire.AppendBlock(buffer, func(block []byte) []byte { return appendFieldList(block, retained) })
		w.graph = x.graph.NewCheckpointWriter()
	}
	return buffer, false
}

// skipFreeRows advances to the next live row and reports whether there is one.
func (w *CheckpointWriter) skipFreeRows() bool {
	table := w.index.table
	for int(w.nextRow) < table.GetRowLimit() && !table.IsLive(w.nextRow) {
		w.nextRow++
	}
	return int(w.nextRow) < table.GetRowLimit()
}

func (w *CheckpointWriter) appendRow(buffer []byte, row uint32) []byte {
	x := w.index
	key, slot := x.table.GetKey(row), x.links.getSlot(row)
	w.rowFields = x.table.AppendFields(w.rowFields[:0], row)
	buffer = append(append(buffer, key[:]...), x.table.GetVersionByte(row))
	buffer = binary.AppendUvarint(wire.AppendBytes(buffer, w.rowFields), uint64(slot+1))
	if slot != noSlot {
		buffer = append(buffer, x.graph.GetGeneration(slot))
	}
	return buffer
}

func appendFieldList(buffer []byte, fields []record.Field) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(fields)))
	for _, field := range fields {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(field.ID)), uint64(field.Type))
		buffer = wire.AppendBytes(buffer, field.Name)
	}
	return buffer
}
