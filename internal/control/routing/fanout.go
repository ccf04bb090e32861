package routing

import (
	"context"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/hedging"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// unconfirmedDurationFactor allows for an expected duration that no concurrent call confirms.
const unconfirmedDurationFactor = 2

// fanOut is concurrent calls to nodes. One goroutine with one timer starts them and takes
// their responses. Only a call that is local, slow or unsuccessful gets a goroutine of its own.
type fanOut[T any] struct {
	*Gather[T]
	history
	assignments []Assignment
	start       time.Time
	pacer       *hedging.Pacer
	// pending has an element for each assignment, which is nil once it is finished or delegated.
	pending []pendingReply[T]
	// completed receives the index of each call that has returned.
	completed chan int
	delegated sync.WaitGroup
	// delegatedCount is used only by the goroutine of runFanOut.
	delegatedCount int

	mutex  sync.Mutex
	result outcome[T]
}

// runFanOut is callNodes for anything but one local call.
func (g *Gather[T]) runFanOut(ctx context.Context, assignments []Assignment, earlier history) outcome[T] {
	f := &fanOut[T]{
		Gather: g, history: earlier, assignments: assignments, start: time.Now(),
		pending: make([]pendingReply[T], len(assignments)), completed: make(chan int, len(assignments)),
		result: outcome[T]{parts: make([]Part[T], 0, len(assignments))},
	}
	callCount, method := 0, ""
	for i, assignment := range assignments {
		if call, result := g.prepareCall(assignment, earlier.cause); call == nil {
			f.result.merge(result)
		} else {
			f.pending[i], method = f.startCall(ctx, i, call), call.getMethodName()
			callCount++
		}
	}
	transport.EndBatchStep(ctx)
	if callCount == 0 {
		return f.result
	}
	if f.pacer = g.Router.getPacer(method); earlier.cause == nil {
		f.pacer.RecordCalls(callCount, g.Router.getHedgeShare())
	}
	// Small reads all cost about the same, unlike scans.
	if f.expectedDuration == 0 && callCount <= 2 && method == ReadMethod.name && g.HedgeBytes <= maxSmallResponseBytes {
		f.expectedDuration = unconfirmedDurationFactor * f.pacer.GetTypicalDuration()
	}
	f.takeResponses(ctx, callCount)
	for i, slow := range f.pending {
		if slow != nil {
			f.delegate(func() outcome[T] { return f.finishLateCall(ctx, f.getCall(i), slow) })
		}
	}
	if f.delegatedCount > 0 && earlier.cause == nil {
		if waiter := findWaiter(ctx); waiter != nil {
			defer time.AfterFunc(hedgeDelay, func() { waiter.RecordWait(f.delegatedCount) }).Stop()
		}
	}
	f.delegated.Wait()
	return f.result
}

func (f *fanOut[T]) getCall(index int) sentCall {
	return sentCall{f.assignments[index], f.history, f.start, f.pacer}
}

func (f *fanOut[T]) startCall(ctx context.Context, index int, call Call[T]) pendingReply[T] {
	router, node := f.Router, f.assignments[index].Node
	if node != router.self {
		if call.tryStart(ctx, router.transport, node, transport.Completion{Queue: f.completed, Tag: index}) {
			return call
		}
		ctx = context.WithoutCancel(ctx) // As for a started call, only its wait cancels it.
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
// The time that half of the calls took is expected of the others, whatever the query costs and the load is.
func (f *fanOut[T]) takeResponses(ctx context.Context, callCount int) {
	timer := time.NewTimer(getHedgeDelay(f.pacer, f.expectedDuration) - time.Since(f.start))
	defer timer.Stop()
	for servedCount, remainingCount := 0, callCount; remainingCount > 0; remainingCount-- {
		index, hasResponse := f.waitForResponse(ctx, timer)
		if !hasResponse {
			return
		}
		if !f.takeResponse(ctx, index) {
			continue
		}
		if servedCount++; servedCount == (callCount+1)/2 {
			elapsed := time.Since(f.start)
			f.expectedDuration = max(elapsed, hedging.MinDuration)
			if f.assignments[index].Node == f.Router.self { // That call had no round trip.
				f.expectedDuration = max(elapsed, f.pacer.GetTypicalDuration())
			}
			f.expectedDuration = f.Router.estimateDuration(f.expectedDuration)
			timer.Reset(getHedgeDelay(f.pacer, f.expectedDuration) - elapsed)
		}
	}
}

func (f *fanOut[T]) waitForResponse(ctx context.Context, timer *time.Timer) (index int, hasResponse bool) {
	// A response that has arrived takes precedence, or a busy coordinator would hedge it.
	if len(f.completed) > 0 {
		return <-f.completed, true
	}
	select {
	case index := <-f.completed:
		return index, true
	case <-timer.C:
	case <-ctx.Done():
	}
	return 0, false
}

func (f *fanOut[T]) takeResponse(ctx context.Context, index int) (isServed bool) {
	call := f.getCall(index)
	received := f.recordReply(ctx, call, f.pending[index].wait(ctx))
	f.pending[index] = nil
	if !received.isComplete() {
		failedCall, failed := call, received
		f.delegate(func() outcome[T] { return f.handleIncomplete(ctx, failedCall, failed) })
		return false
	}
	f.addOutcome(outcome[T]{parts: []Part[T]{{call.Assignment, received.response}}})
	return true
}

func (f *fanOut[T]) finishLateCall(ctx context.Context, call sentCall, pending pendingReply[T]) outcome[T] {
	return f.waitWithHedge(ctx, call, func(ctx context.Context) reply[T] {
		if call.Node == f.Router.self {
			return f.recordReply(ctx, call, pending.wait(ctx))
		}
		return f.waitForLateCall(ctx, call, pending)
	})
}

// delegate finishes an assignment on another goroutine.
func (f *fanOut[T]) delegate(finish func() outcome[T]) {
	f.delegated.Add(1)
	f.delegatedCount++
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
