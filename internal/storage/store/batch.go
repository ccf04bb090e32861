package store

import (
	"bytes"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

// maxRetainedBytes bounds a buffer that is kept for reuse.
const maxRetainedBytes = 2 << 20

// Batch collects writes that commit atomically. Its methods copy their
// arguments, except shared parts, and Commit reports their errors.
type Batch struct {
	store        *Store
	writes       []write
	writeIndexes map[record.Key]int
	chunks       []pendingChunk
	// loggedParts holds the parts of chunks.
	loggedParts []loggedPart
	blobs       []pendingBlob
	// blobSlots holds the segment of each frame of blobs.
	blobSlots []datalog.Slot
	// blobFramingBytes is the size of those frames without their blobs.
	blobFramingBytes int64
	// arena holds the bytes of writes and chunks.
	arena []byte
	// previousArenaBytes sums the lengths of the arenas that reserveArena has replaced.
	previousArenaBytes int
	// edit holds everything else, and the commit completes it.
	edit   edit
	digest digestEdit
	// locateSource is the argument of SetSourceLocator, or nil.
	locateSource func(value []byte) (SourceLocation, bool)

	// With isRelocation, each write copies what its key has in sourceSlot.
	isRelocation bool
	sourceSlot   datalog.Slot
	// staged, unless nil, receives the updates instead of the directory.
	staged *StagedSnapshot
}

var batchPool = sync.Pool{New: func() any { return &Batch{writeIndexes: map[record.Key]int{}} }}

// NewBatch returns an empty batch, which has no effect until Commit.
func (s *Store) NewBatch() *Batch {
	batch := batchPool.Get().(*Batch)
	batch.store = s
	return batch
}

func (b *Batch) release() {
	const writeBytes, loggedPartBytes = 208, 64
	if cap(b.arena)+writeBytes*cap(b.writes)+loggedPartBytes*cap(b.loggedParts) > maxRetainedBytes {
		return
	}
	for i := range b.writes {
		w := &b.writes[i]
		clear(w.parts)
		*w = write{parts: w.parts[:0]}
	}
	clear(b.writeIndexes)
	clear(b.blobs)
	clear(b.chunks)
	clear(b.loggedParts)
	*b = Batch{
		writes: b.writes[:0], writeIndexes: b.writeIndexes, blobs: b.blobs[:0], arena: b.arena[:0],
		chunks: b.chunks[:0], loggedParts: b.loggedParts[:0],
	}
	batchPool.Put(b)
}

// GetSize returns the bytes that the batch has copied or read.
func (b *Batch) GetSize() int { return b.previousArenaBytes + len(b.arena) }

// reserveArena makes room for size bytes. Writes point into the arena, so an append that
// copied it would keep every smaller copy alive, which together are four times as large.
func (b *Batch) reserveArena(size int) {
	if len(b.arena)+size > cap(b.arena) {
		b.previousArenaBytes += len(b.arena)
		b.arena = make([]byte, 0, max(size, min(2*cap(b.arena), maxRetainedBytes/2)))
	}
}

// getWrite returns a pointer that is valid until the next call.
func (b *Batch) getWrite(key record.Key) *write {
	index, exists := b.writeIndexes[key]
	if !exists {
		index, b.writeIndexes[key] = len(b.writes), len(b.writes)
		// A released write keeps the memory of its parts.
		b.writes = slices.Grow(b.writes, 1)[:index+1]
		b.writes[index].previous.key = key
	}
	return &b.writes[index]
}

// copyValue returns nil if value is empty.
func (b *Batch) copyValue(value []byte) []byte {
	if len(value) == 0 {
		return nil
	}
	b.reserveArena(len(value))
	b.arena = append(b.arena, value...)
	return b.arena[len(b.arena)-len(value):]
}

// SetRecord writes a record. A nil value deletes it, with its parts.
func (b *Batch) SetRecord(key record.Key, value *record.Record) {
	target := b.getWrite(key)
	if target.hasRecord = true; value == nil {
		target.record, target.deletesParts = nil, true
		for i := range target.parts {
			target.parts[i].value = nil
		}
		return
	}
	b.reserveArena(datalog.MaxLocationBytes)
	start := len(b.arena)
	b.arena = value.Append(b.arena)
	target.record = b.arena[start:]
}

// SetPart writes a part of a record that exists after the batch, or deletes the part if value is empty.
func (b *Batch) SetPart(key record.Key, id record.PartID, value []byte) {
	b.SetSharedPart(key, id, b.copyValue(value))
}

// SetSharedPart is SetPart without a copy, so value must not change until the batch is committed.
func (b *Batch) SetSharedPart(key record.Key, id record.PartID, value []byte) {
	target := b.getWrite(key).getPart(id)
	if target.value, target.hasValue = nil, true; len(value) > 0 {
		target.value = value
	}
}

// SetEmbedding is SetPart for record.EmbeddingPart.
func (b *Batch) SetEmbedding(key record.Key, embedding record.Embedding) {
	b.SetPart(key, record.EmbeddingPart, embedding)
}

// SetPayload is SetPart for a separated payload.
func (b *Batch) SetPayload(key record.Key, payload []byte) {
	b.SetPart(key, record.PayloadPart, payload)
}

// SetResults saves the results of an idempotency key, or the encoded DeleteMarker of a record. They must not be empty.
func (b *Batch) SetResults(generation Generation, key record.Key, results []byte) {
	b.edit.results = append(b.edit.results, savedResult{generation.getResultKey(key), bytes.Clone(results)})
}

// SetState writes a shard's state.
func (b *Batch) SetState(state *ShardState) {
	b.edit.states = append(b.edit.states, stateChange{state.ID, newStoredState(state)})
}

// DeleteState removes a shard's state.
func (b *Batch) DeleteState(id uint64) { b.edit.states = append(b.edit.states, stateChange{id: id}) }

// DeleteRecords removes all records in keyRange, including those that the batch
// writes.
func (b *Batch) DeleteRecords(keyRange record.Range) {
	b.edit.replacedRanges = append(b.edit.replacedRanges, keyRange)
}

// Commit makes the writes visible, but not yet durable, and frees the batch.
// After an error none of them is visible.
func (b *Batch) Commit() error {
	s := b.store
	if err := s.limitUnflushed(); err != nil {
		return err
	}
	if len(b.edit.replacedRanges) == 0 {
		return s.commit(b, nil)
	}
	replaced := &replacement{ranges: b.edit.replacedRanges}
	return s.replaceRanges(replaced, func() error { return s.commit(b, replaced) })
}
