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
)

// Retention says how long changes stay in the log for outside consumers after
// the index has no more need for them. Its zero value keeps none.
type Retention struct {
	Duration time.Duration
	// MaxBytes bounds the total size of the store's segments that hold changes.
	MaxBytes int64
	// IsDiskLow, if set, suspends retention while it returns true.
	IsDiskLow func() bool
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
}

func (s *logSample) findState(keyRange record.Range) *store.ShardState {
	for _, state := range s.states {
		if state.Range.Covers(keyRange) {
			return state
		}
	}
	return nil
}

// advance records the states at now, and reports whether more changes have expired.
func (h *logHistory) advance(now time.Time, states []*store.ShardState) bool {
	hasChanges := slices.ContainsFunc(states, func(state *store.ShardState) bool {
		previous := h.latest.findState(state.Range)
		return previous == nil || previous.Sequence != state.Sequence
	})
	h.latest = logSample{time: now, states: states}
	if count := len(h.samples); hasChanges && count > 1 && now.Sub(h.samples[count-2].time) < h.retention.Duration/samplesPerRetention {
		h.samples[count-1] = h.latest
	} else if hasChanges {
		h.samples = append(h.samples, h.latest)
	}
	hasExpired := false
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
	var states []*store.ShardState
	for _, feed := range b.listFeeds() {
		states = append(states, feed.getPosition().state)
	}
	r.truncation.Lock()
	defer r.truncation.Unlock()
	if !b.history.advance(time.Now(), states) {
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
