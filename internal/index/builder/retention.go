package builder

import (
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// samplesPerRetention bounds the history, and sets the precision of Retention.Duration.
	samplesPerRetention = 64
	minRetentionCheck   = 10 * time.Millisecond
	maxRetentionCheck   = time.Second
	// maxSampleInterval is the most that changes age between two checks. A longer interval is a pause of the process.
	maxSampleInterval = 3 * maxRetentionCheck
)

// Retention says how long changes stay in the log for outside consumers after
// the index has no more need for them. Its zero value keeps none.
type Retention struct {
	Duration time.Duration
	// MaxBytes bounds the total size of the store's segments that hold changes.
	MaxBytes int64
	// GetDiskLimit, if set, lowers MaxBytes to what suits the disk's present size.
	GetDiskLimit func() int64
	// IsDiskLow, if set, suspends retention while it returns true.
	IsDiskLow func() bool
	// IsUsingReserve, if set, makes checkpoints frequent while it returns true, because deletes free no space before one.
	IsUsingReserve func() bool
}

// logSample is the end of every change log at one time.
type logSample struct {
	time   time.Time
	states []*store.ShardState
}

// logHistory converts Retention.Duration to sequences. It takes the time
// as an argument, and dates the changes from before its first sample to that sample.
type logHistory struct {
	retention Retention
	// samples are still retained, oldest first. The changes up to expired are not.
	samples         []logSample
	latest, expired logSample
	holds           []*retentionHold
}

// retentionHold stops the expiry of a range's changes while they are unreadable, and
// then for as long again, up to Retention.Duration, so that consumers can catch up.
type retentionHold struct {
	keyRange        record.Range
	expiredSequence uint64
	releaseAt       time.Time
}

// SetReadable reports whether the replica passes read barriers, without which it serves no consumer.
func (f *Feed) SetReadable(isReadable bool) { f.isUnreadable.Store(!isReadable) }

func (h *logHistory) findHold(keyRange record.Range) *retentionHold {
	for _, hold := range h.holds {
		if hold.keyRange.Covers(keyRange) {
			return hold
		}
	}
	return nil
}

// holdChanges records that a shard has been unreadable from the last call of advance until now.
func (h *logHistory) holdChanges(now time.Time, state *store.ShardState) {
	hold := h.findHold(state.Range)
	if hold == nil {
		hold = &retentionHold{keyRange: state.Range, expiredSequence: h.getExpiredSequence(state), releaseAt: now}
		h.holds = append(h.holds, hold)
	}
	interval := min(now.Sub(h.latest.time), h.retention.Duration)
	hold.releaseAt = now.Add(min(max(hold.releaseAt.Sub(now)+interval, 0)+interval, h.retention.Duration))
}

// excludePause keeps a pause of the process before now from aging the changes.
func (h *logHistory) excludePause(now time.Time) {
	if pause := now.Sub(h.latest.time) - maxSampleInterval; pause > 0 && !h.latest.time.IsZero() {
		for i := range h.samples {
			h.samples[i].time = h.samples[i].time.Add(pause)
		}
		for _, hold := range h.holds {
			hold.releaseAt = hold.releaseAt.Add(pause)
		}
		h.latest.time = h.latest.time.Add(pause)
	}
}

func (s *logSample) findState(keyRange record.Range) *store.ShardState {
	for _, state := range s.states {
		if state.Range.Covers(keyRange) {
			return state
		}
	}
	return nil
}

// advance records the states at now, of which some are unreadable, and reports whether more changes may have expired.
func (h *logHistory) advance(now time.Time, states []*store.ShardState, unreadable ...*store.ShardState) bool {
	h.excludePause(now)
	for _, state := range unreadable {
		h.holdChanges(now, state)
	}
	hasChanges := slices.ContainsFunc(states, func(state *store.ShardState) bool {
		previous := h.latest.findState(state.Range)
		return previous == nil || previous.Sequence != state.Sequence
	})
	h.latest = logSample{time: now, states: states}
	if count := len(h.samples); hasChanges && count > 1 &&
		now.Sub(h.samples[count-2].time) < h.retention.Duration/samplesPerRetention {
		h.samples[count-1] = h.latest
	} else if hasChanges {
		h.samples = append(h.samples, h.latest)
	}
	holdCount := len(h.holds)
	h.holds = slices.DeleteFunc(h.holds, func(hold *retentionHold) bool { return now.After(hold.releaseAt) })
	hasExpired := len(h.holds) < holdCount
	for len(h.samples) > 0 && now.Sub(h.samples[0].time) >= h.retention.Duration {
		h.expired, h.samples, hasExpired = h.samples[0], h.samples[1:], true
	}
	return hasExpired
}

// getExpiredSequence returns the last change of a shard that is past Retention.Duration.
func (h *logHistory) getExpiredSequence(state *store.ShardState) uint64 {
	if h.retention.Duration == 0 {
		return state.Sequence
	}
	if hold := h.findHold(state.Range); hold != nil {
		return hold.expiredSequence
	}
	if expired := h.expired.findState(state.Range); expired != nil {
		return expired.Sequence
	}
	return 0
}

// expireChanges truncates the change logs as retention passes, until the run ends.
func (r *run) expireChanges() error {
	b := r.builder
	retention := b.config.Retention
	if retention.Duration == 0 {
		<-r.ctx.Done() // A task that returns ends the run.
		return nil
	}
	for concurrent.WaitForTick(r.ctx, min(max(retention.Duration/8, minRetentionCheck), maxRetentionCheck)) {
		if err := r.checkRetention(); err != nil {
			b.config.Logger.Warn("could not truncate the change logs", "error", err)
		}
	}
	return nil
}

func (r *run) checkRetention() error {
	b := r.builder
	var states, unreadable []*store.ShardState
	for _, feed := range b.listFeeds() {
		states = append(states, feed.getPosition().state)
		if feed.isUnreadable.Load() {
			unreadable = append(unreadable, states[len(states)-1])
		}
	}
	r.truncation.Lock()
	defer r.truncation.Unlock()
	if !b.history.advance(time.Now(), states, unreadable...) {
		if excess, err := b.listExcessChanges(); len(excess) == 0 || err != nil {
			return err
		}
	}
	return r.truncateChangeLogsLocked()
}

// listExcessChanges returns, by shard ID, the last change that exceeds the limit on size.
func (b *Builder) listExcessChanges() (map[uint64]uint64, error) {
	retention := b.config.Retention
	if retention.IsDiskLow != nil && retention.IsDiskLow() {
		retention.MaxBytes = 0
	} else if retention.GetDiskLimit != nil {
		retention.MaxBytes = min(retention.MaxBytes, retention.GetDiskLimit())
	}
	return b.config.Store.ListExcessChanges(uint64(retention.MaxBytes))
}

// truncateChangeLogsLocked deletes the changes that are past retention and that
// neither the durable checkpoint nor a feed needs. It requires r.truncation.
func (r *run) truncateChangeLogsLocked() error {
	b := r.builder
	excess, err := b.listExcessChanges()
	if err != nil {
		return err
	}
	return b.config.Store.DeleteGarbage(func(state *store.ShardState) uint64 {
		return min(b.getTruncationPoint(state, r.savedWatermarks), max(b.history.getExpiredSequence(state), excess[state.ID]))
	})
}
