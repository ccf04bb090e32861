package builder

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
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
	// Each workersPerBatchScale workers get maxBatchChanges, up to catchUpBatchScale times.
	workersPerBatchScale = 3
)

type batchLimits struct{ changeCount, byteCount int }

func (l batchLimits) divide(partCount int) batchLimits {
	return batchLimits{l.changeCount / partCount, l.byteCount / partCount}
}

func (r *run) getBatchLimits() batchLimits {
	config := &r.builder.config
	maxScale := int(max(1, config.Index.Budget.Limit()/indexBytesPerBatchScale))
	changeScale := concurrent.CountParts(config.Index.Workers, workersPerBatchScale, catchUpBatchScale)
	byteScale := max(1, config.Index.Workers)
	if r.scheduler.IsCatchingUp() {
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
	// scannedParts is the scratch memory of addRecord.
	scannedParts record.Parts
	// parts hold the arenas of the changes that other goroutines have read.
	parts []batch
}

func (b *batch) reset() {
	b.changes, b.arena, b.sequences, b.hintArena = b.changes[:0], b.arena[:0], b.sequences[:0], b.hintArena[:0]
}

// readParts empties the batch, and fills partCount parts in parallel. The first is the batch itself.
func (b *batch) readParts(pool *concurrent.WorkerPool, partCount int, read func(partIndex int, part *batch) error) error {
	b.parts = slices.Grow(b.parts[:0], partCount-1)[:partCount-1]
	errs := make([]error, partCount)
	pool.Run(concurrent.Loop{Length: partCount, MaxWorkers: partCount, IsUrgent: true}, func(_, i, _ int) {
		part := b
		if i > 0 {
			part = &b.parts[i-1]
		}
		part.reset()
		errs[i] = read(i, part)
	})
	return errors.Join(errs...)
}

// appendPart adds the changes of a part other than the first, and returns the index of its first change.
func (b *batch) appendPart(partIndex int) int {
	part, start := &b.parts[partIndex-1], len(b.changes)
	b.changes, b.sequences = append(b.changes, part.changes...), append(b.sequences, part.sequences...)
	return start
}

func (b *batch) add(change index.Change) {
	// The index uses an aligned embedding without another copy.
	b.arena = append(b.arena, make([]byte, -len(b.arena)&3)...)
	start := len(b.arena)
	if size := len(change.Embedding) + len(change.Fields) + len(change.Parts); start+size > cap(b.arena) {
		// Earlier changes keep every smaller arena alive, so it grows in few steps.
		b.arena = slices.Grow(b.arena, start+size)
	}
	b.arena = append(append(b.arena, change.Embedding...), change.Fields...)
	middle := start + len(change.Embedding)
	change.Embedding, change.Fields = b.arena[start:middle], b.arena[middle:]
	end := len(b.arena)
	b.arena = append(b.arena, change.Parts...)
	change.Parts = b.arena[end:]
	b.changes = append(b.changes, change)
}

// addRecord adds a change that sets the fields of a base record, and those of its parts that were read.
func (b *batch) addRecord(key record.Key, stored *record.Record, embedding record.Embedding) {
	b.scannedParts = b.scannedParts[:0]
	for id, value := range stored.Parts.All() {
		if len(value) > 0 {
			b.scannedParts = b.scannedParts.Append(id, value)
		}
	}
	b.add(index.Change{
		Key: key, Version: stored.Version, Fields: stored.Fields, Parts: b.scannedParts,
		EmbeddingChanged: len(embedding) > 0, Embedding: embedding,
	})
}

func (b *batch) addLogged(change *store.Change, hints *hintReader) {
	logged := index.Change{
		Key: change.Key, Version: change.Version, Deleted: change.Deleted, Fields: change.Fields, Parts: change.Parts,
		EmbeddingChanged: change.EmbeddingChanged, Embedding: change.Embedding,
	}
	if _, hasEmbedding := logged.FindHintedPart(); hasEmbedding {
		hintStart := len(b.hintArena)
		b.hintArena = hints.appendHint(b.hintArena, change.Sequence)
		logged.Hint = b.hintArena[hintStart:]
	}
	b.sequences = append(b.sequences, change.Sequence)
	b.add(logged)
}

func countEmbeddings(changes []index.Change) (count int) {
	for i := range changes {
		if len(changes[i].Embedding) > 0 {
			count++
		}
		for id, value := range changes[i].Parts.All() {
			if id.IsEmbedding() && len(value) > 0 {
				count++
			}
		}
	}
	return count
}

// hasRoom reports whether the batch is below numerator/denominator of limits.
func (b *batch) hasRoom(limits batchLimits, numerator, denominator int) bool {
	return len(b.changes)*denominator < limits.changeCount*numerator && len(b.arena)*denominator < limits.byteCount*numerator
}
