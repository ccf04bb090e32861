package routing

import "context"

// Waiter is told when a request's Gather waits for a few shards, and decides whether it may go on waiting.
// Its methods may run concurrently, and after Gather.Run has returned.
type Waiter interface {
	// RecordWait says that a step has waited long, and that only callCount of its calls remain.
	RecordWait(callCount int)
	// MayRetry takes ranges that are unavailable on all their replicas.
	MayRetry(failures []Failure) bool
}

type waiterKey struct{}

// WithWaiter returns a context whose Gathers consult waiter.
func WithWaiter(ctx context.Context, waiter Waiter) context.Context {
	return context.WithValue(ctx, waiterKey{}, waiter)
}

// findWaiter returns nil if ctx has none.
func findWaiter(ctx context.Context) Waiter {
	waiter, _ := ctx.Value(waiterKey{}).(Waiter)
	return waiter
}
