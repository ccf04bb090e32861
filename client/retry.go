package client

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	minBackoff = 10 * time.Millisecond
	// maxBackoff is short so that writes resume soon after an election.
	maxBackoff = 150 * time.Millisecond
)

// retrier decides whether and when one call makes another attempt.
type retrier struct {
	client       *Client
	failureCount int
	firstFailure time.Time
	// uploadSlot is Client.uploadSlot once an attempt of a write has arrived too slowly, and nil before.
	uploadSlot chan struct{}
}

// waitForRetry sleeps until the next attempt is due, and reports whether to make it.
func (r *retrier) waitForRetry(ctx context.Context, retryAfter time.Duration) bool {
	config, pool := &r.client.config, r.client.pool
	if config.DisableRetries || pool.isClosed.Load() {
		return false
	}
	if r.failureCount == 0 {
		r.firstFailure = time.Now()
	}
	elapsed := time.Since(r.firstFailure)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline && elapsed >= config.Timeout {
		return false
	}
	triedEveryEndpoint := r.failureCount+1 >= len(pool.configured)
	if config.ConnectTimeout > 0 && elapsed >= config.ConnectTimeout && triedEveryEndpoint && !pool.hasResponded() {
		return false
	}
	backoff := min(minBackoff<<min(r.failureCount, 8), maxBackoff)
	r.failureCount++
	return concurrent.Sleep(ctx, addJitter(max(backoff, retryAfter)))
}

// addJitter returns a random duration from delay to 1.5 times delay.
func addJitter(delay time.Duration) time.Duration { return delay + rand.N(delay/2+1) }

// applyDefaultTimeout gives ctx a deadline if it has none.
func (c *Client) applyDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, c.config.Timeout)
}

// callPolicy describes how an RPC other than Write may be repeated.
type callPolicy struct {
	// isLongRunning turns off hedging and the default timeout.
	isLongRunning bool
	// A mutationCall is not hedged.
	kind callKind
	// isAtMostOnce turns off retries after OutcomeUnknown.
	isAtMostOnce bool
	// findEndpoint, unless it is nil or returns nil, selects the endpoint of the first attempt.
	findEndpoint func(*router) *endpoint
}

// routeAttempt returns the endpoint that policy prefers, or else the pool's choice.
func (c *Client) routeAttempt(policy callPolicy, previous *endpoint) *endpoint {
	if policy.findEndpoint != nil && previous == nil {
		if preferred := policy.findEndpoint(c.router); preferred != nil && preferred.hasRoom(policy.kind) {
			return preferred
		}
	}
	return c.pool.selectEndpoint(policy.kind, previous)
}

// call sends request until it succeeds, fails permanently or times out.
func call[Request, Response any](ctx context.Context, c *Client, policy callPolicy, method method[Request, Response], request Request) (Response, error) {
	response, _, err := callEndpoints(ctx, c, policy, method, request)
	return response, err
}

// callEndpoints is call, and also returns the endpoint of the last attempt that was not a hedge.
func callEndpoints[Request, Response any](
	ctx context.Context, c *Client, policy callPolicy, method method[Request, Response], request Request,
) (Response, *endpoint, error) {
	if !policy.isLongRunning {
		var cancel context.CancelFunc
		ctx, cancel = c.applyDefaultTimeout(ctx)
		defer cancel()
	}
	if policy.kind == mutationCall {
		ctx = addIdempotencyKey(ctx)
	}
	remote := rpc[Request, Response]{method: method, request: request, kind: policy.kind}
	remote.isAtMostOnce = policy.isAtMostOnce
	retries := retrier{client: c}
	silenceTimeout := initialSilenceTimeout
	var target *endpoint
	var failure *Error
	mayBeApplied := false
	for {
		target = c.routeAttempt(policy, target)
		var result outcome[Response]
		if policy.isLongRunning || policy.kind == mutationCall || c.config.DisableRetries && !c.config.HedgeReads {
			attemptStart := time.Now()
			result = remote.sendMonitored(ctx, target, silenceTimeout)
			if time.Since(attemptStart) >= silenceTimeout {
				// A growing timeout lets the call finish on a slow network or a starved node.
				silenceTimeout = min(2*silenceTimeout, 2*probeTimeout)
			}
		} else {
			result = remote.sendHedged(ctx, c.pool, target)
		}
		if result.failure == nil {
			return result.response, target, nil
		}
		mayBeApplied = mayBeApplied || policy.kind == mutationCall && result.failure.Code == OutcomeUnknown
		failure = selectFailure(ctx, failure, result.failure)
		if !failure.IsRetryable() || mayBeApplied && policy.isAtMostOnce || !retries.waitForRetry(ctx, failure.RetryAfter) {
			failure.cause = ctx.Err()
			if mayBeApplied {
				failure = failure.markUnknown()
			}
			return result.response, target, failure
		}
	}
}

// addIdempotencyKey keeps an abandoned attempt of an administrative call from undoing a later call.
func addIdempotencyKey(ctx context.Context) context.Context {
	existing, _ := metadata.FromOutgoingContext(ctx)
	headers := metadata.Join(existing)
	headers.Set(lagboundv1.IdempotencyKeyHeader, cryptorand.Text())
	return metadata.NewOutgoingContext(ctx, headers)
}

// selectFailure returns the failure to report after another attempt failed. An
// attempt that the end of ctx interrupted says less than the one before it.
func selectFailure(ctx context.Context, previous, latest *Error) *Error {
	// gRPC reads the clock, so it may end an attempt before the timer of ctx has fired.
	deadline, hasDeadline := ctx.Deadline()
	hasEnded := ctx.Err() != nil || hasDeadline && !time.Now().Before(deadline)
	if previous != nil && hasEnded && latest.IsRetryable() {
		return previous
	}
	return latest
}
