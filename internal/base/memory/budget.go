// Package memory divides a node's memory limit into budgets, and provides
// off-heap arrays whose pages are charged to a budget.
package memory

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// ErrExhausted reports that a reservation does not fit in its budget.
var ErrExhausted = errors.New("memory budget exhausted")

// Budget counts reserved bytes against a fixed limit. Callers reserve before
// they allocate. It is safe for concurrent use.
type Budget struct {
	// LongPollBytes is the part of Used that waiting calls hold. Their servers maintain it.
	LongPollBytes atomic.Int64

	name      string
	limit     int64
	used      atomic.Int64
	available *semaphore.Weighted
	// isGoverned makes a large TryReserve wait while the Go runtime exceeds its limit.
	isGoverned atomic.Bool
	// spareBytes is the governor's latest result of computeSpareBytes.
	spareBytes atomic.Int64
	input      inputThrottle
	shares     [ClassCount]Share
}

// NewBudget returns an empty budget of limit bytes. The name appears in errors.
func NewBudget(name string, limit int64) *Budget {
	budget := &Budget{name: name, limit: limit, available: semaphore.NewWeighted(limit)}
	for class := range budget.shares {
		budget.shares[class].budget = budget
	}
	return budget
}

// TryReserve reserves size bytes without waiting for a release, or returns ErrExhausted.
// On the budget of RunGovernor, a large reservation may wait for a garbage collection.
func (b *Budget) TryReserve(size int64) error {
	if !b.available.TryAcquire(size) {
		return b.newExhaustedError(size)
	}
	b.used.Add(size)
	b.collectBeforeAllocation(size)
	return nil
}

func (b *Budget) collectBeforeAllocation(size int64) {
	if size >= largeReservationBytes && b.isGoverned.Load() {
		CollectExcessGarbage()
	}
}

// Reserve waits in FIFO order until size bytes are available. It returns
// ErrExhausted if it must wait beyond timeout or the end of ctx, or if size exceeds the limit.
func (b *Budget) Reserve(ctx context.Context, size int64, timeout time.Duration) error {
	if size > b.limit || !concurrent.AcquireWithin(ctx, b.available, size, timeout) {
		return b.newExhaustedError(size)
	}
	b.used.Add(size)
	return nil
}

// Release returns size reserved bytes to the budget.
func (b *Budget) Release(size int64) {
	b.used.Add(-size)
	b.available.Release(size)
}

// Name returns the name given to NewBudget.
func (b *Budget) Name() string { return b.name }

// Limit returns the budget's size in bytes.
func (b *Budget) Limit() int64 { return b.limit }

// GetMaxRequestBytes returns the most that one request may use while it keeps other large
// requests out: the budget, and the memory that the node's records do not occupy.
func (b *Budget) GetMaxRequestBytes() int64 { return b.limit + b.spareBytes.Load() }

// Used returns the number of reserved bytes.
func (b *Budget) Used() int64 { return b.used.Load() }

func (b *Budget) newExhaustedError(size int64) error {
	return fmt.Errorf("%w: %s needs %d bytes, and %d of %d are in use", ErrExhausted, b.name, size, b.Used(), b.limit)
}
