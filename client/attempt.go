package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/retry"
)

const (
	// hedgeDelay is how long an attempt runs before another endpoint gets the same request.
	hedgeDelay = 750 * time.Millisecond
	// readProbeDelay is the longest that a read runs before its endpoint is probed, and the
	// time that the probe then gets before the read is hedged.
	readProbeDelay = 50 * time.Millisecond
	// hedgeInterval separates a failed hedge from the next.
	hedgeInterval = 100 * time.Millisecond
	// hedgeWaitFactor bounds the wait for a hedge, as a multiple of the duration of the refused attempt.
	hedgeWaitFactor = 2
	// probeInterval is how often the endpoint of an unhedged attempt is probed.
	probeInterval = 250 * time.Millisecond
	// initialSilenceTimeout is how long that endpoint may send no response at all.
	initialSilenceTimeout = time.Second
)

var (
	errEndpointSilent = errors.New("no response to health checks")
	errHedgeWon       = errors.New("another endpoint responded first")
	initialHedgeState = retry.State{
		Timeout: math.MaxInt64, Backoff: hedgeInterval, MaxBackoff: hedgeInterval,
		AttemptTimeout: initialSilenceTimeout, MaxAttemptTimeout: initialSilenceTimeout,
	}
)

// method is a method expression of lagboundv1.LagboundClient.
type method[Request, Response any] func(
	lagboundv1.LagboundClient, context.Context, Request, ...grpc.CallOption,
) (Response, error)

// rpc is one sequence of attempts. A copy continues independently.
type rpc[Request, Response any] struct {
	callPolicy
	client  *Client
	method  method[Request, Response]
	request Request
	options []grpc.CallOption
	// operations has the state of each operation in the request of a write.
	operations []*operationState
	// sendAsPart, unless it is nil, replaces each call that is not a hedge.
	sendAsPart func(context.Context) outcome[Response]

	state        retry.State
	firstFailure int64
	// lastUnavailable is the latest failure with that code of an earlier attempt, or nil.
	lastUnavailable *Error
	// target receives the next attempt. In the hedges of an attempt at hedged, it is nil if no other is healthy.
	target, hedged *endpoint
}

// outcome is the result of one attempt.
type outcome[Response any] struct {
	response Response
	failure  *Error
}

func (o outcome[Response]) getResults() []*lagboundv1.OperationResult {
	response, _ := any(o.response).(*lagboundv1.WriteResponse)
	return response.GetResults()
}

// findFailure returns the first failure, of the request or an operation, whose IsRetryable equals isRetryable.
func (o outcome[Response]) findFailure(isRetryable bool) *Error {
	if o.failure != nil && o.failure.IsRetryable() == isRetryable {
		return o.failure
	}
	for _, result := range o.getResults() {
		if failure := result.GetError(); failure != nil && retry.IsRetryable(failure.Code) == isRetryable {
			return decodeError(failure)
		}
	}
	return nil
}

// getOperationFailure returns the failure of the operation at index in a write, or nil.
func (o outcome[Response]) getOperationFailure(index int) *Error {
	if o.failure != nil || o.getResults()[index].GetError() == nil {
		return o.failure
	}
	return decodeError(o.getResults()[index].GetError())
}

// send makes one gRPC call and updates the health of target.
func (r *rpc[Request, Response]) send(ctx context.Context, target *endpoint, options ...grpc.CallOption) outcome[Response] {
	if r.sendAsPart != nil && r.hedged == nil {
		return r.sendAsPart(ctx)
	}
	// Reads that wait for an unavailable shard must leave slots to those of the other shards.
	if r.kind == readCall && (r.hedged != nil || r.lastUnavailable != nil) {
		defer target.repeatedReadCount.Add(-1)
		if limit := cap(target.readSlots) / 2; int(target.repeatedReadCount.Add(1)) > limit {
			return outcome[Response]{failure: cmp.Or(r.lastUnavailable, newError(Unavailable,
				"endpoint %s has %d repeated reads of this client in progress, which is the limit", target.address, limit))}
		}
	}
	connection := target.startCall(r.kind)
	if connection == nil {
		failure := newError(Overloaded, "endpoint %s has %d reads of this client in progress, which is the limit",
			target.address, cap(target.readSlots))
		failure.RetryAfter = minBackoff
		return outcome[Response]{failure: failure}
	}
	defer target.finishCall(r.kind)
	// gRPC sets receiver only once it has opened a stream. Before that, nothing was sent.
	var receiver peer.Peer
	var trailer metadata.MD
	service := lagboundv1.NewLagboundClient(connection)
	options, start := append(options, r.options...), readClock()
	response, err := r.method(service, ctx, r.request, append(options, grpc.Peer(&receiver), grpc.Trailer(&trailer))...)
	var failure *Error
	if err != nil {
		failure = findServerError(err)
	} else if count := len(outcome[Response]{response: response}.getResults()); count != len(r.operations) {
		failure = newError(OutcomeUnknown, "endpoint %s returned %d results for %d operations",
			target.address, count, len(r.operations))
	}
	if err == nil || failure != nil {
		target.recordResponse(trailer)
		if results := (outcome[Response]{response: response}).getResults(); slices.ContainsFunc(results, hasSucceeded) {
			target.writeDurations.recordWrite(time.Duration(readClock()-start), readClock())
		}
		if failure != nil && failure.Code == Unavailable {
			target.lastUnavailable.Store(readClock())
		}
		return outcome[Response]{response: response, failure: failure}
	}
	if failure = checkRequest(any(r.request).(proto.Message), status.Code(err)); failure != nil {
		return outcome[Response]{failure: failure}
	}
	failure = convertTransportError(err, target.address, r.kind == mutationCall && receiver.Addr != nil)
	if cause := context.Cause(ctx); cause != nil {
		failure.Message = fmt.Sprintf("endpoint %s: %s", target.address, cause)
	} else if failure.IsRetryable() {
		target.markDown()
	}
	return outcome[Response]{failure: failure}
}

// sendMonitored makes one call that may take any time, and abandons it if r.target responds to nothing, health
// checks included, for the attempt timeout. An isAtMostOnce call is not abandoned once it may have been sent.
func (r *rpc[Request, Response]) sendMonitored(ctx context.Context) outcome[Response] {
	target, silenceTimeout := r.target, r.state.AttemptTimeout
	interval := min(probeInterval, silenceTimeout/2)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var gate sendGate
	var options []grpc.CallOption
	if r.isAtMostOnce {
		options = append(options, grpc.PerRPCCredentials(&gate))
	}
	timer := time.AfterFunc(interval, func() {
		// Counting intervals instead of reading the clock excludes pauses of this process.
		for silence := interval; silence < silenceTimeout; silence += interval {
			probeStart := readClock()
			target.startProbe()
			if !concurrent.Sleep(ctx, interval) {
				return
			}
			if target.lastResponse.Load() >= probeStart {
				silence = 0
			}
		}
		target.markDown()
		gate.sendOrAbandon.Do(func() { cancel(errEndpointSilent) })
	})
	defer timer.Stop()
	return r.send(ctx, target, options...)
}

// sendGate orders the sending of a call and its abandonment. It is a credentials.PerRPCCredentials,
// which gRPC consults once the call has a connection, and before it opens the stream.
type sendGate struct{ sendOrAbandon sync.Once }

func (g *sendGate) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	g.sendOrAbandon.Do(func() {})
	return map[string]string{}, status.FromContextError(ctx.Err()).Err()
}

func (*sendGate) RequireTransportSecurity() bool { return false }

// sendAttempt makes one call. While a hedged call is slow, other endpoints get the same
// request, one at a time, and the first final response is the outcome. This also
// bypasses a node that responds to clients but is partitioned from its peers.
func (r *rpc[Request, Response]) sendAttempt(ctx context.Context) outcome[Response] {
	config, isShortRead := &r.client.config, r.kind == readCall && !r.isLongRunning && !r.isClusterOverloaded()
	if isHedged := (isShortRead || r.isWrite) && !config.DisableRetries || isShortRead && config.HedgeReads; !isHedged {
		if r.pacer != nil {
			target, delay := r.target, r.getLateDelay()
			defer time.AfterFunc(delay, func() { target.markLate(r.pacer, delay) }).Stop()
		}
		return r.sendMonitored(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hedgingCtx, stopHedging := context.WithCancel(ctx)
	defer stopHedging()
	start := time.Now()
	hedged := make(chan outcome[Response], 1)
	// A write usually waits for its leader whichever node receives it.
	delay := r.getLateDelay()
	if r.isWrite {
		delay = hedgeDelay
	}
	timer := time.AfterFunc(delay, func() {
		if r.isWrite {
			r.target.waitForWriteHedge(hedgingCtx, start)
		} else {
			r.waitForReadHedge(ctx, delay)
		}
		result := r.sendHedges(ctx, hedgingCtx)
		if result.failure == nil || !result.failure.IsRetryable() {
			cancel(errHedgeWon)
		}
		hedged <- result
	})
	result := r.send(ctx, r.target)
	if timer.Stop() {
		return result
	}
	isRefused := r.isWrite && ctx.Err() == nil && result.findFailure(false) != nil
	if isRefused {
		// A canceled hedge would have an unknown outcome, which overrides the refusal.
		stopHedging()
		waitTimer := time.AfterFunc(hedgeWaitFactor*time.Since(start), func() { cancel(nil) })
		defer waitTimer.Stop()
	} else {
		cancel(nil)
	}
	hedge := <-hedged
	if !isRefused && result.failure != nil && errors.Is(context.Cause(ctx), errHedgeWon) {
		if time.Since(start) >= 2*readProbeDelay {
			r.target.markDown()
		} else {
			r.target.markDownUnlessResponsive()
		}
		r.recordCopy(result)
		return hedge
	}
	return result
}

// sendHedges returns the first final outcome from an endpoint other than r.target, or
// a retryable failure once hedgingCtx ends. Only the end of its parent ctx cancels a call.
func (r *rpc[Request, Response]) sendHedges(ctx, hedgingCtx context.Context) outcome[Response] {
	final := outcome[Response]{failure: newError(Unavailable, "no hedge had a final outcome")}
	if hedgingCtx.Err() != nil {
		return final
	}
	hedges := *r
	hedges.state, hedges.hedged, hedges.target = initialHedgeState, r.target, r.findHedgeTarget(r.target)
	if r.pacer != nil {
		// The endpoint of a hedge may have failed with the first one. The timeout doubles with each that it ends.
		roundTrip := time.Duration(r.target.minProbeDuration.Load())
		hedges.state.AttemptTimeout = min(2*(readProbeDelay+2*roundTrip), initialSilenceTimeout)
	}
	hedges.runAttempts(hedgingCtx, func() (failure *Error) {
		if hedges.target == nil {
			return final.failure
		}
		result := hedges.sendMonitored(ctx)
		r.recordCopy(result)
		if failure = result.findFailure(true); failure == nil {
			final = result
		} else if failure.Code == Overloaded && !r.isWrite {
			// Another hedge would add to the overload for which the first attempt probably waits.
			r.target.waitWhileResponsive(hedgingCtx, math.MaxInt64, readProbeDelay)
		}
		return failure
	})
	return final
}

// findHedgeTarget returns a healthy endpoint other than slow, or nil.
func (r *rpc[Request, Response]) findHedgeTarget(slow *endpoint) *endpoint {
	if r.pacer != nil {
		return r.client.findOtherCoordinator(slow)
	}
	return r.client.pool.findHealthy(r.kind, slow)
}

// recordCopy marks the operations that a hedge, or an attempt that a hedge has overtaken, may have applied.
func (r *rpc[Request, Response]) recordCopy(result outcome[Response]) {
	for index, state := range r.operations {
		failure := result.getOperationFailure(index)
		state.mayBeApplied = state.mayBeApplied || failure == nil || failure.Code == OutcomeUnknown
	}
}
