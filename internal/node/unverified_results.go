package node

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// unverifiedResultsRetention is how long release 0.3.0 kept a saved result.
const unverifiedResultsRetention = 11 * time.Minute

// unverifiedResults is the period in which the cluster may lack saved results of release 0.3.0.
// It begins when the node starts on such data, or joins a node that is within that period.
type unverifiedResults struct {
	store  *store.Store
	logger *slog.Logger
	// startMilliseconds is when the period began, by callstart.ReadClock.
	startMilliseconds atomic.Int64
	markMutex         sync.Mutex
	marked            chan struct{}
}

func newUnverifiedResults(baseStore *store.Store, logger *slog.Logger) *unverifiedResults {
	return &unverifiedResults{store: baseStore, logger: logger, marked: make(chan struct{}, 1)}
}

func (r *unverifiedResults) HasUnverifiedResults() bool { return r.store.HasUnverifiedResults() }

func (r *unverifiedResults) MarkUnverifiedResults() error {
	r.markMutex.Lock()
	defer r.markMutex.Unlock()
	if r.HasUnverifiedResults() {
		return nil
	}
	defer concurrent.Signal(r.marked)
	r.startMilliseconds.Store(callstart.ReadClock())
	return r.store.MarkUnverifiedResults()
}

// mayLackResult reports whether the call in ctx may have begun before the period.
func (r *unverifiedResults) mayLackResult(ctx context.Context) bool {
	return r.HasUnverifiedResults() && !callstart.IsAfter(ctx, r.startMilliseconds.Load())
}

// runExpiry ends the period once every result that the cluster may lack has expired.
func (r *unverifiedResults) runExpiry(ctx context.Context) {
	for {
		for !r.HasUnverifiedResults() {
			select {
			case <-r.marked:
			case <-ctx.Done():
				return
			}
		}
		r.logger.Warn("the data is from release 0.3.0, so writes with an idempotency key need Lagbound-Call-Start",
			"duration", unverifiedResultsRetention)
		if !concurrent.Sleep(ctx, unverifiedResultsRetention) {
			return
		}
		if err := r.store.ExpireUnverifiedResults(); err != nil {
			r.logger.Warn("could not record that the results of release 0.3.0 have expired", "error", err)
		}
	}
}
