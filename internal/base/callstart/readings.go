package callstart

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// clockDriftDivisor allows for monotonic clocks whose rates differ by 4%.
	clockDriftDivisor = 25
	// maxReadingCount keeps the header below 3 KiB.
	maxReadingCount = 120
	// A new reading removes those older than readingTTL, whose processes may have ended.
	readingTTL = time.Hour
	// unknownStart is the header without readings. A proxy may drop an empty one.
	unknownStart = "unknown"
)

// ComputeOffset returns at most how far another machine's clock advances from a reading, which was
// received at receivedAt, until target. A reading from after a suspend of this machine does not raise the result.
func ComputeOffset(receivedAt, target time.Time) time.Duration {
	offset := -concurrent.GetElapsedTime(target, receivedAt)
	return offset - offset.Abs()/clockDriftDivisor
}

// Readings holds a client's readings of the clocks at one endpoint, of which a load balancer has several.
// The zero value is empty. It is safe for concurrent use.
type Readings struct {
	mutex     sync.Mutex
	byClockID map[string]reading
}

type reading struct {
	milliseconds int64
	receivedAt   time.Time
}

// RecordTime stores the node_time of an error that has just arrived. It returns the clock's ID, or "" if there is none.
func (r *Readings) RecordTime(nodeTime string) string {
	clockID, milliseconds, isValid := parseTime(nodeTime)
	if !isValid {
		return ""
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.byClockID == nil {
		r.byClockID = map[string]reading{}
	}
	maps.DeleteFunc(r.byClockID, func(id string, stored reading) bool {
		return id == clockID || time.Since(stored.receivedAt) > readingTTL
	})
	if len(r.byClockID) == maxReadingCount {
		// Behind a round-robin balancer, the oldest reading is the next that is needed.
		delete(r.byClockID, slices.Collect(maps.Keys(r.byClockID))[rand.N(maxReadingCount)])
	}
	r.byClockID[clockID] = reading{milliseconds, time.Now()}
	return clockID
}

// FormatHeader returns the lagboundv1.CallStartHeader of a call that began at startedAt.
func (r *Readings) FormatHeader(startedAt time.Time) string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.byClockID) == 0 {
		return unknownStart
	}
	times := make([]string, 0, len(r.byClockID))
	for clockID, stored := range r.byClockID {
		offset := ComputeOffset(stored.receivedAt, startedAt)
		times = append(times, formatTime(clockID, stored.milliseconds+offset.Milliseconds()))
	}
	return strings.Join(times, ",")
}
