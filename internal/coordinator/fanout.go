package coordinator

import (
	"context"
	"errors"
	"runtime"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

const (
	callsPerProcessor = 64
	fanOutTimeout     = time.Second
	// Batched calls cost less, and a coordinator makes them only during its turn.
	batchedCallsPerCall = 8
)

// fanOutLimiter bounds the calls that a coordinator's index queries have in
// progress. A query that waits here costs little, while one that has started
// holds a goroutine on this node and on every node that it asks.
type fanOutLimiter struct {
	limit     int64
	available *semaphore.Weighted
	queue     admission.QueueLimit
	// longScanShares is that of longScanPermit. All requests have one budget, so they use that of the bounded limiter.
	longScanShares *semaphore.Weighted
}

// fanOutLimiters keeps queries that wait for a builder from delaying the others.
type fanOutLimiters struct{ bounded, strong *fanOutLimiter }

func newFanOutLimiter() *fanOutLimiter {
	limit := int64(callsPerProcessor * min(runtime.GOMAXPROCS(0), 8))
	return &fanOutLimiter{
		limit: limit, available: semaphore.NewWeighted(limit), longScanShares: semaphore.NewWeighted(longScanShareCount),
	}
}

// fanOutPermit is one query's part of a fanOutLimiter.
type fanOutPermit struct {
	limiter *fanOutLimiter
	weight  int64
}

// shrink releases all but weight calls.
func (p *fanOutPermit) shrink(weight int64) {
	if weight < p.weight {
		p.limiter.available.Release(p.weight - weight)
		p.weight = weight
	}
}

// run calls query once there is room for its calls to nodeCount nodes. wait releases
// those that have returned if the query then waits long for a few shards.
func (l *fanOutLimiter) run(ctx context.Context, nodeCount int, isBatched bool, wait *shardWait, query func() error) error {
	weight := min(int64(nodeCount), l.limit/4)
	if isBatched {
		weight = max(1, weight/batchedCallsPerCall)
	}
	switch _, err := l.queue.Acquire(ctx, l.available, weight, fanOutTimeout); {
	case errors.Is(err, admission.ErrQueueFull):
		return apierror.NewOverloaded(fanOutTimeout/4, "index queries arrive faster than this node's %d calls serve them", l.limit)
	case err != nil:
		return apierror.NewOverloaded(fanOutTimeout/4,
			"index queries have waited more than %s for one of this node's %d calls", fanOutTimeout, l.limit)
	}
	wait.replacePermit(&fanOutPermit{l, weight})
	defer wait.replacePermit(nil)
	return query()
}
