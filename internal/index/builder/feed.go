package builder

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// Commits closer than markResolution share a mark, up to maxMarkCount marks.
	markResolution = 10 * time.Millisecond
	maxMarkCount   = 4096
)

// ErrNotReady reports that the index does not hold a replica's range.
var ErrNotReady = errors.New("the replica's index is recovering")

// mark stands for commits that are not yet indexed: the time of the first, and
// the shard's sequence and weight after the last.
type mark struct {
	time             time.Time
	sequence, weight uint64
}

// Feed connects one replica to the builder. It is safe for concurrent use.
type Feed struct {
	builder *Builder
	state   *store.ShardState
	marks   []mark
	// The index holds every change up to watermark, unless reconciliation is set.
	// While it is set, watermark is the sequence that replay will start from.
	watermark      uint64
	indexedWeight  uint64
	reconciliation *reconciliation
	// readyAt is the sequence that repairs whatever a checkpoint or a
	// reconciliation captured in the middle of a change.
	readyAt uint64
	// epoch rises whenever the index stops holding the range.
	epoch      uint64
	isDetached bool
	// isIndexFull is set from any feed's reconciliation that ran out of memory until this feed's completes,
	// or a checkpoint replaces it.
	isIndexFull bool
	// hasDroppedBacklog means that reconciliation stands for changes that the index was too slow to replay.
	hasDroppedBacklog bool
	// isDiverged is set from DiscardCheckpointIfDiverged until Reset.
	isDiverged bool
	// isUnreadable is set while consumers cannot read the replica's changes.
	isUnreadable atomic.Bool
	// changed, if not nil, is closed when the watermark or the epoch changes.
	changed chan struct{}
	// awaitedSequence is the highest that WaitFor has waited for.
	awaitedSequence uint64
	inbox           hintInbox
	// hintSink is nil unless this node searches on behalf of the shard's other replicas.
	hintSink func(Hints)
	hintRate hintRate
}

// Progress is the state of a Feed at one moment.
type Progress struct {
	// Ready means that the index holds every change up to Watermark. An answer
	// from the index is valid if Epoch is the same before and after it.
	Ready bool
	// IndexFull means that the feed is not ready because of ErrIndexFull.
	IndexFull bool
	// Rebuilding means that the feed awaits a reconciliation, for another cause than a long backlog.
	Rebuilding    bool
	Epoch         uint64
	Watermark     uint64
	IndexedWeight uint64
	// Lag is the time since the oldest change that is not indexed was applied.
	Lag time.Duration
}

// Attach adds a replica whose stored content is described by state.
func (b *Builder) Attach(state *store.ShardState) *Feed {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	feed := &Feed{builder: b, state: state}
	feed.resetLocked()
	b.feeds, b.attachedRecordCount = append(b.feeds, feed), b.attachedRecordCount+state.RecordCount
	concurrent.Signal(b.attached)
	return feed
}

// Publish reports that the store holds state, and the changes up to it.
func (f *Feed) Publish(state *store.ShardState) {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	if state.Sequence < f.state.Sequence || state.Range != f.state.Range {
		invariant.Failf("shard %d goes from sequence %d of %v to sequence %d of %v without a reset",
			state.ID, f.state.Sequence, f.state.Range, state.Sequence, state.Range)
	}
	f.publishLocked(state)
}

func (f *Feed) publishLocked(state *store.ShardState) {
	f.builder.addPendingWeightLocked(state.Weight - f.state.Weight)
	f.state = state
	now := time.Now()
	if count := len(f.marks); count == 0 || count < maxMarkCount && now.Sub(f.marks[count-1].time) >= markResolution {
		f.marks = append(f.marks, mark{time: now})
	}
	last := &f.marks[len(f.marks)-1]
	last.sequence, last.weight = state.Sequence, state.Weight
	if f.reconciliation == nil && f.watermark == state.Sequence {
		f.advanceLocked(f.watermark)
	} else {
		f.builder.notify()
	}
}

// Split publishes parent, and returns a feed for child that continues from the
// same watermark.
func (f *Feed) Split(parent, child *store.ShardState) *Feed {
	b := f.builder
	b.mutex.Lock()
	defer b.mutex.Unlock()
	feed := &Feed{
		builder: b, state: child, marks: slices.Clone(f.marks), watermark: f.watermark, indexedWeight: f.indexedWeight,
		readyAt: f.readyAt,
	}
	b.feeds = append(b.feeds, feed)
	f.publishLocked(parent)
	feed.publishLocked(child)
	if f.reconciliation != nil {
		f.resetLocked()
		feed.resetLocked()
	}
	return feed
}

// Reset reports that the replica's records were replaced, or that its range
// shrank without a local replica taking the rest.
func (f *Feed) Reset(state *store.ShardState) {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	if last := f.state.Range.Last; state.Range.Last < last {
		f.builder.orphans = append(f.builder.orphans, &reconciliation{
			keyRange: record.Range{First: state.Range.Last + 1, Last: last},
		})
	}
	f.state, f.isDiverged = state, false
	f.resetLocked()
}

// Detach reports that the replica and its records are gone from the store.
func (f *Feed) Detach() {
	b := f.builder
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.feeds = slices.DeleteFunc(b.feeds, func(feed *Feed) bool { return feed == f })
	b.orphans = append(b.orphans, &reconciliation{keyRange: f.state.Range})
	f.isDetached = true
	f.resetLocked()
}

// resetLocked takes the feed out of service until its range is reconciled with
// the base store.
func (f *Feed) resetLocked() {
	f.epoch++
	f.builder.resetCount++
	f.reconciliation, f.hasDroppedBacklog = &reconciliation{keyRange: f.state.Range}, false
	f.watermark, f.inbox = f.state.Sequence, hintInbox{}
	f.publishLocked(f.state)
	f.signalLocked()
}

func (f *Feed) advanceLocked(watermark uint64) {
	if watermark < f.watermark || watermark > f.state.Sequence {
		invariant.Failf("the watermark of shard %d goes from %d to %d, and its last sequence is %d",
			f.state.ID, f.watermark, watermark, f.state.Sequence)
	}
	f.watermark = watermark
	f.inbox.dropUpTo(watermark)
	indexedCount := 0
	for ; indexedCount < len(f.marks) && f.marks[indexedCount].sequence <= watermark; indexedCount++ {
		f.indexedWeight = f.marks[indexedCount].weight
	}
	f.marks = slices.Delete(f.marks, 0, indexedCount)
	f.signalLocked()
}

func (f *Feed) signalLocked() {
	if f.changed != nil {
		close(f.changed)
		f.changed = nil
	}
}

func (f *Feed) isReadyLocked() bool {
	return !f.isDetached && f.reconciliation == nil && f.watermark >= f.readyAt
}

// GetProgress returns the feed's current state.
func (f *Feed) GetProgress() Progress {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	return Progress{
		Ready: f.isReadyLocked(), IndexFull: f.isIndexFull, Epoch: f.epoch, Watermark: f.watermark,
		IndexedWeight: f.indexedWeight, Lag: f.getLagLocked(), Rebuilding: f.reconciliation != nil && !f.hasDroppedBacklog,
	}
}

func (f *Feed) getLagLocked() time.Duration {
	if len(f.marks) == 0 {
		return 0
	}
	return time.Since(f.marks[0].time)
}

// getLagAfter returns what the lag will be once the watermark is sequence.
func (f *Feed) getLagAfter(sequence uint64) time.Duration {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	if i := slices.IndexFunc(f.marks, func(m mark) bool { return m.sequence > sequence }); i >= 0 {
		return time.Since(f.marks[i].time)
	}
	return 0
}

// WaitFor returns once the index holds every change up to sequence. It returns
// ErrNotReady if the feed is not ready, or stops being ready.
func (f *Feed) WaitFor(ctx context.Context, sequence uint64) error {
	for {
		changed, err := f.checkWatermark(sequence)
		if changed == nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// checkWatermark returns a channel to wait on if sequence is still ahead.
func (f *Feed) checkWatermark(sequence uint64) (<-chan struct{}, error) {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	if !f.isReadyLocked() {
		return nil, ErrNotReady
	}
	if f.watermark >= sequence {
		return nil, nil
	}
	f.awaitedSequence = max(f.awaitedSequence, sequence)
	concurrent.Signal(f.builder.urgent)
	if f.changed == nil {
		f.changed = make(chan struct{})
	}
	return f.changed, nil
}

// position is a copy of what one turn needs to know about a feed.
type position struct {
	state          *store.ShardState
	watermark      uint64
	epoch          uint64
	reconciliation *reconciliation
	isReady        bool
	lag            time.Duration
	// limit is the last sequence to index now.
	limit, awaitedSequence uint64
	hints                  []Hints
	hintSink               func(Hints)
}

func (f *Feed) getPosition() position {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	return position{
		state: f.state, watermark: f.watermark, epoch: f.epoch, reconciliation: f.reconciliation, isReady: f.isReadyLocked(),
		lag: f.getLagLocked(), limit: f.getHintedLimitLocked(), awaitedSequence: min(f.awaitedSequence, f.state.Sequence),
		hints: f.inbox.queue, hintSink: f.hintSink,
	}
}

// update calls change with the mutex held, unless the feed was reset after from.
func (f *Feed) update(from position, change func()) {
	f.builder.mutex.Lock()
	defer f.builder.mutex.Unlock()
	if f.epoch == from.epoch {
		change()
	}
}
