package grpcapi

import (
	"context"

	"google.golang.org/grpc/tap"
)

// maxUnstartedCalls bounds the calls of all connections whose goroutines have not yet run.
const maxUnstartedCalls = 64

// startQueue has an element for each call that grpc-go has allocated and whose handler has not started.
// No budget covers such a call, and readers can create them faster than the scheduler runs them.
type startQueue chan struct{}

type stopRemovalKey struct{}

// addCall is a tap.ServerInHandle. It blocks the reader of a connection while the queue is full, so further
// calls stay in their sockets, and connections take turns. It waits only for CPU time, never for a client.
func (q startQueue) addCall(ctx context.Context, _ *tap.Info) (context.Context, error) {
	q <- struct{}{}
	// A call of an unknown method, or one whose deadline has passed, ends without a handler.
	stopRemoval := context.AfterFunc(ctx, func() { <-q })
	return context.WithValue(ctx, stopRemovalKey{}, stopRemoval), nil
}

// removeCall is the first step of every handler.
func (q startQueue) removeCall(ctx context.Context) {
	if stopRemoval := ctx.Value(stopRemovalKey{}).(func() bool); stopRemoval() {
		<-q
	}
}
