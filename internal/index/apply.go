package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

const (
	// maxRetainedChanges bounds the scratch memory that outlives a call of Apply.
	maxRetainedChanges = 16384
	// minLookupsPerWorker makes a worker's share outweigh the cost of waking it.
	minLookupsPerWorker = 768
	lookupsPerItem      = 256
)

// Change is the new state of one record.
type Change struct {
	Key     record.Key
	Version uint64
	Deleted bool
	// Fields holds all of the record's fields.
	Fields record.Fields
	// With EmbeddingChanged, Embedding is the new embedding, or empty for none.
	// Otherwise the row keeps its own.
	EmbeddingChanged bool
	Embedding        record.Embedding
	// Hint, if not empty, is from VisitHints of an index with the same key ranges.
	Hint hnsw.Hint
}

// netChange is the combined effect of a batch on one key.
type netChange struct {
	// last and lastEmbedding index the batch. lastEmbedding is the last change
	// that sets or clears the embedding, or -1.
	last, lastEmbedding int32
	row                 uint32
	// slot is the row's slot after the change.
	slot uint32
}

// batch is the scratch memory of Apply.
type batch struct {
	changes    []Change
	netIndexes map[record.Key]int32
	keys       []record.Key
	rows       []uint32
	// The net changes, by whether they delete, only write the row, or need the graph.
	all, deletes, writes, inserts []netChange

	plannedWrites []fieldindex.PlannedWrite
	embeddings    [][]float32
	hints         []hnsw.Hint
	newSlots      []uint32
	// vacatedSlots may have lost their last row, or never received one.
	vacatedSlots []uint32
	// changedFieldCount counts the fields of existing rows that the running writeRows has changed.
	changedFieldCount int
}

// Apply applies changes in order without comparing versions, so a replay is
// harmless. It retains no part of changes. After memory.ErrExhausted the index
// is consistent, the deletes have taken effect, each other key has either its
// old or its new state, and the same changes may be applied again.
func (x *Index) Apply(changes []Change) error { return x.apply(changes, false) }

// ApplyAndReclaim is like Apply. While the graph's workers would only wait for the
// rows of a large batch to be written, they run the sweep, as in Reclaim.
func (x *Index) ApplyAndReclaim(changes []Change) error { return x.apply(changes, true) }

func (x *Index) apply(changes []Change, mayReclaim bool) error {
	if x.rows.IsClosed() {
		return ErrClosed
	}
	b := &x.batch
	defer b.reset()
	if err := b.coalesce(changes, x.config.Schema.Dimensions); err != nil {
		return err
	}
	x.classifyChanges()
	err := x.makeRoomForRows(x.table.GetRowCount() + b.countAddedRows())
	for rest := b.inserts; err == nil && len(rest) > 0; {
		rest, err = x.insertEmbeddings(rest, mayReclaim)
	}
	err = errors.Join(err, x.writeOtherRows(), x.updateCells())
	x.deleteVacatedSlots()
	return err
}

func (b *batch) reset() {
	if len(b.all) > maxRetainedChanges {
		*b = batch{}
	}
	clear(b.netIndexes)
	clear(b.plannedWrites[:cap(b.plannedWrites)])
	b.changes, b.keys, b.all = nil, b.keys[:0], b.all[:0]
	b.deletes, b.writes, b.inserts = b.deletes[:0], b.writes[:0], b.inserts[:0]
}

// coalesce validates changes and reduces them to one netChange per key.
func (b *batch) coalesce(changes []Change, dimensions int) error {
	if b.netIndexes == nil {
		b.netIndexes = make(map[record.Key]int32)
	}
	b.changes = changes
	for i := range changes {
		change := &changes[i]
		if size := len(change.getEmbedding()); size != 0 && size != 4*dimensions {
			return fmt.Errorf("embedding of change %d has %d bytes, expected %d", i, size, 4*dimensions)
		}
		netIndex, exists := b.netIndexes[change.Key]
		if !exists {
			netIndex = int32(len(b.all))
			b.netIndexes[change.Key] = netIndex
			b.keys, b.all = append(b.keys, change.Key), append(b.all, netChange{lastEmbedding: -1})
		}
		b.all[netIndex].last = int32(i)
		if change.Deleted || change.EmbeddingChanged {
			b.all[netIndex].lastEmbedding = int32(i)
		}
	}
	return nil
}

// getEmbedding returns the embedding that the change sets, if any.
func (c *Change) getEmbedding() record.Embedding {
	if c.Deleted || !c.EmbeddingChanged {
		return nil
	}
	return c.Embedding
}

// findRows sets the row of each of the batch's keys.
func (x *Index) findRows() {
	b := &x.batch
	b.rows = slices.Grow(b.rows[:0], len(b.keys))[:len(b.keys)]
	loop := concurrent.Loop{Length: len(b.keys), ItemLength: lookupsPerItem, MaxWorkers: len(b.keys) / minLookupsPerWorker}
	x.GetWorkerPool().Run(loop, func(_, start, end int) { x.table.FindRows(b.keys[start:end], b.rows[start:end]) })
}

// classifyChanges finds each key's row and assigns its change to a list.
func (x *Index) classifyChanges() {
	b := &x.batch
	x.findRows()
	// The graph finds an unchanged embedding's slot too, but only if it has spare slots.
	needsComparison := len(b.all) > x.getSpareSlotCount()
	for i, net := range b.all {
		net.row, net.slot = b.rows[i], noSlot
		switch {
		case b.changes[net.last].Deleted:
			if net.row != noRow {
				b.deletes = append(b.deletes, net)
			}
		case net.lastEmbedding >= 0 && len(b.changes[net.lastEmbedding].getEmbedding()) > 0 && (!needsComparison || !x.keepsSlot(&net)):
			b.inserts = append(b.inserts, net)
		default:
			b.writes = append(b.writes, net)
		}
	}
}

// countAddedRows returns the creates minus the deletes of a classified batch.
func (b *batch) countAddedRows() int {
	count := -len(b.deletes)
	for i, net := range b.all {
		if b.rows[i] == noRow && !b.changes[net.last].Deleted {
			count++
		}
	}
	return count
}

// keepsSlot reports whether the row's slot has the code of its new embedding,
// and if so removes the embedding from the change.
func (x *Index) keepsSlot(net *netChange) bool {
	if net.row == noRow || x.links.getSlot(net.row) == noSlot {
		return false
	}
	if !x.graph.HasEmbedding(x.links.getSlot(net.row), x.batch.changes[net.lastEmbedding].Embedding.GetValues()) {
		return false
	}
	net.lastEmbedding = -1
	return true
}

// deleteVacatedSlots turns the slots without a row into tombstones.
func (x *Index) deleteVacatedSlots() {
	b := &x.batch
	x.graph.Delete(slices.DeleteFunc(b.vacatedSlots, func(slot uint32) bool { return x.links.getFirstRow(slot) != noRow })...)
	b.vacatedSlots = b.vacatedSlots[:0]
}
