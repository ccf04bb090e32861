package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// textSliceNanoseconds is the estimated work that a request may do between two peer calls without a slot, and
	// then between two checks of its context.
	textSliceNanoseconds = 1_000_000
	// textQueueTimeout is how long a request waits for a slot before it is refused.
	textQueueTimeout = 500 * time.Millisecond
)

// newTextSlots bounds the requests that search the term statistics or analyze records for more than a slice.
func newTextSlots(processorCount int) *semaphore.Weighted {
	return semaphore.NewWeighted(int64(min(max(processorCount/2, 2), 16)))
}

// textMeter is the termstats.Meter of one request, and also counts its analysis of records. A step is the work
// between two peer calls. It is not safe for concurrent use.
type textMeter struct {
	ctx   context.Context
	slots *semaphore.Weighted
	// nanoseconds is the work of the current slice.
	nanoseconds int
	hasSlot     bool
	yielder     concurrent.Yielder
	// err has ended the request. Everything that it has computed from text since then is incomplete.
	err error
}

// AddWork implements termstats.Meter.
func (m *textMeter) AddWork(nanoseconds int) (mayContinue bool) {
	if m.nanoseconds += nanoseconds; m.nanoseconds >= textSliceNanoseconds && m.err == nil {
		m.nanoseconds, m.err = 0, m.startSlice()
	}
	return m.err == nil
}

func (m *textMeter) startSlice() error {
	if m.hasSlot {
		m.yielder.YieldIfDue()
	} else {
		m.hasSlot = concurrent.AcquireWithin(m.ctx, m.slots, 1, textQueueTimeout)
	}
	switch err := m.ctx.Err(); {
	case err != nil:
		return apierror.New(apierror.Unavailable, "the request ended during the analysis of text: %v", err)
	case !m.hasSlot:
		return apierror.NewOverloaded(textQueueTimeout,
			"long analyses of text, such as typo corrections, have waited more than %s on this node", textQueueTimeout)
	}
	return nil
}

// finishStep releases the slot. The step's results are valid only if it returns nil. t may be nil.
func (t *textSession) finishStep() error {
	if t == nil {
		return nil
	}
	t.releaseSlot()
	t.meter.nanoseconds = 0
	return t.meter.err
}

// releaseSlot does nothing if t is nil or holds none.
func (t *textSession) releaseSlot() {
	if t != nil && t.meter.hasSlot {
		t.meter.slots.Release(1)
		t.meter.hasSlot = false
	}
}
