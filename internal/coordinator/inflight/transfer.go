package inflight

import (
	"sync"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// A transfer times out after a grace period plus the time that its bytes so far
// take at a minimum rate. The strict values apply while other requests wait.
const (
	lenientGrace          = 10 * time.Second
	lenientBytesPerSecond = 64 << 10
	strictGrace           = 2 * time.Second
	strictBytesPerSecond  = 1 << 20
	transferCheckInterval = 250 * time.Millisecond
)

// PrefixBytes is how much of a request must arrive before its declared length is
// reserved, so that a declaration alone holds no memory.
const PrefixBytes = 16 << 10

// Transfer times out a request that arrives, or a response that is read, too slowly.
type Transfer struct {
	limiter   *Limiter
	abort     func(*Transfer)
	startedAt time.Time
	byteCount atomic.Int64

	mutex      sync.Mutex
	timer      *time.Timer
	isStopped  bool
	isTimedOut bool
}

// StartTransfer calls abort, at most once and never after Stop has returned, if
// the transfer times out. abort must not call Stop.
func (l *Limiter) StartTransfer(abort func(*Transfer)) *Transfer {
	transfer := &Transfer{limiter: l, abort: abort, startedAt: time.Now()}
	transfer.mutex.Lock()
	defer transfer.mutex.Unlock()
	transfer.timer = time.AfterFunc(strictGrace, transfer.checkProgress)
	return transfer
}

// AddProgress extends the timeout by the time that byteCount bytes may take.
func (t *Transfer) AddProgress(byteCount int) { t.byteCount.Add(int64(byteCount)) }

// Stop ends the timeout, and reports whether it had expired.
func (t *Transfer) Stop() (isTimedOut bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isStopped = true
	t.timer.Stop()
	return t.isTimedOut
}

func (t *Transfer) checkProgress() {
	grace, bytesPerSecond := lenientGrace, time.Duration(lenientBytesPerSecond)
	if t.limiter.isUnderPressure() {
		grace, bytesPerSecond = strictGrace, strictBytesPerSecond
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.isStopped:
	case time.Since(t.startedAt) < grace+time.Duration(t.byteCount.Load())*(time.Second/bytesPerSecond):
		t.timer.Reset(transferCheckInterval)
	default:
		t.isTimedOut = true
		t.abort(t)
	}
}

// NewTimeoutError returns the error for a request that arrived too slowly.
func (t *Transfer) NewTimeoutError() *apierror.Error {
	return apierror.New(apierror.Unavailable,
		"the request timed out after %d bytes in %s; the minimum rate is %d bytes/s, or %d under load",
		t.byteCount.Load(), time.Since(t.startedAt).Round(time.Millisecond),
		lenientBytesPerSecond, strictBytesPerSecond).WithReason(lagboundv1.ErrorReason_ERROR_REASON_TRANSFER_TIMEOUT)
}

// CheckRequestSize returns an error if size exceeds the limit of a request.
func CheckRequestSize(size int64) error {
	if size <= record.MaxRequestBytes {
		return nil
	}
	return apierror.NewTooLarge("the request has at least %d bytes, above the limit of %d", size, record.MaxRequestBytes)
}
