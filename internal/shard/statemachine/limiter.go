package statemachine

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/record"
)

// Limiter bounds the memory that the machines of one node use together, whatever their number.
// Machines wait in FIFO order. It is safe for concurrent use.
type Limiter struct {
	transactions *semaphore.Weighted
	// filterBytes holds the decoded filters of purges. It is acquired after transactions, and after a store.Group.
	filterBytes *semaphore.Weighted
}

// NewLimiter returns a limiter that lets transactionCount machines apply entries at once.
func NewLimiter(transactionCount int) *Limiter {
	return &Limiter{semaphore.NewWeighted(int64(transactionCount)), semaphore.NewWeighted(record.MaxDecodedFilterBytes)}
}

// acquireWeight has no timeout, because a committed entry cannot be refused.
func acquireWeight(available *semaphore.Weighted, weight int64) {
	_ = available.Acquire(context.Background(), weight) // Fails only when its context ends.
}
