package builder

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/store"
)

const (
	// samplesPerRetention bounds the history, and sets the precision of both limits.
	samplesPerRetention = 64
	minRetentionCheck   = 10 * time.Millisecond
	maxRetentionCheck   = 2 * time.Second
	// changeHeaderBytes estimates the key, id, version and first fields of a change.
	changeHeaderBytes = 96
)

// Retention says how long changes stay in the log for outside consumers after
// the index has no more need for them. Its zero value keeps none.
type Retention struct {
	Duration time.Duration
	// MaxBytes bounds the estimated size of the node's retained changes.
	MaxBytes int64
	// IsDiskLow, if set, suspends retention while it returns true.
	IsDiskLow func() bool
}

// logSample is the end of every change log at one time.
type logSample struct {
	time   time.Time
	states []*store.ShardState
	// totalBytes estimates the bytes logged between the first sample and this one.
	totalBytes int64
}

// logHistory converts the limits of a Retention to sequences. It takes the time
// as an argument, and dates the changes from before its first sample to that sample.
type logHistory struct {
	retention  Retention
	dimensions int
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

// estimateBytes returns the size of the changes between two states of one shard.
// Weight beyond that of an empty edit stands for embeddings and long fields.
func (h *logHistory) estimateBytes(from, to *store.ShardState) int64 {
	editWeight := int64(admission.ComputeWeight(false, false, 0))
	embeddingWeight := int64(admission.ComputeWeight(false, true, 0)) - editWeight
	changeCount := max(int64(to.Sequence)-int64(from.Sequence), 0)
	extraWeight := max(int64(to.Weight)-int64(from.Weight)-changeCount*editWeight, 0)
	return changeCount*changeHeaderBytes + extraWeight*max(4*int64(h.dimensions)/embeddingWeight, admission.FieldBytesPerWeight)
}

// advance records the states at now, and reports whether more changes have expired.
func (h *logHistory) advance(now time.Time, states []*store.ShardState, isDiskLow bool) bool {
	current := logSample{time: now, states: states, totalBytes: h.latest.totalBytes}
	hasChanges := false
	for _, state := range states {
		previous := h.latest.findState(state.Range)
		if previous != nil {
			current.totalBytes += h.estimateBytes(previous, state)
		}
		hasChanges = hasChanges || previous == nil || previous.Sequence != state.Sequence
	}
	h.latest = current
	if count := len(h.samples); hasChanges && count > 1 && h.isNear(h.samples[count-2], current) {
		h.samples[count-1] = current
	} else if hasChanges {
		h.samples = append(h.samples, current)
	}
	hasExpired := false
	for len(h.samples) > 0 && (isDiskLow || now.Sub(h.samples[0].time) >= h.retention.Duration || current.totalBytes-h.expired.totalBytes > h.retention.MaxBytes) {
		h.expired, h.samples, hasExpired = h.samples[0], h.samples[1:], true
	}
	return hasExpired
}

func (h *logHistory) isNear(earlier, later logSample) bool {
	return later.time.Sub(earlier.time) < h.retention.Duration/samplesPerRetention && later.totalBytes-earlier.totalBytes < h.retention.MaxBytes/samplesPerRetention
}

// getExpiredSequence returns the last change of a shard that is past retention.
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
	ticker := time.NewTicker(min(max(retention.Duration/8, minRetentionCheck), maxRetentionCheck))
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-r.ctx.Done():
			return nil
		}
		var states []*store.ShardState
		for _, feed := range b.listFeeds() {
			states = append(states, feed.getPosition().state)
		}
		isDiskLow := retention.IsDiskLow != nil && retention.IsDiskLow()
		var err error
		r.truncation.Lock()
		if b.history.advance(time.Now(), states, isDiskLow) {
			err = r.truncateChangeLogsLocked()
		}
		r.truncation.Unlock()
		if err != nil {
			b.config.Logger.Warn("could not truncate the change logs", "error", err)
		}
	}
}

// truncateChangeLogsLocked deletes the changes that are past retention and that
// neither the durable checkpoint nor a feed needs. It requires r.truncation.
func (r *run) truncateChangeLogsLocked() error {
	b := r.builder
	return b.config.Store.DeleteGarbage(func(state *store.ShardState) uint64 {
		return min(b.getTruncationPoint(state, r.savedWatermarks), b.history.getExpiredSequence(state))
	})
}
