package builder

import (
	"slices"

	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/hnsw"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	maxBatchChanges = 4096
	// maxBatchBytes of long embeddings keep one worker busy. The limit on a batch is a multiple of it. With the
	// batch that is read ahead, each multiple takes about 4 MiB of heap, and requires indexBytesPerBatchScale of index budget.
	maxBatchBytes           = 1 << 20
	indexBytesPerBatchScale = 180 << 20
	// A catch-up replays larger batches, in which more changes supersede each other. See journal/restart.md.
	catchUpBatchScale = 4
)

type batchLimits struct{ changeCount, byteCount int }

func (r *run) getBatchLimits() batchLimits {
	config := &r.builder.config
	maxScale := int(max(1, config.Index.Budget.Limit()/indexBytesPerBatchScale))
	changeScale, byteScale := 1, max(1, config.Index.Workers)
	if r.catchUp.isActive {
		changeScale, byteScale = catchUpBatchScale, max(catchUpBatchScale, config.getCatchUpWorkerCount())
	}
	return batchLimits{maxBatchChanges * min(changeScale, maxScale), maxBatchBytes * min(byteScale, maxScale)}
}

// batch collects copies of changes for one call of index.Apply.
type batch struct {
	changes []index.Change
	arena   []byte
	// sequences has an element for each change that is from a change log.
	sequences []uint64
	hintArena hnsw.Hint
}

func (b *batch) reset() {
	b.changes, b.arena, b.sequences, b.hintArena = b.changes[:0], b.arena[:0], b.sequences[:0], b.hintArena[:0]
}

func (b *batch) add(change index.Change) {
	// The index uses an aligned embedding without another copy.
	b.arena = append(b.arena, make([]byte, -len(b.arena)&3)...)
	start := len(b.arena)
	if size := len(change.Embedding) + len(change.Fields); start+size > cap(b.arena) {
		// Earlier changes keep every smaller arena alive, so it grows in few steps.
		b.arena = slices.Grow(b.arena, start+size)
	}
	b.arena = append(append(b.arena, change.Embedding...), change.Fields...)
	middle := start + len(change.Embedding)
	change.Embedding, change.Fields = b.arena[start:middle], b.arena[middle:]
	b.changes = append(b.changes, change)
}

func (b *batch) addLogged(change *store.Change, hints *hintReader) {
	hintStart := len(b.hintArena)
	if len(change.Embedding) > 0 {
		b.hintArena = hints.appendHint(b.hintArena, change.Sequence)
	}
	b.sequences = append(b.sequences, change.Sequence)
	b.add(index.Change{
		Key: change.Key, Version: change.Version, Deleted: change.Deleted, Fields: change.Fields,
		EmbeddingChanged: change.EmbeddingChanged, Embedding: change.Embedding, Hint: b.hintArena[hintStart:],
	})
}

// hasRoom reports whether the batch is below numerator/denominator of limits.
func (b *batch) hasRoom(limits batchLimits, numerator, denominator int) bool {
	return len(b.changes)*denominator < limits.changeCount*numerator && len(b.arena)*denominator < limits.byteCount*numerator
}
