package builder

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	backlogCheckInterval = time.Second
	// A reconciliation removes and inserts each record at most once, so it is no more work than
	// maxBacklogPerRecord changes for each.
	maxBacklogPerRecord = 2
)

// limitBacklogs bounds the change logs of an index that is slower than the writes, until the run ends.
func (r *run) limitBacklogs() error {
	for concurrent.WaitForTick(r.ctx, backlogCheckInterval) {
		if err := r.dropLongBacklogs(); err != nil {
			r.builder.config.Logger.Warn("could not truncate the change logs", "error", err)
		}
	}
	return nil
}

// dropLongBacklogs replaces the replay of each long backlog that exceeds the retention's size with a reconciliation.
func (r *run) dropLongBacklogs() error {
	b, hasDropped := r.builder, false
	var excess map[uint64]uint64
	for _, feed := range b.listFeeds() {
		from := feed.getPosition()
		changeCount := from.state.Sequence - from.watermark
		if from.lag <= b.config.LagBound || changeCount <= maxBacklogPerRecord*from.state.RecordCount {
			continue
		}
		if excess == nil {
			var err error
			if excess, err = b.listExcessChanges(); err != nil {
				return err
			}
		}
		if excess[from.state.ID] > from.watermark {
			b.config.Logger.Warn("the index is too far behind to keep its changes, so it is reconciled with the base store",
				"shard", from.state.ID, "change_count", changeCount, "lag", from.lag)
			feed.update(from, func() {
				feed.resetLocked()
				feed.hasDroppedBacklog = true
			})
			hasDropped = true
		}
	}
	if !hasDropped {
		return nil
	}
	return r.releaseChanges()
}
