package routing

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/hedging"
)

const (
	// hedgeDelay applies to a call of unknown cost whose node has been silent for silenceInterval.
	hedgeDelay      = 80 * time.Millisecond
	silenceInterval = 40 * time.Millisecond
	// busyHedgeDelay applies instead if its node answers other calls, because the call is then probably expensive.
	busyHedgeDelay = 500 * time.Millisecond

	// cancellationDelay lets a remote call finish after it has lost. Most do, and a cancellation would
	// cost both nodes about as much as a short call.
	cancellationDelay = 5 * time.Millisecond
	// maxSmallResponseBytes is the Gather.HedgeBytes up to which a call may outlive its request's reservation.
	maxSmallResponseBytes = 64 << 10
)

var errHedgeWon = errors.New("another replica answered first")

// sentCall is a call in progress.
type sentCall struct {
	Assignment
	history
	start time.Time
	pacer *hedging.Pacer
}

// waitWithHedge finishes a call on the calling goroutine. Its hedge costs a goroutine only once it is due.
// Either the call's response is used or the hedge's outcome, never both, so no range is served twice.
func (g *Gather[T]) waitWithHedge(ctx context.Context, call sentCall, wait func(context.Context) reply[T]) outcome[T] {
	callContext, cancel := context.WithCancelCause(ctx)
	var hedged atomic.Pointer[outcome[T]]
	hedge := func() {
		if result := g.runHedge(callContext, call); callContext.Err() == nil {
			hedged.Store(&result)
			cancel(errHedgeWon)
		}
	}
	if delay := call.getRemainingDelay(); delay > 0 {
		defer time.AfterFunc(delay, hedge).Stop()
	} else if ctx.Err() == nil {
		g.Router.callers.Go(hedge)
	}
	received := wait(callContext)
	cancel(nil)
	if received.isComplete() {
		return outcome[T]{parts: []Part[T]{{call.Assignment, received.response}}}
	}
	if result := hedged.Load(); result != nil {
		g.Router.markSuspectIfSilent(call)
		return *result
	}
	return g.handleIncomplete(ctx, call, received)
}

func (c *sentCall) getRemainingDelay() time.Duration {
	return getHedgeDelay(c.pacer, c.expectedDuration) - time.Since(c.start)
}

// markSuspectIfSilent takes a call that has lost to its hedge. A node that answers
// other calls is only busy, and avoiding it would add remote calls to an overload.
func (r *Router) markSuspectIfSilent(call sentCall) {
	if time.Since(call.start) >= hedgeDelay && r.getHealth(call.Node).lastBarrier.getAge() > silenceInterval {
		r.markSuspect(call.Node)
	}
}

// waitForLateCall waits for a remote call until ctx ends, and the call then continues for a short time.
// The first late call of a node keeps further calls away from it until it returns. It therefore
// outlasts its hedge by hedgeDelay, and the node is a suspect after that.
func (g *Gather[T]) waitForLateCall(ctx context.Context, call sentCall, pending pendingReply[T]) reply[T] {
	router, health := g.Router, g.Router.getHealth(call.Node)
	isFirst := ctx.Err() == nil && health.lateSince.CompareAndSwap(nil, &call.start)
	callContext, cancel := context.WithCancel(router.probes.Context())
	result := make(chan reply[T], 1)
	router.callers.Go(func() {
		defer cancel()
		received := g.recordReply(callContext, call, pending.wait(callContext))
		if isFirst {
			if callContext.Err() != nil && errors.Is(context.Cause(ctx), errHedgeWon) {
				router.markSuspectIfSilent(call)
			}
			health.lateSince.Store(nil)
		}
		result <- received
	})
	select {
	case received := <-result:
		return received
	case <-ctx.Done():
	}
	switch {
	case g.HedgeBytes > maxSmallResponseBytes:
		cancel()
	case isFirst && errors.Is(context.Cause(ctx), errHedgeWon):
		time.AfterFunc(hedgeDelay, cancel)
	default:
		time.AfterFunc(cancellationDelay, cancel)
	}
	return reply[T]{err: ctx.Err()}
}

// runHedge returns the outcome that should replace a slow call. If other
// replicas cannot serve its ranges either, the call keeps its chance for as long
// as its node responds, up to CallTimeout.
func (g *Gather[T]) runHedge(ctx context.Context, slow sentCall) outcome[T] {
	ctx, cancel := context.WithDeadline(ctx, slow.start.Add(g.CallTimeout))
	defer cancel()
	router := g.Router
	next := slow.addFailure(slow.Node,
		apierror.New(apierror.Unavailable, "node %s did not answer in time", router.GetTable().GetNodeName(slow.Node)))
	next.expectedDuration *= unconfirmedDurationFactor
	cover := g.waitUntilHedgeIsDue(ctx, slow, next)
	if ctx.Err() != nil {
		return newFailedOutcome[T](slow.Ranges, next.cause)
	}
	slow.pacer.RecordHedge()
	if g.Budget != nil {
		for g.Budget.TryReserve(g.HedgeBytes) != nil {
			if !concurrent.Sleep(ctx, silenceInterval) {
				return newFailedOutcome[T](slow.Ranges, next.cause)
			}
		}
		defer g.Budget.Release(g.HedgeBytes)
	}
	result := g.callNodes(ctx, cover, next)
	if len(result.failures) > 0 && concurrent.Sleep(ctx, hedgeDelay-time.Since(slow.start)) &&
		!router.getHealth(slow.Node).failedProbe.Load() {
		router.WaitUntilUnresponsive(ctx, slow.Node, 1)
	}
	return result
}

// waitUntilHedgeIsDue returns the assignments of the hedge, unless ctx ends. It reads the delay again
// after each wait, because the hedges of other calls lengthen it.
func (g *Gather[T]) waitUntilHedgeIsDue(ctx context.Context, slow sentCall, next history) []Assignment {
	router, health := g.Router, g.Router.getHealth(slow.Node)
	for {
		age, remaining := time.Since(slow.start), slow.getRemainingDelay()
		if slow.expectedDuration == 0 && !g.AwaitsIndex && health.lastBarrier.getAge() <= silenceInterval {
			remaining = max(remaining, busyHedgeDelay-age)
		}
		if remaining <= 0 {
			cover := router.computeCover(router.GetTable(), slow.Ranges, next.excluded)
			for _, assignment := range cover {
				remaining = max(remaining, router.getMinHedgeAge(assignment.Node)-age)
			}
			if remaining <= 0 {
				return cover
			}
		}
		if !concurrent.Sleep(ctx, min(remaining, silenceInterval)) {
			return nil
		}
	}
}
