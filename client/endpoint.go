package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/callstart"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	probeTimeout = 5 * time.Second
	// quarantineDuration is how long a failed endpoint is avoided before a probe may restore it.
	quarantineDuration = time.Second
)

var clockOrigin = time.Now()

// readClock returns monotonic nanoseconds, a form of time that fits an atomic integer.
func readClock() int64 { return int64(time.Since(clockOrigin)) }

// endpoint is the connections to one node, with its health.
type endpoint struct {
	address string
	// Reads have a connection of their own, so that mutations and probes never wait
	// behind them. Each connection is opened at its first use.
	connection, readConnection *grpc.ClientConn
	// readSlots has an element for each read in progress.
	readSlots chan struct{}
	// repeatedReadCount counts those that are hedges, or follow an Unavailable response.
	repeatedReadCount atomic.Int32
	stalls            stallRecord
	// shedder keeps most of the writes that the node would refuse off the network.
	shedder        admission.Shedder
	clockReadings  callstart.Readings
	writeDurations writeDurations

	isDown       atomic.Bool
	isProbing    atomic.Bool
	lastFailure  atomic.Int64
	lastResponse atomic.Int64
	lastRouted   atomic.Int64
	// lastUnavailable is the time of the last Unavailable response. Unlike lastFailure, it delays no probe.
	lastUnavailable atomic.Int64
	// isSlow means that the last response had lagboundv1.SlowHeader.
	isSlow atomic.Bool
	// minProbeDuration estimates the round-trip time. It is 0 until a probe succeeds.
	minProbeDuration atomic.Int64
}

func (e *endpoint) close() error { return errors.Join(e.connection.Close(), e.readConnection.Close()) }

// callKind selects a call's connection and limit.
type callKind uint8

const (
	readCall callKind = iota
	// A mutationCall whose response is lost has OutcomeUnknown instead of Unavailable.
	mutationCall
)

// hasRoom reports whether a call of kind would start. gRPC would queue further reads without a limit.
func (e *endpoint) hasRoom(kind callKind) bool {
	return kind == mutationCall || len(e.readSlots) < cap(e.readSlots)
}

// startCall returns the connection for a call of kind, which finishCall must end, or nil if there is no room.
func (e *endpoint) startCall(kind callKind) *grpc.ClientConn {
	if kind == mutationCall {
		return e.connection
	}
	select {
	case e.readSlots <- struct{}{}:
		return e.readConnection
	default:
		return nil
	}
}

func (e *endpoint) finishCall(kind callKind) {
	if kind == readCall {
		<-e.readSlots
	}
}

func (e *endpoint) recordResponse(trailer metadata.MD) {
	e.lastResponse.Store(readClock())
	e.isSlow.Store(len(trailer[lagboundv1.SlowHeader]) > 0)
}

func (e *endpoint) markDown() {
	e.lastFailure.Store(readClock())
	e.isDown.Store(true)
}

// checkResponsive is like checkHealth, but includes an endpoint that has responded
// since it was marked down, as one does that lost a hedge under load.
func (e *endpoint) checkResponsive() bool {
	return e.checkHealth() || e.lastResponse.Load() > max(e.lastFailure.Load(), e.lastUnavailable.Load())
}

// checkHealth reports whether e should receive requests, and probes it if it is down or slow.
func (e *endpoint) checkHealth() bool {
	avoidedSince := e.lastFailure.Load()
	if !e.isDown.Load() {
		if !e.isSlow.Load() {
			return true
		}
		avoidedSince = e.lastResponse.Load()
	}
	if readClock()-avoidedSince >= int64(quarantineDuration) {
		e.startProbe()
	}
	return false
}

// startProbe sends a health check in the background, unless one is in flight.
// Any status from the node, also an error, shows that it responds.
func (e *endpoint) startProbe() {
	if !e.isProbing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer e.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		start := readClock()
		var trailer metadata.MD
		_, err := grpc_health_v1.NewHealthClient(e.connection).Check(ctx,
			&grpc_health_v1.HealthCheckRequest{}, grpc.Trailer(&trailer))
		if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
			e.markDown()
			return
		}
		end := readClock()
		if shortest := e.minProbeDuration.Load(); shortest == 0 || end-start < shortest {
			e.minProbeDuration.Store(end - start)
		}
		e.recordResponse(trailer)
		e.isDown.Store(false)
	}()
}

// waitWhileResponsive returns after timeout, or earlier if ctx ends, e is down or
// e responds to nothing, a probe included, for margin and two round trips. margin doubles up to readProbeDelay.
func (e *endpoint) waitWhileResponsive(ctx context.Context, timeout, margin time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if e.minProbeDuration.Load() == 0 {
		margin = readProbeDelay
	}
	for ; ctx.Err() == nil && !e.isDown.Load(); margin = min(2*margin, readProbeDelay) {
		start := readClock()
		e.startProbe()
		concurrent.Sleep(ctx, margin+2*time.Duration(e.minProbeDuration.Load()))
		if e.lastResponse.Load() < start {
			return
		}
	}
}
