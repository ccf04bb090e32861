package builder

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	checksPerInterval = 50
	// A checkpoint that shows no activity for sliceTimeout is complete, or waits for the disk.
	sliceTimeout = 3 * time.Millisecond
	// After maxCheckpointFailures consecutive failures, the change logs are no longer kept for the durable checkpoint.
	// One failure for lack of space suffices, because deletes free none while the logs are kept.
	maxCheckpointFailures = 3
	// shortageIntervalDivisor shortens the interval during Retention.IsUsingReserve.
	shortageIntervalDivisor = 10
)

var errCheckpointInvalidated = errors.New("a replica was reset during the checkpoint")

// saveCheckpoints writes a checkpoint whenever one is due, until the run ends.
func (r *run) saveCheckpoints() error {
	config := r.builder.config
	previous, failureCount := time.Now(), 0
	checkInterval := config.CheckpointInterval / checksPerInterval
	for concurrent.WaitForTick(r.ctx, checkInterval) {
		r.turn.Lock()
		busyTime, isCatchingUp, before := r.busyTime, r.scheduler.IsCatchingUp(), r.fieldStatus.Load()
		r.turn.Unlock()
		elapsed := time.Since(previous)
		isRefreshDue := elapsed >= config.CheckpointInterval && r.needsRefresh()
		isFirstDue := elapsed >= checkInterval && r.lacksCheckpoint.Load()
		isSpaceDue := busyTime > 0 && elapsed >= config.CheckpointInterval/shortageIntervalDivisor &&
			config.Retention.IsUsingReserve != nil && config.Retention.IsUsingReserve()
		if before.Unsaved == 0 && !before.HasUnsavedComponents() && !isRefreshDue && !isFirstDue && !isSpaceDue &&
			!scheduler.IsCheckpointDue(config.CheckpointInterval, config.Retention.Duration, elapsed, busyTime, isCatchingUp) {
			continue
		}
		err := r.saveCheckpoint(r.ctx)
		previous = time.Now()
		// A disk error clears the fields too, because one node's disk must not keep an index from becoming ready.
		if !errors.Is(err, errCheckpointInvalidated) && !errors.Is(err, index.ErrCheckpointAborted) {
			r.turn.Lock()
			r.updateFieldStatus(func(status *FieldStatus) {
				status.Unsaved &^= before.Unsaved
				status.savedComponentChangeCount = before.componentChangeCount
			})
			r.turn.Unlock()
		}
		if failureCount++; err == nil {
			failureCount = 0
		} else if (failureCount >= maxCheckpointFailures || safefile.IsOutOfSpace(err)) && r.ctx.Err() == nil {
			err = errors.Join(err, r.releaseChanges())
		}
		// The next attempt is never urgent, because it may take the disk's surplus again, or pause the compaction that aborted it.
		if err != nil && r.ctx.Err() == nil && !errors.Is(err, errCheckpointInvalidated) {
			if !errors.Is(err, index.ErrCheckpointAborted) {
				config.Logger.Warn("could not write the index checkpoint", "error", err)
			}
			concurrent.Sleep(r.ctx, config.CheckpointInterval)
		}
	}
	return nil
}

// releaseChanges truncates the change logs without regard to the durable checkpoint, until the next one.
// A restart from it may then find a gap, and reconciles the index with the base store.
func (r *run) releaseChanges() error {
	r.truncation.Lock()
	defer r.truncation.Unlock()
	r.savedWatermarks = nil
	return r.truncateChangeLogsLocked()
}

// needsRefresh reports whether the logs hold garbage that a checkpoint would compact, even without changes.
func (r *run) needsRefresh() bool {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	return slices.ContainsFunc(r.index.ListLogs(), (*itemlog.Log).NeedsRefresh)
}

// listWatermarks returns the watermarks of the feeds that have one, and the
// value of resetCount for which they hold. Only the index's writer may call it.
func (b *Builder) listWatermarks() (watermarks []watermark, resetCount uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, feed := range b.feeds {
		if feed.isDiverged {
			continue
		}
		saved := watermark{Range: feed.state.Range, Sequence: feed.watermark}
		if pass := feed.reconciliation; pass != nil {
			if pass.cursor == (record.Key{}) || pass.exhaustion != nil {
				continue
			}
			saved.Cursor = pass.cursor
		}
		watermarks = append(watermarks, saved)
	}
	return watermarks, b.resetCount
}

func (b *Builder) getResetCount() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.resetCount
}

// saveCheckpoint saves what has changed in the index, and truncates the change logs below it
// as far as retention allows.
func (r *run) saveCheckpoint(ctx context.Context) error {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	// Once the run has ended, the files may be those of an imported checkpoint.
	if err := r.ctx.Err(); err != nil {
		return err
	}
	if err := r.removeLeftovers(); err != nil {
		return err
	}
	var (
		config        = &r.builder.config
		header        loadedCheckpoint
		resetCount    uint64
		savedBusyTime time.Duration
		checkpoint    *index.Checkpoint
	)
	err := r.takeTurn(func() error {
		header.watermarks, resetCount = r.builder.listWatermarks()
		checkpoint, header.position, savedBusyTime = r.index.BeginCheckpoint(), r.getSavedPosition(), r.busyTime
		return nil
	})
	if err != nil {
		return err
	}
	defer func() {
		r.turn.Lock()
		defer r.turn.Unlock()
		checkpoint.Abort()
	}()
	manifest, err := r.writeLogs(ctx, checkpoint)
	if err != nil {
		return errors.Join(err, r.removeUnlistedSegments())
	}
	header.storeStamp = config.Store.GetStamp()
	// After an error either manifest may be the durable one, so the segments of both stay until the next attempt.
	if err := r.builder.writeManifest(&header, manifest, resetCount); errors.Is(err, errCheckpointInvalidated) {
		return errors.Join(err, r.removeUnlistedSegments())
	} else if err != nil {
		return err
	}
	r.lacksCheckpoint.Store(false)
	r.turn.Lock()
	checkpoint.Commit()
	r.busyTime -= savedBusyTime
	r.turn.Unlock()
	removeErr := r.removeUnlistedSegments()
	failpoint.Reach("checkpoint/before-truncate")
	r.truncation.Lock()
	defer r.truncation.Unlock()
	r.savedWatermarks = header.watermarks
	return errors.Join(removeErr, r.truncateChangeLogsLocked())
}

// writeLogs makes everything durable that the returned manifest of the index depends on.
func (r *run) writeLogs(ctx context.Context, checkpoint *index.Checkpoint) ([]byte, error) {
	takeTurn := func(copySlice func() error) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		r.isCopying.Store(true)
		defer r.isCopying.Store(true)
		return r.takeTurn(copySlice)
	}
	var yielder concurrent.Yielder
	checkpoint.RunBesideWriter = func(copySlice func() error) error {
		yielder.YieldUntil(r.builder.getDueTime(time.Now()))
		if err := cmp.Or(ctx.Err(), r.ctx.Err()); err != nil {
			return err
		}
		return copySlice()
	}
	manifest, err := checkpoint.WriteLogs(r.builder.config.getSegmentDirectory(), takeTurn)
	if err != nil {
		return nil, err
	}
	// The checkpoint must not be ahead of what the store keeps in a crash.
	failpoint.Reach("checkpoint/before-flush")
	return manifest, r.builder.config.Store.Flush()
}

// writeManifest takes the result of listWatermarks for header as resetCount.
func (b *Builder) writeManifest(header *loadedCheckpoint, indexManifest []byte, resetCount uint64) error {
	b.manifestMutex.Lock()
	defer b.manifestMutex.Unlock()
	if b.getResetCount() != resetCount {
		return errCheckpointInvalidated
	}
	b.mutex.Lock()
	b.isCheckpointDiscarded = false
	b.mutex.Unlock()
	return safefile.Write(b.config.FS, b.config.CheckpointPath, checkpointFormat, func(writer io.Writer) error {
		return header.write(writer, indexManifest)
	})
}

// yieldToCheckpoint follows a turn under a backlog, which may change more than one slice can save.
func (r *run) yieldToCheckpoint(turnDuration time.Duration) {
	deadline := time.Now().Add(scheduler.ComputeCheckpointPause(turnDuration))
	for time.Now().Before(deadline) && r.isCopying.Swap(false) {
		time.Sleep(min(sliceTimeout, time.Until(deadline)))
	}
}

func (r *run) removeUnlistedSegments() error {
	return r.index.RemoveObsoleteFiles(r.builder.config.getSegmentDirectory())
}

// removeLeftovers frees the space of interrupted checkpoints, of a replaced index and of earlier releases.
func (r *run) removeLeftovers() error {
	config, err := &r.builder.config, r.removeUnlistedSegments()
	for _, suffix := range legacySuffixes {
		err = errors.Join(err, config.FS.RemoveAll(config.CheckpointPath+suffix))
	}
	return err
}

// getTruncationPoint returns the last change of a shard that neither the
// checkpoint with the given watermarks nor the shard's feed needs.
func (b *Builder) getTruncationPoint(state *store.ShardState, watermarks []watermark) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	point := uint64(0)
	for _, feed := range b.feeds {
		if feed.state.ID == state.ID {
			point = feed.watermark
		}
	}
	for _, saved := range watermarks {
		if saved.Range.Covers(state.Range) {
			point = min(point, saved.Sequence)
		}
	}
	return point
}
