package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// hedgeDelay is how long an attempt runs before another endpoint gets the same request.
	hedgeDelay = 750 * time.Millisecond
	// readProbeDelay is how long a read runs before its endpoint is probed, and the
	// least time that the probe gets before the read is hedged.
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
)

// method is a method expression of lagboundv1.LagboundClient.
type method[Request, Response any] func(lagboundv1.LagboundClient, context.Context, Request, ...grpc.CallOption) (Response, error)

// rpc is one request, ready to be sent any number of times.
type rpc[Request, Response any] struct {
	method  method[Request, Response]
	request Request
	kind    callKind
	// findRetryable returns a retryable failure inside a response. It may be nil.
	findRetryable func(Response) *Error
	// isRefused reports whether an outcome has a final failure that a hedge in progress could contradict.
	// onCopy receives the outcome of each hedge, and of an attempt that a hedge has overtaken. Its calls are
	// sequential, and precede the return of sendHedged. Both may be nil.
	isRefused func(outcome[Response]) bool
	onCopy    func(outcome[Response])
	// isAtMostOnce means that an attempt is not abandoned once it may have been sent, because no other could follow.
	isAtMostOnce bool
	options      []grpc.CallOption
}

// outcome is the result of one attempt.
type outcome[Response any] struct {
	response Response
	failure  *Error
}

// send makes one gRPC call and updates the health of target.
func (r *rpc[Request, Response]) send(ctx context.Context, target *endpoint, options ...grpc.CallOption) outcome[Response] {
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
	options = append(options, r.options...)
	response, err := r.method(service, ctx, r.request, append(options, grpc.Peer(&receiver), grpc.Trailer(&trailer))...)
	var failure *Error
	if err != nil {
		failure = findServerError(err)
	}
	if err == nil || failure != nil {
		target.recordResponse(trailer)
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

// sendMonitored makes one call that may take any time, and abandons it if target
// responds to nothing, health checks included, for silenceTimeout.
func (r *rpc[Request, Response]) sendMonitored(ctx context.Context, target *endpoint, silenceTimeout time.Duration) outcome[Response] {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var gate sendGate
	var options []grpc.CallOption
	if r.isAtMostOnce {
		options = append(options, grpc.PerRPCCredentials(&gate))
	}
	timer := time.AfterFunc(probeInterval, func() {
		// Counting intervals instead of reading the clock excludes pauses of this process.
		for silence := probeInterval; silence < silenceTimeout; silence += probeInterval {
			probeStart := readClock()
			target.startProbe()
			if !concurrent.Sleep(ctx, probeInterval) {
				return
			}
			if target.lastResponse.Load() >= probeStart {
				silence = 0
			}
		}
		target.markDown()
		gate.abandonIfUnsent(func() { cancel(errEndpointSilent) })
	})
	defer timer.Stop()
	return r.send(ctx, target, options...)
}

// sendGate orders the sending of a call and its abandonment. It is a credentials.PerRPCCredentials,
// which gRPC consults once the call has a connection, and before it opens the stream.
type sendGate struct {
	mutex  sync.Mutex
	isSent bool
}

func (g *sendGate) GetRequestMetadata(ctx context.Context, _ ...string) (map[string]string, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if ctx.Err() != nil {
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	g.isSent = true
	return map[string]string{}, nil
}

func (*sendGate) RequireTransportSecurity() bool { return false }

func (g *sendGate) abandonIfUnsent(cancel func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isSent {
		cancel()
	}
}

// sendHedged makes one call. While it is slow, other endpoints get the same
// request, one at a time, and the first final response is the outcome. This also
// bypasses a node that responds to clients but is partitioned from its peers.
func (r *rpc[Request, Response]) sendHedged(ctx context.Context, pool *endpointPool, target *endpoint) outcome[Response] {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	hedgingCtx, stopHedging := context.WithCancel(ctx)
	defer stopHedging()
	start := time.Now()
	hedged := make(chan outcome[Response], 1)
	// A write usually waits for its leader whichever node receives it.
	delay := readProbeDelay
	if r.kind == mutationCall {
		delay = hedgeDelay
	}
	timer := time.AfterFunc(delay, func() {
		target.waitWhileResponsive(ctx, hedgeDelay-delay)
		result := r.runHedges(ctx, hedgingCtx, pool, target)
		if result.failure == nil || !result.failure.IsRetryable() {
			cancel(errHedgeWon)
		}
		hedged <- result
	})
	result := r.send(ctx, target)
	if timer.Stop() {
		return result
	}
	isRefused := r.isRefused != nil && ctx.Err() == nil && r.isRefused(result)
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
		target.markDown()
		r.reportCopy(result)
		return hedge
	}
	return result
}

// runHedges returns the first final outcome from an endpoint other than slow, or
// a retryable failure once hedgingCtx ends. Only the end of its parent ctx cancels a call.
func (r *rpc[Request, Response]) runHedges(
	ctx, hedgingCtx context.Context, pool *endpointPool, slow *endpoint,
) outcome[Response] {
	for hedgingCtx.Err() == nil {
		delay := hedgeInterval
		if target := pool.findHealthy(r.kind, slow); target != nil {
			result := r.sendMonitored(ctx, target, initialSilenceTimeout)
			r.reportCopy(result)
			failure := result.failure
			if failure == nil && r.findRetryable != nil {
				failure = r.findRetryable(result.response)
			}
			if failure == nil || !failure.IsRetryable() {
				return result
			}
			delay = max(delay, failure.RetryAfter)
		}
		concurrent.Sleep(hedgingCtx, addJitter(delay))
	}
	return outcome[Response]{failure: newError(Unavailable, "hedging was canceled")}
}

func (r *rpc[Request, Response]) reportCopy(result outcome[Response]) {
	if r.onCopy != nil {
		r.onCopy(result)
	}
}
