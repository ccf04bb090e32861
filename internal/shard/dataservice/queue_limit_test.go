package dataservice

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index"
)

// offerScans starts burstSize scans in each interval, and returns the sorted durations of those that succeed.
// A queue of 2 processors serves 1,000 a second.
func offerScans(t *testing.T, q *scanQueue, burstSize int, interval, duration time.Duration) (served []time.Duration) {
	var scans sync.WaitGroup
	var mutex sync.Mutex
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(interval) {
		for range burstSize {
			scans.Go(func() {
				start := time.Now()
				if q.runRead(t.Context(), func(index.Scope) error { time.Sleep(2 * time.Millisecond); return nil }) == nil {
					mutex.Lock()
					defer mutex.Unlock()
					served = append(served, time.Since(start))
				}
			})
		}
	}
	scans.Wait()
	slices.Sort(served)
	return served
}

func TestSaturatedScanQueueStaysShortAtItsCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newScanQueue(2)
		offerScans(t, q, 3, 2*time.Millisecond, 3*time.Second)
		served := offerScans(t, q, 3, 2*time.Millisecond, 10*time.Second)
		require.InEpsilon(t, 10_000, len(served), 0.02)
		require.Less(t, served[len(served)-1], 80*time.Millisecond)

		offerScans(t, q, 1, 2*time.Millisecond, 10*time.Second)
		require.Len(t, offerScans(t, q, 400, time.Second, time.Second), 400, "the limit has ended")
	})
}

func TestBurstsWithinTheCapacityAreNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Len(t, offerScans(t, newScanQueue(2), 400, 500*time.Millisecond, 5*time.Second), 4000)
	})
}
