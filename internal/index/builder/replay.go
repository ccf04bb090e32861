package builder

import (
	"errors"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/hnsw"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	maxBatchChanges = 4096
	maxBatchBytes   = 1 << 20
)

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
	start := len(b.arena)
	b.arena = append(append(b.arena, change.Fields...), change.Embedding...)
	middle := start + len(change.Fields)
	change.Fields, change.Embedding = b.arena[start:middle], b.arena[middle:]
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

// hasRoom reports whether the batch is below numerator/denominator of its limits.
func (b *batch) hasRoom(numerator, denominator int) bool {
	return len(b.changes)*denominator < maxBatchChanges*numerator && len(b.arena)*denominator < maxBatchBytes*numerator
}

// replayStep is one feed's part of a batch.
type replayStep struct {
	feed *Feed
	from position
	to   uint64
	// The step's changes are those of the batch from firstChange up to endChange.
	firstChange, endChange int
}

// replayChanges indexes one batch from the logs of the feeds that are ready, or
// of those that are not. It returns the batch's weight, which is 0 if there was
// no work, and whether changes were left behind.
func (r *run) replayChanges(ofReadyFeeds bool) (weight uint64, isBacklogged bool, err error) {
	var steps []replayStep
	for _, feed := range r.builder.listFeeds() {
		from := feed.getPosition()
		if from.reconciliation == nil && from.isReady == ofReadyFeeds && from.watermark < from.state.Sequence {
			steps = append(steps, replayStep{feed: feed, from: from})
		}
	}
	if steps = postponeUnhinted(steps); len(steps) == 0 {
		return 0, false, nil
	}
	if weight, err = r.readBatch(steps); err != nil {
		return 0, false, err
	}
	failpoint.Reach("builder/before-apply")
	err = r.applyChanges(r.batch.changes)
	if errors.Is(err, memory.ErrExhausted) {
		// The deletes that would make room may be later in the log.
		r.builder.config.Logger.Warn("the index is out of memory, so it is reconciled with the base store", "error", err)
		for _, step := range steps {
			step.feed.update(step.from, step.feed.resetLocked)
		}
		return weight, false, nil
	}
	if err != nil {
		return 0, false, err
	}
	failpoint.Reach("builder/after-apply")
	for _, step := range steps {
		step.feed.update(step.from, func() { step.feed.advanceLocked(step.to) })
		isBacklogged = isBacklogged || step.to < step.from.limit
		if step.from.hintSink != nil {
			r.sendHints(&step)
		}
	}
	return weight, isBacklogged, nil
}

// readBatch fills the batch with an equal share from each step's log.
func (r *run) readBatch(steps []replayStep) (weight uint64, err error) {
	r.batch.reset()
	scale := r.getBatchScale()
	if scale > 1 {
		// The changes would keep every smaller arena alive. The last one may overshoot the limit.
		r.batch.arena = slices.Grow(r.batch.arena, scale*maxBatchBytes+maxBatchBytes/16)
	}
	err = r.builder.config.Store.WithView(func(view *store.View) (err error) {
		for i := range steps {
			step := &steps[i]
			hints := hintReader{queue: step.from.hints}
			step.firstChange = len(r.batch.changes)
			step.to, err = view.ScanChanges(step.from.state, step.from.watermark, func(change *store.Change) bool {
				weight += admission.ComputeWeight(change.Deleted, len(change.Embedding) > 0, len(change.Fields))
				r.batch.addLogged(change, &hints)
				return change.Sequence < step.from.limit && r.batch.hasRoom(scale*(i+1), len(steps))
			})
			step.endChange = len(r.batch.changes)
			if errors.Is(err, store.ErrChangesMissing) {
				r.builder.config.Logger.Info("reconciling the index with the base store", "reason", err)
				step.feed.update(step.from, step.feed.resetLocked)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return max(weight, 1), err
}

// applyChanges applies changes, reclaiming tombstones if it needs their slots.
// It returns memory.ErrExhausted only if live rows fill the index.
func (r *run) applyChanges(changes []index.Change) error {
	apply := r.index.Apply
	if r.sweep.isDue(time.Now(), r.index.GetStats()) {
		apply = r.index.ApplyAndReclaim
	}
	err := apply(changes)
	// A row that does not fit leaves its new slot as a tombstone, in every attempt.
	for errors.Is(err, memory.ErrExhausted) && !errors.Is(err, index.ErrRowWrite) && r.index.GetStats().TombstoneCount > 0 && r.ctx.Err() == nil {
		if r.index.Reclaim(100 * time.Millisecond) {
			err = r.index.Apply(changes)
		}
	}
	if errors.Is(err, memory.ErrExhausted) && len(changes) > 1 && r.index.GetStats().SpareSlotCount > 0 {
		// An edited embedding needs its new slot before it frees the old one.
		if err = r.applyChanges(changes[:len(changes)/2]); err == nil {
			err = r.applyChanges(changes[len(changes)/2:])
		}
	}
	return err
}
