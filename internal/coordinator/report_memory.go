package coordinator

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// replicaReportBytes covers a replica's encoded and decoded report, and what Status derives from it.
	replicaReportBytes  = 1 << 10
	reportMemoryDivisor = 8
	// reportMemoryTimeout outlasts the other kinds of sharedCollection while a node is silent.
	reportMemoryTimeout = 4 * time.Second
)

// reportLimiter bounds the memory of the collections of every node's report to 1/reportMemoryDivisor of the
// request budget. They wait in FIFO order, and one can always proceed.
type reportLimiter struct {
	Cluster
	limitBytes int64
	available  *semaphore.Weighted
	reports    sharedCollection[nodeReports]
}

func newReportLimiter(config Config) *reportLimiter {
	limitBytes := config.Budget.Limit() / reportMemoryDivisor
	return &reportLimiter{Cluster: config.Cluster, limitBytes: limitBytes, available: semaphore.NewWeighted(limitBytes)}
}

// measureCollection returns the memory of one report from each node.
func (l *reportLimiter) measureCollection() (size int64) {
	if state := l.GetState(); state != nil {
		for _, shard := range state.Shards {
			size += replicaReportBytes * int64(max(len(shard.Members), len(shard.Target)))
		}
	}
	return min(size, l.limitBytes)
}

// CollectReports is for a caller that neither retains nor modifies the reports. It returns none if it gets no memory.
func (l *reportLimiter) CollectReports(ctx context.Context) nodeReports {
	reports, _ := l.reports.waitForResult(ctx, l, l.Cluster.CollectReports)
	return reports
}

// sharedCollection lets the calls that wait for a reportLimiter share one result. Its zero value is ready for use.
type sharedCollection[T any] struct {
	mutex sync.Mutex
	// next is nil, or has not begun to collect.
	next *pendingCollection[T]
}

type pendingCollection[T any] struct {
	// result and err are readable once done is closed.
	done   chan struct{}
	result T
	err    error
}

var errNoReportMemory = apierror.NewOverloaded(overloadRetryDelay, "other requests use this node's memory for status reports")

// waitForResult returns the result of a call of collect that began after this call did.
func (s *sharedCollection[T]) waitForResult(
	ctx context.Context, limiter *reportLimiter, collect func(context.Context) T,
) (result T, _ error) {
	size := limiter.measureCollection()
	if limiter.available.TryAcquire(size) {
		defer limiter.available.Release(size)
		return collect(ctx), nil
	}
	pending, isFirst := s.joinNext()
	if !isFirst {
		select {
		case <-pending.done:
			return pending.result, pending.err
		case <-ctx.Done():
			return result, apierror.From(ctx.Err(), apierror.Unavailable)
		}
	}
	defer close(pending.done)
	ctx = context.WithoutCancel(ctx) // The other calls need the result, and each step has a timeout.
	hasMemory := concurrent.AcquireWithin(ctx, limiter.available, size, reportMemoryTimeout)
	s.mutex.Lock()
	s.next = nil
	s.mutex.Unlock()
	if hasMemory {
		defer limiter.available.Release(size)
		pending.result, pending.err = collect(ctx), nil
	}
	return pending.result, pending.err
}

func (s *sharedCollection[T]) joinNext() (_ *pendingCollection[T], isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isFirst = s.next == nil; isFirst {
		s.next = &pendingCollection[T]{done: make(chan struct{}), err: errNoReportMemory}
	}
	return s.next, isFirst
}
