// Package callstart bounds the age of a write on its way from a client to a node, without synchronized clocks.
//
// A time has the form "CLOCK:MILLISECONDS", where CLOCK identifies the monotonic clock of one node process.
// In lagboundv1.CallStartHeader, a client states when its call began on each clock that it has read at the endpoint.
// A node that finds no recent time of its own clock there refuses the write, and returns a reading.
package callstart

import (
	"crypto/rand"
	"strconv"
	"strings"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// MaxAge is how long after the start of its call a node accepts a write.
const MaxAge = lagboundv1.MaxCallAge

// clockIDLength gives 60 random bits.
const clockIDLength = 12

// clock counts a suspend of the machine, and never steps back.
type clock struct {
	id string

	mutex   sync.Mutex
	readAt  time.Time
	elapsed time.Duration
}

var processClock = newClock()

func newClock() *clock { return &clock{id: rand.Text()[:clockIDLength], readAt: time.Now()} }

func (c *clock) readMilliseconds() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.elapsed += concurrent.GetElapsedTime(c.readAt, now)
	c.readAt = now
	return c.elapsed.Milliseconds()
}

// CheckHeader refuses a write unless values, those of its lagboundv1.CallStartHeader, are absent or show
// that its call began within MaxAge.
func CheckHeader(values []string) error { return processClock.checkHeader(values) }

func (c *clock) checkHeader(values []string) error {
	if len(values) == 0 {
		return nil
	}
	now := c.readMilliseconds()
	if c.hasStartBetween(values, now-MaxAge.Milliseconds(), now) {
		return nil
	}
	err := apierror.New(apierror.Unavailable,
		"Lagbound-Call-Start has no time of the last %s on clock %s, so the write may be outdated", MaxAge, c.id)
	err.NodeTime = formatTime(c.id, now)
	return err
}

// hasStartBetween reports whether values have a time on this clock from first to last, in milliseconds.
func (c *clock) hasStartBetween(values []string, first, last int64) bool {
	for text := range strings.SplitSeq(strings.Join(values, ","), ",") {
		clockID, start, isValid := parseTime(text)
		if isValid && clockID == c.id && start >= first && start <= last {
			return true
		}
	}
	return false
}

func formatTime(clockID string, milliseconds int64) string {
	return clockID + ":" + strconv.FormatInt(milliseconds, 10)
}

func parseTime(text string) (clockID string, milliseconds int64, isValid bool) {
	clockID, digits, _ := strings.Cut(strings.TrimSpace(text), ":")
	milliseconds, err := strconv.ParseInt(digits, 10, 64)
	return clockID, milliseconds, err == nil
}
