package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/fieldindex"
	"github.com/lagbound/lagbound/internal/hnsw"
	"github.com/lagbound/lagbound/internal/memory"
	"github.com/lagbound/lagbound/internal/record"
)

const (
	// changesPerSlice keeps the lock for under 0.1 ms at a time.
	changesPerSlice = fieldindex.MaxPrefetchCount
	// minOverlappedChanges row writes are worth a goroutine beside a graph insertion.
	minOverlappedChanges = 128
	// The rows of maxInsertCount embeddings are written while the next are linked.
	maxInsertCount = 512
	// maxDecodedBytes bounds the embeddings of one graph insertion.
	maxDecodedBytes = 1 << 20
	// maxRetainedChanges bounds the scratch memory that outlives a call of Apply.
	maxRetainedChanges = 8192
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
	// Hint, if not empty, is from AppendHint of an index with the same key ranges.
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

	values     []float32
	embeddings [][]float32
	hints      []hnsw.Hint
	newSlots   []uint32
	// vacatedSlots may have lost their last row, or never received one.
	vacatedSlots []uint32
}

// Apply applies changes in order without comparing versions, so a replay is
// harmless. It retains no part of changes. After memory.ErrExhausted the index
// is consistent, the deletes have taken effect, each other key has either its
// old or its new state, and the same changes may be applied again.
func (x *Index) Apply(changes []Change) error {
	if x.isClosed.Load() {
		return ErrClosed
	}
	b := &x.batch
	defer b.reset()
	if err := b.coalesce(changes, x.config.Schema.Dimensions); err != nil {
		return err
	}
	x.classifyChanges()
	var err error
	if len(b.inserts) == 0 || len(b.deletes)+len(b.writes) < minOverlappedChanges || x.config.Workers < 2 {
		err = x.writeOtherRows()
	}
	for rest := b.inserts; err == nil && len(rest) > 0; {
		rest, err = x.insertEmbeddings(rest)
	}
	err = errors.Join(err, x.writeOtherRows())
	x.deleteVacatedSlots()
	return err
}

// writeOtherRows applies the queued changes, which need no further slot.
func (x *Index) writeOtherRows() error {
	b := &x.batch
	deletes, writes := b.deletes, b.writes
	b.deletes, b.writes = deletes[:0], writes[:0]
	if err := x.writeRows(deletes); err != nil {
		return err
	}
	return x.writeRows(writes)
}

// linkEmbeddings inserts the batch's embeddings in the graph. Rows have a single
// writer, so it applies the other changes meanwhile, which touch no part of the graph.
func (x *Index) linkEmbeddings() (err error) {
	b := &x.batch
	if len(b.deletes)+len(b.writes) == 0 {
		return x.graph.InsertBatch(b.embeddings, b.hints, b.newSlots)
	}
	var insertErr error
	panics := make(chan any)
	go func() {
		defer func() { panics <- recover() }()
		insertErr = x.graph.InsertBatch(b.embeddings, b.hints, b.newSlots)
	}()
	defer func() {
		if value := <-panics; value != nil {
			panic(value)
		}
		if insertErr == nil && err != nil {
			b.vacatedSlots = append(b.vacatedSlots, b.newSlots...)
		}
		err = errors.Join(err, insertErr)
	}()
	return x.writeOtherRows()
}

func (b *batch) reset() {
	if len(b.all) > maxRetainedChanges {
		*b = batch{}
	}
	clear(b.netIndexes)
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

// classifyChanges finds each key's row and assigns its change to a list.
func (x *Index) classifyChanges() {
	b := &x.batch
	b.rows = slices.Grow(b.rows[:0], len(b.keys))[:len(b.keys)]
	x.table.FindRows(b.keys, b.rows)
	for i, net := range b.all {
		net.row, net.slot = b.rows[i], noSlot
		switch {
		case b.changes[net.last].Deleted:
			if net.row != noRow {
				b.deletes = append(b.deletes, net)
			}
		case net.lastEmbedding >= 0 && len(b.changes[net.lastEmbedding].getEmbedding()) > 0 && !x.keepsSlot(&net):
			b.inserts = append(b.inserts, net)
		default:
			b.writes = append(b.writes, net)
		}
	}
}

// keepsSlot reports whether the row's slot has the code of its new embedding,
// and if so removes the embedding from the change.
func (x *Index) keepsSlot(net *netChange) bool {
	if net.row == noRow || x.links.getSlot(net.row) == noSlot {
		return false
	}
	b := &x.batch
	b.values = b.changes[net.lastEmbedding].Embedding.Decode(b.values[:0])
	if !x.graph.HasEmbedding(x.links.getSlot(net.row), b.values) {
		return false
	}
	net.lastEmbedding = -1
	return true
}

// insertEmbeddings links the embeddings of a prefix of changes in the graph,
// queues their row writes, and returns the rest.
func (x *Index) insertEmbeddings(changes []netChange) ([]netChange, error) {
	b, dimensions := &x.batch, x.config.Schema.Dimensions
	// A queued write may be about to give a vacated slot a row.
	if len(b.writes) == 0 {
		x.deleteVacatedSlots()
	}
	stats := x.graph.Stats()
	spareCount := x.countSpareSlots(stats, x.computeRecordCapacity(stats))
	if spareCount == 0 {
		return nil, fmt.Errorf("%w: the graph needs up to %d more slots, and its %d hold %d embeddings and %d tombstones",
			memory.ErrExhausted, len(changes), stats.SlotCount, stats.LiveCount, stats.TombstoneCount)
	}
	count := min(len(changes), maxInsertCount, spareCount, maxDecodedBytes/(4*dimensions))
	b.values, b.embeddings, b.hints = slices.Grow(b.values[:0], count*dimensions), b.embeddings[:0], b.hints[:0]
	for i, net := range changes[:count] {
		b.values = b.changes[net.lastEmbedding].Embedding.Decode(b.values)
		b.embeddings, b.hints = append(b.embeddings, b.values[i*dimensions:]), append(b.hints, b.changes[net.lastEmbedding].Hint)
	}
	b.newSlots = slices.Grow(b.newSlots[:0], count)[:count]
	if err := x.linkEmbeddings(); err != nil {
		return nil, err
	}
	b.vacatedSlots = append(b.vacatedSlots, b.newSlots...)
	for i, slot := range b.newSlots {
		changes[i].slot = slot
	}
	if b.writes = append(b.writes, changes[:count]...); x.config.Workers < 2 {
		return changes[count:], x.writeOtherRows()
	}
	return changes[count:], nil
}

// AppendHint appends the hint for the embedding of key, if it has one.
func (x *Index) AppendHint(hint hnsw.Hint, key record.Key) hnsw.Hint {
	if row := x.table.FindRow(key); row != noRow && x.links.getSlot(row) != noSlot {
		return x.graph.AppendHint(hint, x.links.getSlot(row))
	}
	return hint
}

func (x *Index) deleteVacatedSlots() {
	for _, slot := range x.batch.vacatedSlots {
		if x.links.getFirstRow(slot) == noRow {
			x.graph.Delete(slot)
		}
	}
	x.batch.vacatedSlots = x.batch.vacatedSlots[:0]
}

// writeRows applies changes to the table and the links, a slice at a time.
func (x *Index) writeRows(changes []netChange) error {
	for slice := range slices.Chunk(changes, changesPerSlice) {
		x.prefetchWrites(slice)
		err := x.runExclusive(func() error {
			for _, net := range slice {
				if err := x.writeRow(net); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// prefetchWrites takes the cache misses of a slice before the lock.
func (x *Index) prefetchWrites(slice []netChange) {
	var (
		writes    [changesPerSlice]fieldindex.PlannedWrite
		rowBuffer [changesPerSlice]uint32
	)
	movedRows := rowBuffer[:0]
	for i, net := range slice {
		change := &x.batch.changes[net.last]
		writes[i] = fieldindex.PlannedWrite{Key: change.Key, Row: net.row, Deleted: change.Deleted, Fields: change.Fields}
		if net.row != noRow && net.lastEmbedding >= 0 {
			movedRows = append(movedRows, net.row)
		}
	}
	x.links.prefetchRows(movedRows)
	x.table.PrefetchWrites(writes[:len(slice)])
}

// writeRow applies one change entirely or not at all.
func (x *Index) writeRow(net netChange) error {
	change := &x.batch.changes[net.last]
	if change.Deleted {
		x.moveRow(net.row, noSlot)
		x.table.Delete(net.row)
		return nil
	}
	if net.slot != noSlot {
		if err := x.links.growSlots(int(net.slot) + 1); err != nil {
			return err
		}
	}
	if net.row == noRow {
		return x.createRow(change, net.slot)
	}
	isEdited, err := x.table.Update(net.row, change.Version, change.Fields)
	if err != nil {
		return err
	}
	if net.lastEmbedding >= 0 && x.moveRow(net.row, net.slot) || isEdited {
		x.edits.add(net.row)
	}
	return nil
}

func (x *Index) createRow(change *Change, slot uint32) error {
	if err := x.links.growRows(max(x.table.GetRowLimit(), x.table.GetRowCount()+1)); err != nil {
		return err
	}
	row, err := x.table.Insert(change.Key, change.Version, change.Fields)
	if err == nil {
		x.moveRow(row, slot)
	}
	return err
}

// moveRow sets the slot of row and reports whether it differs from the old one.
func (x *Index) moveRow(row, slot uint32) bool {
	oldSlot := x.links.getSlot(row)
	if oldSlot == slot {
		return false
	}
	if oldSlot != noSlot {
		x.batch.vacatedSlots = append(x.batch.vacatedSlots, oldSlot)
	}
	x.links.setSlot(row, slot)
	return true
}
