package bench

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// openLoop sends requests on a fixed schedule, however long earlier ones take.
type openLoop struct {
	start    time.Time
	duration time.Duration
	// rate is the number of requests a second outside the burst.
	rate        float64
	burst       Burst
	maxInFlight int
	send        func(scheduled time.Time)
	// skip is called instead of send while maxInFlight requests are in flight.
	skip func()
}

// run returns when the schedule or ctx has ended and every request has finished.
func (l openLoop) run(ctx context.Context) {
	var requests sync.WaitGroup
	defer requests.Wait()
	var inFlightCount atomic.Int64
	const roundingError = 1e-7 // Accumulated in offset, in seconds.
	for offset := 0.0; l.rate > 0 && offset+roundingError < l.duration.Seconds(); {
		scheduled := l.start.Add(time.Duration(offset * float64(time.Second)))
		if !concurrent.Sleep(ctx, time.Until(scheduled)) {
			return
		}
		if inFlightCount.Load() >= int64(l.maxInFlight) {
			l.skip()
		} else {
			inFlightCount.Add(1)
			requests.Go(func() {
				defer inFlightCount.Add(-1)
				l.send(scheduled)
			})
		}
		if l.burst.Factor > 0 && offset >= l.burst.Start.Seconds() && offset < (l.burst.Start+l.burst.Length).Seconds() {
			offset += 1 / (l.rate * l.burst.Factor)
		} else {
			offset += 1 / l.rate
		}
	}
	concurrent.Sleep(ctx, time.Until(l.start.Add(l.duration)))
}

// runClosedLoop calls send from concurrency goroutines, without pause, until end.
func runClosedLoop(ctx context.Context, concurrency int, end time.Time, send func()) {
	concurrent.RunParallel(concurrency, func(int) {
		for ctx.Err() == nil && time.Now().Before(end) {
			send()
		}
	})
}

// processRanges divides [0, count) into ranges of at most size, and calls process
// for each from concurrency goroutines. It stops at the first error.
func processRanges(ctx context.Context, concurrency, count, size int, process func(first, end int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for first := 0; first < count && groupContext.Err() == nil; first += size {
		group.Go(func() error { return process(first, min(first+size, count)) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}
