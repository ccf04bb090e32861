package client

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/hedging"
	"github.com/lagbound/lagbound/internal/base/retry"
)

const (
	minBackoff = 10 * time.Millisecond
	// maxBackoff is short so that writes resume soon after an election.
	maxBackoff = 150 * time.Millisecond
)

// newRetryState returns the state before the first attempt of a call with ctx.
func (c *Client) newRetryState(ctx context.Context, policy callPolicy) retry.State {
	timeout, budget := c.config.Timeout, c.config.RetryBudget
	if policy.isLongRunning {
		budget = 0
	}
	if c.config.DisableRetries {
		timeout = 0
	} else if _, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = math.MaxInt64
	}
	return retry.State{
		IsMutation: policy.kind == mutationCall, IsAtMostOnce: policy.isAtMostOnce, IsRouted: policy.isWrite,
		Timeout: timeout, ConnectTimeout: c.config.ConnectTimeout, EndpointCount: len(c.pool.configured), Budget: budget,
		Backoff: minBackoff, MaxBackoff: maxBackoff, AttemptTimeout: initialSilenceTimeout, MaxAttemptTimeout: 2 * probeTimeout,
	}
}

// runAttempts executes the actions of retry.NextAction until attempt returns nil, its failure is final or ctx ends.
func (r *rpc[Request, Response]) runAttempts(ctx context.Context, attempt func() *Error) {
	for pool := r.client.pool; ; {
		start := readClock()
		failure := attempt()
		if failure == nil {
			return
		}
		end := readClock()
		r.firstFailure = cmp.Or(r.firstFailure, end)
		var action retry.Action
		r.state, action = retry.NextAction(r.state, retry.Outcome{
			Code: failure.Code, Reason: failure.Reason, RetryAfter: failure.RetryAfter,
			Duration: time.Duration(end - start), Elapsed: time.Duration(end - r.firstFailure),
			IsUnreachable: !pool.hasResponded(), CallCount: int(r.client.callCount.Load()), Jitter: rand.Float64(),
		})
		switch {
		case !action.ShouldRetry || pool.isClosed.Load() || !concurrent.Sleep(ctx, action.Delay):
			return
		case r.hedged != nil:
			r.target = r.findHedgeTarget(r.hedged)
		case !action.KeepsEndpoint:
			r.target = r.client.routeAttempt(r.callPolicy, r.target)
		}
	}
}

// applyDefaultTimeout gives ctx a deadline if it has none.
func (c *Client) applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

// callPolicy describes how an RPC may be repeated.
type callPolicy struct {
	// isLongRunning turns off the retry budget and, unless isWrite is set, hedging and the default timeout.
	isLongRunning bool
	// A mutationCall is hedged only if isWrite is set.
	kind    callKind
	isWrite bool
	// isAtMostOnce turns off retries after OutcomeUnknown.
	isAtMostOnce bool
	// findEndpoint, unless it is nil or returns nil, selects the endpoint of the first attempt.
	findEndpoint func(*router) *endpoint
	// pacer is the result of readPacers.findPacer. Calls that have one avoid endpoints that stall.
	pacer *hedging.Pacer
}

// routeAttempt returns the endpoint of the attempt after the one at previous, which may be nil.
func (c *Client) routeAttempt(policy callPolicy, previous *endpoint) *endpoint {
	if policy.pacer == nil {
		return c.findPreferredEndpoint(policy, previous)
	}
	if previous != nil {
		if other := c.findOtherCoordinator(previous); other != nil {
			return other
		}
	}
	return c.avoidStalls(c.findPreferredEndpoint(policy, previous))
}

// findPreferredEndpoint returns the endpoint that policy prefers, or else the pool's choice.
func (c *Client) findPreferredEndpoint(policy callPolicy, previous *endpoint) *endpoint {
	if policy.findEndpoint != nil && previous == nil {
		if preferred := policy.findEndpoint(c.router); preferred != nil && preferred.hasRoom(policy.kind) {
			return preferred
		}
	}
	return c.pool.selectEndpoint(policy.kind, previous)
}

// call sends request until it succeeds, fails permanently or times out.
func call[Request, Response any](
	ctx context.Context, c *Client, policy callPolicy, method method[Request, Response], request Request,
) (Response, error) {
	response, _, err := callEndpoints(ctx, c, policy, method, request)
	return response, err
}

// callEndpoints is call, and also returns the endpoint of the last attempt that was not a hedge.
func callEndpoints[Request, Response any](
	ctx context.Context, c *Client, policy callPolicy, method method[Request, Response], request Request,
) (Response, *endpoint, error) {
	if timed, ok := any(request).(interface{ GetTimeoutMs() uint32 }); ok && timed.GetTimeoutMs() > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(timed.GetTimeoutMs())*time.Millisecond)
		defer cancel()
	}
	if !policy.isLongRunning {
		var cancel context.CancelFunc
		ctx, cancel = c.applyDefaultTimeout(ctx)
		defer cancel()
		c.callCount.Add(1)
		defer c.callCount.Add(-1)
	}
	if policy.kind == mutationCall {
		ctx = addIdempotencyKey(ctx, request)
	}
	policy.pacer = c.pacers.findPacer(request)
	remote := rpc[Request, Response]{
		client: c, callPolicy: policy, method: method, request: request,
		state: c.newRetryState(ctx, policy), target: c.routeAttempt(policy, nil),
	}
	var last outcome[Response]
	remote.runAttempts(ctx, func() *Error {
		start := time.Now()
		result := remote.sendUnlessShed(ctx)
		if policy.kind == mutationCall && !remote.state.MayBeApplied && result.failure != nil &&
			result.failure.Code == OutcomeUnknown {
			ctx = context.WithValue(ctx, administrativeKey{}, start)
		}
		last = outcome[Response]{result.response, selectFailure(ctx, last.failure, result.failure)}
		return result.failure
	})
	if last.failure == nil {
		return last.response, remote.target, nil
	}
	last.failure.cause = ctx.Err()
	if remote.state.MayBeApplied {
		last.failure = last.failure.markUnknown()
	}
	return last.response, remote.target, last.failure
}

// addIdempotencyKey keeps an abandoned attempt of an administrative call from undoing a later call. A request that
// starts a job keeps the caller's key. Any other would be ignored if the caller reused ctx for an equal request.
func addIdempotencyKey(ctx context.Context, request any) context.Context {
	existing, _ := metadata.FromOutgoingContext(ctx)
	headers := metadata.Join(existing)
	_, isPurge := request.(*lagboundv1.CreatePurgeRequest)
	_, isUpdate := request.(*lagboundv1.CreateUpdateRequest)
	if !isPurge && !isUpdate || strings.Join(headers.Get(lagboundv1.IdempotencyKeyHeader), "") == "" {
		headers.Set(lagboundv1.IdempotencyKeyHeader, cryptorand.Text())
	}
	return metadata.NewOutgoingContext(context.WithValue(ctx, administrativeKey{}, time.Time{}), headers)
}

// selectFailure returns the failure to report after another attempt, or nil if that succeeded. An
// attempt that the end of ctx interrupted says less than the one before it.
func selectFailure(ctx context.Context, previous, latest *Error) *Error {
	// gRPC reads the clock, so it may end an attempt before the timer of ctx has fired.
	deadline, hasDeadline := ctx.Deadline()
	hasEnded := ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
	if previous != nil && latest != nil && hasEnded && latest.IsRetryable() {
		return previous
	}
	return latest
}
