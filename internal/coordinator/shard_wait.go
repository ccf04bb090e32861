package coordinator

import (
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
)

const (
	// A request that waits for an unavailable shard holds memory, and a slot of its client. At most maxWaiterCount
	// do so on a node, and maxLateWaiterCount once the outage has outlasted their timeout. The others fail at once.
	maxWaiterCount, maxLateWaiterCount = 64, 4
	// outageRetryDelay is the retry_after of those, which keeps their retries from becoming an overload.
	outageRetryDelay = 500 * time.Millisecond
)

// shardWait decides whether one request waits for unavailable shards. It implements routing.Waiter.
type shardWait struct {
	outages *shardOutages
	// isNeeded reports whether an outage concerns the request.
	isNeeded                func(shardOutage) bool
	timeout                 time.Duration
	allowPartial, isKeyRead bool

	mutex sync.Mutex
	// permit is nil unless the request has calls of a fanOutLimiter.
	permit *fanOutPermit
	// isWaiter says that the request is counted in outages.waiterCount.
	isWaiter, hasEnded bool
}

// startKeyWait returns the shardWait of a read of keys. The caller must call end.
func (s *session) startKeyWait(keys []record.Key) *shardWait {
	return &shardWait{
		outages: &s.coordinator.shardOutages, timeout: s.retryTimeout, isKeyRead: true,
		isNeeded: func(outage shardOutage) bool {
			return !outage.keySince.IsZero() &&
				slices.ContainsFunc(keys, func(key record.Key) bool { return outage.Range.Contains(key.Hash()) })
		},
	}
}

// getAge returns how long outage has concerned requests of this kind.
func (w *shardWait) getAge(outage shardOutage) time.Duration {
	if w.isKeyRead {
		return time.Since(outage.keySince)
	}
	return time.Since(outage.since)
}

// startIndexWait returns the shardWait of an index query. The caller must call end.
func (s *session) startIndexWait(allowPartial bool) *shardWait {
	readsFullShards := s.readsFullShards
	return &shardWait{
		outages: &s.coordinator.shardOutages, timeout: s.retryTimeout, allowPartial: allowPartial,
		isNeeded: func(outage shardOutage) bool { return !readsFullShards || !isIndexFull(outage.Failure) },
	}
}

// listFailures returns the known outages within ranges, unless the request may wait for them.
func (w *shardWait) listFailures(ranges []record.Range) (failures []routing.Failure) {
	outages := w.outages.listOutages(func(outage shardOutage) bool {
		return w.isNeeded(outage) && slices.ContainsFunc(ranges, outage.Range.Overlaps)
	})
	if len(outages) == 0 {
		return nil
	}
	isOld := func(outage shardOutage) bool { return w.getAge(outage) >= w.timeout }
	switch hasOld := slices.ContainsFunc(outages, isOld); {
	case hasOld && w.allowPartial:
		outages = slices.DeleteFunc(outages, func(outage shardOutage) bool { return !isOld(outage) })
	case hasOld && w.tryBecomeWaiter(maxLateWaiterCount), !hasOld && w.tryBecomeWaiter(maxWaiterCount):
		return nil
	}
	for _, outage := range outages {
		cause := *outage.Error
		cause.RetryAfter = min(w.getAge(outage), outageRetryDelay)
		failures = append(failures, routing.Failure{Range: outage.Range, Error: &cause})
	}
	return failures
}

func (w *shardWait) tryBecomeWaiter(limit int32) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isWaiter && !w.hasEnded {
		if w.isWaiter = w.outages.waiterCount.Add(1) <= limit; !w.isWaiter {
			w.outages.waiterCount.Add(-1)
		}
	}
	return w.isWaiter
}

// MayRetry implements routing.Waiter.
func (w *shardWait) MayRetry(failures []routing.Failure) bool {
	w.outages.addDoubts(failures)
	w.shrinkPermit(1, true)
	return len(w.listFailures(listFailedRanges(failures))) == 0
}

// RecordWait implements routing.Waiter.
func (w *shardWait) RecordWait(callCount int) { w.shrinkPermit(callCount, false) }

// shrinkPermit leaves a throttled query its permit until a call has failed, because all its calls take long.
func (w *shardWait) shrinkPermit(callCount int, hasFailed bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.permit != nil && (hasFailed || !w.permit.limiter.isThrottled()) {
		w.permit.shrink(int64(callCount))
	}
}

// replacePermit releases the previous permit. permit may be nil.
func (w *shardWait) replacePermit(permit *fanOutPermit) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.permit != nil {
		w.permit.shrink(0)
	}
	w.permit = permit
}

// end reports whether the request has waited for an outage.
func (w *shardWait) end() (wasWaiter bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if wasWaiter = w.isWaiter; wasWaiter {
		w.outages.waiterCount.Add(-1)
	}
	w.isWaiter, w.hasEnded = false, true
	return wasWaiter
}
