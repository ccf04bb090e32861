package builder

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	checkpointSliceBytes = 1 << 20
	maxWatermarkCount    = 1 << 16

	// A checkpoint is due after Config.CheckpointInterval if a restart would repeat
	// dueBusyShare of that time, at once if it would repeat urgentBusyShare, and
	// after idleCheckpointFactor intervals if it would repeat anything.
	dueBusyShare         = 0.15
	urgentBusyShare      = 0.4
	idleCheckpointFactor = 6
	checksPerInterval    = 40
	// A busy builder yields this part of each turn's time to a checkpoint in progress.
	checkpointShareDivisor = 3
	maxCheckpointYield     = 40 * time.Millisecond
	// checkpointRestFactor keeps a large index from being written continuously.
	checkpointRestFactor = 3
)

// A checkpoint is a uint32 count of watermarks, the watermarks, a
// backfillPosition, the index, and from version 2 a lineage.Stamp of the store.
// The index is copied while it changes, and replaying from the watermarks makes it exact.
var checkpointFormat = safefile.Format{Name: "checkpoint", Version: 2, OldestVersion: 1}

var errCheckpointInvalidated = errors.New("a replica was reset during the checkpoint")

// watermark says that the index holds every change in Range up to Sequence.
type watermark struct {
	Range    record.Range
	Sequence uint64
}

// loadCheckpoint returns a panic as an error.
func loadCheckpoint(config Config) (loaded loadedCheckpoint, err error) {
	start := time.Now()
	err = concurrent.CatchPanic(func() error {
		return safefile.Read(config.FS, config.CheckpointPath, checkpointFormat, func(reader io.Reader) error {
			return safefile.ReadPrefix(config.FS, config.CheckpointPath, checkpointFormat, func(rowReader io.Reader) error {
				return loaded.read(config, reader, rowReader)
			})
		})
	})
	if err == nil {
		err = loaded.index.SetWorkerCount(config.Index.Workers)
	}
	if err != nil {
		if loaded.index != nil {
			loaded.index.Close()
		}
		return loadedCheckpoint{}, err
	}
	config.Logger.Info("loaded the index checkpoint", "row_count", loaded.index.GetStats().RowCount, "duration", time.Since(start))
	return loaded, nil
}

// read takes two readers of the same file, as index.Load does.
func (c *loadedCheckpoint) read(config Config, reader, rowReader io.Reader) (err error) {
	if err = errors.Join(c.readHeader(reader), c.readHeader(rowReader)); err == nil {
		config.Index.Workers = config.getCatchUpWorkerCount()
		c.index, err = index.Load(config.Index, reader, rowReader)
	}
	if err != nil || safefile.GetVersion(reader) == 1 {
		return err
	}
	return binary.Read(reader, binary.LittleEndian, &c.storeStamp)
}

func (c *loadedCheckpoint) readHeader(reader io.Reader) error {
	var count uint32
	if err := binary.Read(reader, binary.LittleEndian, &count); err != nil {
		return err
	}
	if count > maxWatermarkCount {
		return fmt.Errorf("%w: the watermark count %d exceeds %d", safefile.ErrCorrupt, count, maxWatermarkCount)
	}
	c.watermarks = make([]watermark, count)
	if err := binary.Read(reader, binary.LittleEndian, c.watermarks); err != nil {
		return err
	}
	return binary.Read(reader, binary.LittleEndian, &c.position)
}

// saveCheckpoints writes a checkpoint whenever one is due, until the run ends.
func (r *run) saveCheckpoints() error {
	config := r.builder.config
	previous := time.Now()
	for delay := time.Duration(0); concurrent.Sleep(r.ctx, max(delay, config.CheckpointInterval/checksPerInterval)); {
		r.turn.Lock()
		busyTime, isCatchingUp := r.busyTime, r.catchUp.isActive
		r.turn.Unlock()
		start := time.Now()
		if delay = 0; !isCheckpointDue(config.CheckpointInterval, start.Sub(previous), busyTime, isCatchingUp) {
			continue
		}
		err := r.saveCheckpoint(r.ctx)
		previous, delay = time.Now(), checkpointRestFactor*time.Since(start)
		// The change log is kept until a checkpoint succeeds, so a failure loses nothing.
		// The next attempt is never urgent, because it may fill the disk again.
		if err != nil && r.ctx.Err() == nil && !errors.Is(err, errCheckpointInvalidated) {
			config.Logger.Warn("could not write the index checkpoint", "error", err)
			delay = max(delay, config.CheckpointInterval)
		}
	}
	return nil
}

// isCheckpointDue takes the time since the previous checkpoint, and the builder's
// time that a restart from it would repeat. See journal/restart.md.
func isCheckpointDue(interval, elapsed, busyTime time.Duration, isCatchingUp bool) bool {
	busyShare := float64(busyTime) / float64(interval)
	return busyShare >= urgentBusyShare && !isCatchingUp ||
		busyShare >= dueBusyShare && elapsed >= interval ||
		busyTime > 0 && elapsed >= idleCheckpointFactor*interval
}

// listWatermarks returns the watermarks of the feeds that have one, and the
// value of resetCount for which they hold.
func (b *Builder) listWatermarks() (watermarks []watermark, resetCount uint64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, feed := range b.feeds {
		if feed.reconciliation == nil {
			watermarks = append(watermarks, watermark{feed.state.Range, feed.watermark})
		}
	}
	return watermarks, b.resetCount
}

// saveCheckpoint replaces the checkpoint, and truncates the change logs below it
// as far as retention allows.
func (r *run) saveCheckpoint(ctx context.Context) error {
	r.checkpointMutex.Lock()
	defer r.checkpointMutex.Unlock()
	b := r.builder
	var watermarks []watermark
	var resetCount uint64
	var position backfillPosition
	var savedBusyTime time.Duration
	var source *index.CheckpointWriter
	err := r.takeTurn(func() error {
		watermarks, resetCount = b.listWatermarks()
		source, position, savedBusyTime = r.index.NewCheckpointWriter(), r.backfill.backfillPosition, r.busyTime
		return nil
	})
	if err != nil {
		return err
	}
	err = safefile.WriteRecycling(b.config.FS, b.config.CheckpointPath, checkpointFormat, func(writer io.Writer) error {
		if err := r.writeCheckpoint(ctx, writer, watermarks, position, source); err != nil {
			return err
		}
		if _, current := b.listWatermarks(); current != resetCount {
			return errCheckpointInvalidated
		}
		// The checkpoint must not be ahead of what the store keeps in a crash.
		failpoint.Reach("checkpoint/before-flush")
		if err := b.config.Store.Flush(); err != nil {
			return err
		}
		return binary.Write(writer, binary.LittleEndian, b.config.Store.GetStamp())
	})
	if err != nil {
		return err
	}
	r.turn.Lock()
	r.busyTime -= savedBusyTime
	r.turn.Unlock()
	failpoint.Reach("checkpoint/before-truncate")
	r.truncation.Lock()
	defer r.truncation.Unlock()
	r.savedWatermarks = watermarks
	return r.truncateChangeLogsLocked()
}

func (r *run) writeCheckpoint(ctx context.Context, writer io.Writer, watermarks []watermark, position backfillPosition, source *index.CheckpointWriter) error {
	buffer := binary.LittleEndian.AppendUint32(nil, uint32(len(watermarks)))
	buffer, err := binary.Append(buffer, binary.LittleEndian, watermarks)
	if err == nil {
		buffer, err = binary.Append(buffer, binary.LittleEndian, position)
	}
	for isDone := false; err == nil && !isDone; buffer = buffer[:0] {
		err = r.takeTurn(func() error {
			buffer, isDone = source.AppendSlice(buffer, checkpointSliceBytes)
			r.hasCopiedSlice.Store(true)
			return ctx.Err()
		})
		if err == nil {
			_, err = writer.Write(buffer)
		}
		failpoint.Reach("checkpoint/after-slice")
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
