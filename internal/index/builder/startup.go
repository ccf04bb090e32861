package builder

import (
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
)

// loadedCheckpoint is the content of a checkpoint.
type loadedCheckpoint struct {
	index      *index.Index
	watermarks []watermark
	position   backfillPosition
	// storeStamp covers every change in index. It is zero in version 1.
	storeStamp lineage.Stamp
}

// Preload is a load of the checkpoint that runs while the node opens its store.
type Preload struct {
	done   sync.WaitGroup
	loaded loadedCheckpoint
	err    error
}

// StartPreload starts loading the checkpoint, for the builder that gets the result
// as Config.Preload. It does not use config.Store.
func StartPreload(config Config) *Preload {
	p := &Preload{}
	p.done.Go(func() { p.loaded, p.err = loadCheckpoint(config) })
	return p
}

// take waits for the load, and passes its index to the caller.
func (p *Preload) take() (loaded loadedCheckpoint, err error) {
	p.done.Wait()
	loaded, p.loaded = p.loaded, loadedCheckpoint{}
	return loaded, p.err
}

// Close frees the index if no builder has taken it. That builder must be closed.
func (p *Preload) Close() {
	if loaded, _ := p.take(); loaded.index != nil {
		loaded.index.Close()
	}
}

// takeCheckpoint returns the preloaded checkpoint once, and then reads the file. It
// refuses a checkpoint with changes that the store lacks.
func (b *Builder) takeCheckpoint() (loaded loadedCheckpoint, err error) {
	if b.preload != nil {
		loaded, err = b.preload.take()
		b.preload = nil
	} else {
		config := b.config
		config.Index.Schema = b.GetSchema()
		loaded, err = loadCheckpoint(config)
	}
	if err != nil {
		return loadedCheckpoint{}, err
	}
	if err := b.config.Store.CheckStamp(b.config.CheckpointPath, loaded.storeStamp); err != nil {
		loaded.index.Close()
		return loadedCheckpoint{}, err
	}
	return loaded, nil
}

// prefetchChanges reads ahead the changes that a restart replays. Their chunks
// point to each other, so the replay would otherwise wait for one read at a time.
func (r *run) prefetchChanges() {
	for _, feed := range r.builder.listFeeds() {
		if from := feed.getPosition(); from.reconciliation == nil {
			r.builder.config.Store.PrefetchChanges(r.ctx, from.state, from.watermark)
		}
	}
}

// updateCatchUp gives the index every processor for as long as the scheduler reports a catch-up.
func (r *run) updateCatchUp(isBacklogged bool) error {
	config, readiness := &r.builder.config, scheduler.Readiness{IsBacklogged: isBacklogged}
	readiness.ReadyCount, readiness.RecoveringCount = r.builder.countFeeds()
	if r.scheduler.IsCatchingUp() && readiness.RecoveringCount == 0 {
		readiness.HasCurrentLogs = r.builder.isCaughtUp()
	}
	if !r.scheduler.UpdateCatchUp(time.Now(), readiness) {
		return nil
	}
	if r.scheduler.IsCatchingUp() {
		r.catchUpStart = time.Now()
		return r.index.SetWorkerCount(config.getCatchUpWorkerCount())
	}
	r.batch, r.readAhead = batch{}, readAhead{}
	config.Logger.Info("the index caught up", "duration", time.Since(r.catchUpStart))
	return r.index.SetWorkerCount(config.Index.Workers)
}

func (b *Builder) isCaughtUp() bool { return b.config.IsCaughtUp == nil || b.config.IsCaughtUp() }

// countFeeds omits the feeds that wait for deletes, which may take any time.
func (b *Builder) countFeeds() (readyCount, recoveringCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, feed := range b.feeds {
		if feed.isReadyLocked() {
			readyCount++
		} else if !feed.isIndexFull {
			recoveringCount++
		}
	}
	return readyCount, recoveringCount
}

func (c *Config) getCatchUpWorkerCount() int { return max(c.CatchUpWorkers, c.Index.Workers) }
