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
	// p99 and mean are those between the last two readings.
	p99, mean time.Duration
}

// GetP99 returns the 99th percentile between the last two readings. A simulation gets the
// maximum duration, because a real one would make it nondeterministic.
func (d *SchedulerDelay) GetP99() time.Duration {
	if YieldHook != nil {
		return math.MaxInt64
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.refreshLocked()
	return d.p99
}

// GetMean is GetP99 for the mean. A simulation gets 0.
func (d *SchedulerDelay) GetMean() time.Duration {
	if YieldHook != nil {
		return 0
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.refreshLocked()
	return d.mean
}

func (d *SchedulerDelay) refreshLocked() {
	if time.Since(d.readAt) >= schedulerDelayInterval {
		samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
		metrics.Read(samples)
		d.addReading(samples[0].Value.Float64Histogram())
		d.readAt = time.Now()
	}
}

func (d *SchedulerDelay) addReading(cumulative *metrics.Float64Histogram) {
	recent, total := slices.Clone(cumulative.Counts), uint64(0)
	for i, count := range d.counts {
		recent[i] -= count
	}
	totalSeconds := 0.0
	for i, count := range recent {
		total, totalSeconds = total+count, totalSeconds+float64(count)*max(cumulative.Buckets[i], 0)
	}
	d.counts, d.p99 = cumulative.Counts, 0
	d.mean = time.Duration(totalSeconds / float64(max(total, 1)) * float64(time.Second))
	for i, remaining := 0, total; remaining > total/100; i++ {
		remaining -= recent[i]
		d.p99 = time.Duration(max(cumulative.Buckets[i], 0) * float64(time.Second))
	}
}
