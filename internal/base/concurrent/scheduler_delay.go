package concurrent

import (
	"math"
	"runtime/metrics"
	"slices"
	"sync"
	"time"
)

// schedulerDelayInterval is the least time between readings. A busy process samples hundreds of waits in it.
const schedulerDelayInterval = 150 * time.Millisecond

// SchedulerDelay measures how long runnable goroutines wait for a processor. Its zero value is ready for concurrent use.
type SchedulerDelay struct {
	mutex  sync.Mutex
	readAt time.Time
	counts []uint64
	p99    time.Duration
}

// GetP99 returns the 99th percentile between the last two readings. A simulation gets the
// maximum duration, because a real one would make it nondeterministic.
func (d *SchedulerDelay) GetP99() time.Duration {
	if YieldHook != nil {
		return math.MaxInt64
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if time.Since(d.readAt) >= schedulerDelayInterval {
		samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
		metrics.Read(samples)
		d.addReading(samples[0].Value.Float64Histogram())
		d.readAt = time.Now()
	}
	return d.p99
}

func (d *SchedulerDelay) addReading(cumulative *metrics.Float64Histogram) {
	recent, total := slices.Clone(cumulative.Counts), uint64(0)
	for i, count := range d.counts {
		recent[i] -= count
	}
	for _, count := range recent {
		total += count
	}
	d.counts, d.p99 = cumulative.Counts, 0
	for i, remaining := 0, total; remaining > total/100; i++ {
		remaining -= recent[i]
		d.p99 = time.Duration(max(cumulative.Buckets[i], 0) * float64(time.Second))
	}
}
