package dataservice

import (
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// maxPreloadedCount bounds the records that are preloaded although the response may have no room for them.
	maxPreloadedCount = 32
	// A read that misses the page cache adds missScore, and another subtracts 1. So the score rises
	// while more than one read in missScore+1 misses.
	missScore, maxMissScore = 4, 64
)

// cacheMissTracker learns whether reads of records miss the page cache. Otherwise preloading them only adds system calls.
type cacheMissTracker struct {
	// score may lose concurrent updates.
	score atomic.Int32
}

func (t *cacheMissTracker) areFrequent() bool { return t.score.Load() > maxMissScore/2 }

func (t *cacheMissTracker) recordRead(hasMissed bool) {
	if score := t.score.Load(); hasMissed {
		t.score.Store(min(score+missScore, maxMissScore))
	} else if score > 0 {
		t.score.Store(score - 1)
	}
}

// preloadRecords lets the disk read the records concurrently, while the barriers are in flight. It returns no data.
func (r *recordReader) preloadRecords() {
	// The read behind the barriers reports any error.
	_ = r.service.config.Store.WithView(func(view *store.View) error {
		err := view.Preload(r.keys[:min(len(r.keys), maxPreloadedCount)], r.needsPart)
		r.hasMissedCache = view.HasMissedCache()
		return err
	})
}
