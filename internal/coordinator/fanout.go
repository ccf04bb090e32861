package coordinator

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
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
	// throttleDuration is how long the two limits below apply after saturated replicas have refused a large query.
	// The refusals that those limits cause do not extend it, so cheap queries cannot sustain them.
	throttleDuration = 5 * time.Second
	// largeQueriesPerProcessor keep the slots for long scans of three replicas busy.
	largeQueriesPerProcessor = 2
	// The large queries of a limiter may hold 1/largeWaiterDivisor of the request memory while they wait.
	largeWaiterDivisor = 4
)

// fanOutLimiter bounds the calls that a coordinator's index queries of one class have in
// progress. A query that waits here costs little, while one that has started
// holds a goroutine on this node and on every node that it asks.
type fanOutLimiter struct {
	class     admission.QueryClass
	limit     int64
	available *semaphore.Weighted
	queue     admission.QueueLimit
	shedder   *admission.Shedder
	// largeQueryCount includes those that wait.
	largeQueryCount atomic.Int64
	// throttleEnd is nil until a large query has been refused by saturated replicas, or for request memory.
	throttleEnd atomic.Pointer[time.Time]
}

// fanOutLimiters keeps queries that wait for a builder from delaying the others.
type fanOutLimiters [admission.QueryClassCount]struct{ bounded, strong *fanOutLimiter }

func newFanOutLimiters() (limiters fanOutLimiters) {
	for class := range admission.QueryClassCount {
		limiters[class].bounded, limiters[class].strong = newFanOutLimiter(class), newFanOutLimiter(class)
	}
	return limiters
}

func newFanOutLimiter(class admission.QueryClass) *fanOutLimiter {
	limit := int64(callsPerProcessor * min(runtime.GOMAXPROCS(0), 8))
	return &fanOutLimiter{class: class, limit: limit, available: semaphore.NewWeighted(limit), shedder: admission.NewQueryShedder()}
}

// classifyQuery sets the class of a request that ranks resultCount records.
func (s *session) classifyQuery(resultCount int, isExact, hasSummary bool) {
	s.class, s.resultCount = admission.ClassifyQuery(resultCount, isExact, hasSummary), resultCount
}

func (s *session) getFanOutLimiter(isStrong bool) *fanOutLimiter {
	if isStrong {
		return s.coordinator.fanOut[s.class].strong
	}
	return s.coordinator.fanOut[s.class].bounded
}

// isThrottled reports whether l is for large queries, and one has lately been refused for an overload.
// Otherwise they have the limits of plain queries, because their class alone does not show that they are costly.
func (l *fanOutLimiter) isThrottled() bool {
	end := l.throttleEnd.Load()
	return end != nil && time.Now().Before(*end)
}

// computeFanOutWeight returns the part of limiter that the request takes to ask nodeCount nodes. The throttled queries
// that run together fit half of the request memory, so none is refused for it after its scans.
func (s *session) computeFanOutWeight(limiter *fanOutLimiter, nodeCount int) int64 {
	if limiter.isThrottled() {
		size := int64(roundCopies * min(s.resultCount*typicalRecordBytes, s.getRoundBytes()))
		return max(callsPerProcessor/largeQueriesPerProcessor, limiter.limit*size/max(s.memory.budget.Limit()/2, 1))
	}
	weight := min(int64(nodeCount), limiter.limit/4)
	if s.turnDuration > 0 {
		return max(1, weight/batchedCallsPerCall)
	}
	return weight
}

// admitQuery refuses a query before it holds size bytes of a budget of budgetBytes. Otherwise the caller must call release.
func (l *fanOutLimiter) admitQuery(size, budgetBytes int64) (release func(), _ error) {
	if !l.shedder.Admit(time.Now()) {
		return nil, errQueryShed
	}
	if l.class != admission.LargeQueries {
		return func() {}, nil
	}
	release = func() { l.largeQueryCount.Add(-1) }
	if count := l.largeQueryCount.Add(1); l.isThrottled() && count > 1 && count*size > budgetBytes/largeWaiterDivisor {
		release()
		return nil, apierror.NewOverloaded(fanOutTimeout/4,
			"this node has %d exact searches or requests for over %d records in progress", count-1, admission.MaxPlainResultCount)
	}
	return release, nil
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

// run calls query once there is room for weight. wait releases the calls that have returned
// if the query then waits long for a few shards.
func (l *fanOutLimiter) run(ctx context.Context, weight int64, wait *shardWait, query func() error) error {
	queue := &l.queue
	if l.isThrottled() {
		queue = new(admission.QueueLimit) // A few callers make a standing queue, so only admitQuery limits it.
	}
	switch _, err := queue.Acquire(ctx, l.available, weight, fanOutTimeout); {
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
