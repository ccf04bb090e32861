package routing

import (
	"sync"
	"time"
)

const (
	// Once half of a fan-out's calls have returned, the others get stragglerFactor
	// times as long in all, and at least minStragglerDelay, before they are hedged.
	// Equal calls thus set the delay, whatever the query costs and the load is.
	stragglerFactor   = 2
	minStragglerDelay = 5 * time.Millisecond
	// minStragglerFanOut is the fewest calls whose median is meaningful.
	minStragglerFanOut = 3
)

// fanOut advances the hedges of the calls that are much slower than the others.
// A nil fanOut does nothing.
type fanOut struct {
	start time.Time
	mutex sync.Mutex
	// remainingCount is how many more calls must return before half have.
	remainingCount int
	hedgeTimers    []*time.Timer
}

func newFanOut(callCount int) *fanOut {
	if callCount < minStragglerFanOut {
		return nil
	}
	return &fanOut{start: time.Now(), remainingCount: callCount/2 + 1, hedgeTimers: make([]*time.Timer, 0, callCount)}
}

func (f *fanOut) addCall(hedgeTimer *time.Timer) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hedgeTimers = append(f.hedgeTimers, hedgeTimer)
}

// finishCall stops hedgeTimer for good.
func (f *fanOut) finishCall(hedgeTimer *time.Timer) {
	if f == nil {
		hedgeTimer.Stop()
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	hedgeTimer.Stop()
	if f.remainingCount--; f.remainingCount != 0 {
		return
	}
	elapsed := time.Since(f.start)
	if delay := max(stragglerFactor*elapsed, minStragglerDelay); delay < hedgeDelay {
		for _, timer := range f.hedgeTimers {
			if timer.Stop() {
				timer.Reset(delay - elapsed)
			}
		}
	}
}
