package coordinator

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
)

const (
	// A call suggests slow links if it has slowCallBytes, and ends in an unknown outcome after slowCallDuration.
	// That is the election timeout, and the bytes that 2 Mbit/s carry in it.
	slowCallBytes    = 128 << 10
	slowCallDuration = 500 * time.Millisecond
	// callSizeDivisor lets two such calls reduce the largest write to smallChunkBytes.
	callSizeDivisor = 16
	// The limit doubles after a call that it has shortened succeeds within fastCallDuration, and once per callSizeLifetime.
	fastCallDuration = slowCallDuration / 5
	callSizeLifetime = time.Minute
)

// callSizeLimit bounds the operations in a call to a leader while the peer links seem slow.
// Heartbeats wait behind a log entry,
// so one that takes longer than the election timeout to send deposes each leader before it commits.
// The zero value has no limit.
type callSizeLimit struct {
	current atomic.Pointer[timedLimit]
}

type timedLimit struct {
	byteCount int
	setAt     time.Time
}

// getBytes returns math.MaxInt if there is no limit.
func (l *callSizeLimit) getBytes() int {
	const maxDoublingCount = 10
	limit := l.current.Load()
	if limit == nil {
		return math.MaxInt
	}
	byteCount := limit.byteCount << min(time.Since(limit.setAt)/callSizeLifetime, maxDoublingCount)
	if byteCount >= smallChunkBytes<<maxDoublingCount {
		l.current.CompareAndSwap(limit, nil)
	}
	return byteCount
}

// recordCall takes a call with byteCount bytes of operations. isShortened means that it left some for a later call.
func (l *callSizeLimit) recordCall(byteCount int, isShortened bool, duration time.Duration, cause *apierror.Error) {
	switch limit := l.getBytes(); {
	case cause != nil && cause.Code == apierror.OutcomeUnknown && byteCount >= slowCallBytes && duration >= slowCallDuration:
		l.current.Store(&timedLimit{min(limit, max(byteCount/callSizeDivisor, smallChunkBytes)), time.Now()})
	case cause == nil && isShortened && limit != math.MaxInt && duration <= fastCallDuration && 4*byteCount >= limit:
		l.current.Store(&timedLimit{2 * limit, time.Now()})
	}
}
