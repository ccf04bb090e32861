package grpcapi

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/tap"
)

// maxUnstartedCalls is the length of a startQueue at which connections deliver no more input.
const maxUnstartedCalls = 64

// startQueue counts the calls that grpc-go has allocated and that have neither memory, nor a slot to wait for it.
// No budget covers such a call, and readers can create them faster than the scheduler runs them.
type startQueue struct {
	length  atomic.Int64
	hasRoom *sync.Cond
}

func newStartQueue() *startQueue { return &startQueue{hasRoom: sync.NewCond(new(sync.Mutex))} }

type stopRemovalKey struct{}

// addCall is a tap.ServerInHandle. It must not block, because grpc-go holds a mutex that the connection's writer needs.
func (q *startQueue) addCall(ctx context.Context, _ *tap.Info) (context.Context, error) {
	q.length.Add(1)
	// A call of an unknown method, or one whose deadline has passed, ends without a handler.
	return context.WithValue(ctx, stopRemovalKey{}, context.AfterFunc(ctx, q.decrementLength)), nil
}

// removeCall follows the admission of a unary call, and precedes any wait for more than CPU time. It may be repeated.
// A refused call stays until its handler returns, or else a flood would accumulate behind a lock whose holder is preempted.
func (q *startQueue) removeCall(ctx context.Context) {
	if stopRemoval, exists := ctx.Value(stopRemovalKey{}).(func() bool); exists && stopRemoval() {
		q.decrementLength()
	}
}

func (q *startQueue) decrementLength() {
	if q.length.Add(-1) == maxUnstartedCalls-1 {
		q.hasRoom.L.Lock()
		defer q.hasRoom.L.Unlock()
		q.hasRoom.Broadcast()
	}
}

// waitForRoom blocks a reader while the queue is full. It waits only for CPU time, never for a client.
func (q *startQueue) waitForRoom() {
	// The last check follows Unlock, which may yield to other readers.
	for q.length.Load() >= maxUnstartedCalls {
		q.hasRoom.L.Lock()
		if q.length.Load() >= maxUnstartedCalls {
			q.hasRoom.Wait()
		}
		q.hasRoom.L.Unlock()
	}
}
