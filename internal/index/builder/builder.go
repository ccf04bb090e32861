// Package builder keeps a node's index up to date with the change logs of all
// its replicas. It also reclaims tombstones, writes checkpoints, rebuilds from
// the base store, and verifies the index against it.
//
// The index has one writer at a time, which works in bounded turns and
// parallelizes inside them. The change log on disk is the only queue.
package builder

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// A run that fails within stableRunDuration of its start may have been failed
	// by its checkpoint, so the next run rebuilds from the base store.
	stableRunDuration = time.Minute
	restartDelay      = 200 * time.Millisecond
)

// ErrNotLoaded reports that the index is being loaded or replaced.
var ErrNotLoaded = errors.New("the index is being loaded")

// Config configures New.
type Config struct {
	FS             vfs.FS
	CheckpointPath string
	Store          *store.Store
	Index          index.Config
	Logger         *slog.Logger
	Retention      Retention
	// CatchUpWorkers, if higher, replaces Index.Workers until the replicas are ready
	// and IsCaughtUp, unless it is nil, reports true, or the index has no backlog for catchUpIdleTimeout.
	CatchUpWorkers int
	IsCaughtUp     func() bool
	// Preload, if not nil, is from StartPreload with the same file and Index.
	Preload *Preload
	// Source, if not nil, is asked once for a checkpoint, if the builder starts without an index.
	Source CheckpointSource
	// LagBound, unless 0, lets the builder leave more time to requests while its lag is far below it.
	LagBound time.Duration
	// CheckpointInterval overrides the default of 10 s.
	CheckpointInterval time.Duration
}

// Builder is safe for concurrent use.
type Builder struct {
	config Config
	meter  admission.Meter
	// schema names the fields to index.
	schema atomic.Pointer[record.Schema]
	// fittingFields were ready in the schema at the start, and complete in each loaded checkpoint. It changes only
	// between runs.
	fittingFields record.FieldSet
	// provisional belongs to the index's writer, and outlasts a run.
	provisional provisionalFields
	// run is nil while no index is loaded.
	run atomic.Pointer[run]
	// history is guarded by the truncation mutex of the current run.
	history logHistory
	// preload is nil once a run has taken it.
	preload *Preload
	// wake signals new work, and urgent a reader that waits for it.
	wake, urgent chan struct{}
	// batchDue signals that missingWeight is 0.
	batchDue chan struct{}

	// attached is signaled by Attach.
	attached chan struct{}
	// exportMutex is held during ExportCheckpoint.
	exportMutex sync.Mutex

	cancel  context.CancelFunc
	stopped sync.WaitGroup

	// manifestMutex serializes the changes of the file at Config.CheckpointPath, and precedes mutex.
	manifestMutex sync.Mutex

	// mutex guards the fields below, and those of every Feed.
	mutex sync.Mutex
	feeds []*Feed
	// attachedRecordCount sums the records that replicas had at their call of Attach.
	attachedRecordCount uint64
	// orphans are ranges that may hold rows of removed replicas.
	orphans []*reconciliation
	// missingWeight is what the unindexed changes lack for the next batch to start early.
	missingWeight uint64
	// resetCount rises whenever a watermark stops being valid.
	resetCount uint64
	// isCheckpointDiscarded voids the watermarks of a checkpoint that was being loaded when it was discarded.
	isCheckpointDiscarded bool
}

// New returns a builder. Attach the stored replicas, then call Start.
func New(config Config) *Builder {
	if config.CheckpointInterval == 0 {
		config.CheckpointInterval = 10 * time.Second
	}
	history := logHistory{retention: config.Retention}
	b := &Builder{
		config: config, history: history, preload: config.Preload, wake: make(chan struct{}, 1),
		urgent: make(chan struct{}, 1), cancel: func() {},
	}
	b.attached, b.batchDue = make(chan struct{}, 1), make(chan struct{}, 1)
	b.fittingFields = record.CollectFieldIDs(config.Index.Schema.ListIndexedFields()) &^ config.Index.Schema.Building
	b.schema.Store(config.Index.Schema)
	return b
}

// Start loads the checkpoint and consumes the change logs, in the background.
func (b *Builder) Start() {
	var ctx context.Context
	ctx, b.cancel = context.WithCancel(context.Background())
	// A process that was killed during a transfer has left its files.
	for _, suffix := range []string{ExportSuffix, ImportSuffix} {
		if err := b.config.FS.RemoveAll(b.config.CheckpointPath + suffix); err != nil {
			b.config.Logger.Warn("could not delete the files of an index transfer", "error", err)
		}
	}
	b.stopped.Go(func() { b.supervise(ctx) })
}

// Close stops the builder and frees the index.
func (b *Builder) Close() {
	b.cancel()
	b.stopped.Wait()
}

// supervise replaces the index after every failure. The base store is intact,
// so a failure costs only time.
func (b *Builder) supervise(ctx context.Context) {
	useCheckpoint, wasExhausted := true, false
	for isFirstRun := true; ; isFirstRun = false {
		start := time.Now()
		err := b.runUntilFailure(ctx, useCheckpoint, isFirstRun)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errCheckpointReplaced) {
			continue
		}
		// The replay after a checkpoint may exhaust the memory in every run, however long it takes.
		isExhausted := errors.Is(err, memory.ErrExhausted)
		useCheckpoint = (isFirstRun || time.Since(start) >= stableRunDuration) && (!isExhausted || !wasExhausted)
		wasExhausted = isExhausted
		b.config.Logger.Error("the index builder failed, and replaces its index", "error", err, "use_checkpoint", useCheckpoint)
		if !concurrent.Sleep(ctx, restartDelay) {
			return
		}
	}
}

func (b *Builder) notify() { concurrent.Signal(b.wake) }

// GetIndex returns the index for reading, or ErrNotLoaded. What it holds for a
// range is defined only while that range's Feed is ready.
func (b *Builder) GetIndex() (*index.Index, error) {
	if current := b.run.Load(); current != nil {
		return current.index, nil
	}
	return nil, ErrNotLoaded
}

// GetIndexStats returns the index's statistics, which are zero until it is loaded.
func (b *Builder) GetIndexStats() index.Stats { return b.GetIndexStatsLeaving(0) }

// GetIndexStatsLeaving is GetIndexStats with limits that leave withheldBytes of the index's budget unused.
func (b *Builder) GetIndexStatsLeaving(withheldBytes int64) index.Stats {
	if current := b.run.Load(); current != nil {
		return current.index.GetStatsLeaving(withheldBytes)
	}
	return index.Stats{}
}

// GetRestoreStats is GetIndexStatsLeaving with the limits for the records of a backup.
func (b *Builder) GetRestoreStats(withheldBytes int64) index.Stats {
	if current := b.run.Load(); current != nil {
		return current.index.GetRestoreStats(withheldBytes)
	}
	return index.Stats{}
}

// GetDrainRate returns the admission weight per second that the builder can index.
func (b *Builder) GetDrainRate() float64 { return b.meter.GetRate() }

// GetWorkRates returns the index's rates, which are zero until it is loaded. That of graph work includes the sweep
// that each insert must pay for.
func (b *Builder) GetWorkRates() admission.WorkRates {
	if current := b.run.Load(); current != nil {
		rates := current.index.GetWorkRates()
		slowdown := 1 + scheduler.ComputeSweepTimeRatio(current.getSweepStats())
		rates[admission.GraphWork] /= slowdown
		rates[admission.PlainGraphWork] /= slowdown
		return rates
	}
	return admission.WorkRates{}
}

// HasCostlyKeywords is that of the index, and true until it is loaded.
func (b *Builder) HasCostlyKeywords() bool {
	current := b.run.Load()
	return current == nil || current.index.HasCostlyKeywords()
}

// SaveCheckpoint writes a checkpoint now, so that the next start replays little.
func (b *Builder) SaveCheckpoint(ctx context.Context) error {
	return b.withRun(ctx, func(ctx context.Context, current *run) error { return current.saveCheckpoint(ctx) })
}

func (b *Builder) listFeeds() []*Feed {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Clone(b.feeds)
}

// assignWatermarks starts every feed from the checkpoint's watermark for its
// range, or from the base store if there is none.
func (b *Builder) assignWatermarks(watermarks []watermark) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var owned []record.Range
	for _, feed := range b.feeds {
		state := feed.state
		owned = append(owned, state.Range)
		feed.resetLocked()
		for _, candidate := range watermarks {
			if b.isCheckpointDiscarded || !candidate.Range.Covers(state.Range) || candidate.Sequence > state.Sequence {
				continue
			}
			if candidate.Cursor == (record.Key{}) {
				feed.reconciliation, feed.readyAt, feed.isIndexFull = nil, state.Sequence, false
			} else if candidate.Range == state.Range {
				feed.reconciliation.cursor = candidate.Cursor
			}
			feed.watermark = 0
			feed.advanceLocked(candidate.Sequence)
			break
		}
	}
	b.orphans = nil
	for _, unowned := range record.Complement(owned) {
		b.orphans = append(b.orphans, &reconciliation{keyRange: unowned})
	}
}
