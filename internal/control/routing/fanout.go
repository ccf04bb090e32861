package routing

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// Once half of a fan-out's calls have returned, the others get a multiple of that time in all, and at
	// least minStragglerDelay, before they are hedged. Equal calls thus set the delay, whatever the query
	// costs and the load is. The multiple grows as the longest of n exponential delays does, with ln n.
	minStragglerFactor = 2
	minStragglerDelay  = 5 * time.Millisecond
)

// fanOut is concurrent calls to several nodes. One goroutine with one timer starts them and takes
// their responses. Only a call that is local, slow or unsuccessful gets a goroutine of its own.
type fanOut[T any] struct {
	*Gather[T]
	assignments []Assignment
	excluded    []transport.NodeID
	start       time.Time
	// pending has an element for each assignment, which is nil once it is finished or delegated.
	pending []pendingReply[T]
	// completed receives the index of each call that has returned.
	completed chan int
	delegated sync.WaitGroup

	mutex  sync.Mutex
	result outcome[T]
}

// runFanOut is callNodes for several assignments.
func (g *Gather[T]) runFanOut(
	ctx context.Context, assignments []Assignment, excluded []transport.NodeID, cause *apierror.Error,
) outcome[T] {
	f := &fanOut[T]{
		Gather: g, assignments: assignments, excluded: excluded, start: time.Now(),
		pending: make([]pendingReply[T], len(assignments)), completed: make(chan int, len(assignments)),
		result: outcome[T]{parts: make([]Part[T], 0, len(assignments))},
	}
	callCount := 0
	for i, assignment := range assignments {
		if call, result := g.prepareCall(assignment, cause); call == nil {
			f.result.merge(result)
		} else {
			f.pending[i] = f.startCall(ctx, i, call)
			callCount++
		}
	}
	transport.EndBatchStep(ctx)
	f.takeResponses(ctx, callCount)
	for i, slow := range f.pending {
		if slow != nil {
			f.delegate(func() outcome[T] { return g.waitWithHedge(ctx, assignments[i], excluded, f.start, 0, slow.wait) })
		}
	}
	f.delegated.Wait()
	return f.result
}

func (f *fanOut[T]) startCall(ctx context.Context, index int, call Call[T]) pendingReply[T] {
	router, node := f.Router, f.assignments[index].Node
	if node != router.self && call.tryStart(ctx, router.transport, node, transport.Completion{Queue: f.completed, Tag: index}) {
		return call
	}
	callContext, cancel := context.WithCancel(ctx)
	running := &goroutineCall[T]{cancel: cancel, result: make(chan reply[T], 1)}
	router.callers.Go(func() {
		running.result <- call.invoke(callContext, router.GetClient(node))
		f.completed <- index
	})
	return running
}

// takeResponses returns once all calls have returned, the others are due for a hedge, or ctx has ended.
func (f *fanOut[T]) takeResponses(ctx context.Context, callCount int) {
	timer := time.NewTimer(hedgeDelay)
	defer timer.Stop()
	for count := range callCount {
		if count == callCount/2+1 {
			elapsed := time.Since(f.start)
			delay := time.Duration(float64(elapsed) * max(minStragglerFactor, math.Log(float64(callCount))))
			timer.Reset(min(max(delay, minStragglerDelay), hedgeDelay) - elapsed)
		}
		// A response that has arrived takes precedence, or a busy coordinator would hedge it.
		if len(f.completed) > 0 {
			f.takeResponse(ctx, <-f.completed)
			continue
		}
		select {
		case index := <-f.completed:
			f.takeResponse(ctx, index)
		case <-timer.C:
			return
		case <-ctx.Done():
			return
		}
	}
}

func (f *fanOut[T]) takeResponse(ctx context.Context, index int) {
	assignment, received := f.assignments[index], f.pending[index].wait(ctx)
	f.pending[index] = nil
	f.recordReply(assignment.Node, f.start, received)
	if !received.isComplete() {
		failed := received
		f.delegate(func() outcome[T] { return f.handleIncomplete(ctx, assignment, failed, f.excluded) })
		return
	}
	f.addOutcome(outcome[T]{parts: []Part[T]{{assignment, received.response}}})
}

// delegate finishes an assignment on another goroutine.
func (f *fanOut[T]) delegate(finish func() outcome[T]) {
	f.delegated.Add(1)
	f.Router.callers.Go(func() {
		defer f.delegated.Done()
		f.addOutcome(finish())
	})
}

func (f *fanOut[T]) addOutcome(result outcome[T]) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.result.merge(result)
}

// goroutineCall is a call to this node, or to one that has no open connection.
type goroutineCall[T any] struct {
	cancel context.CancelFunc
	result chan reply[T]
}

func (c *goroutineCall[T]) wait(ctx context.Context) reply[T] {
	defer c.cancel()
	select {
	case result := <-c.result:
		return result
	case <-ctx.Done():
		c.cancel()
		return <-c.result
	}
}
