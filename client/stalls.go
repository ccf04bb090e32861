package client

import (
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/hedging"
)

const (
	// lateShare is the share of reads that may count as late, and so cause a probe or a hedge, before readProbeDelay.
	lateShare = 0.05
	// A read is expected to take up to expectedDurationFactor times the typical one.
	expectedDurationFactor = 2

	// Of two endpoints, the slower keeps a read with the probability (its speed / the other's) ^ speedExponent. Unless it
	// is silent, that is at least minKeptShare, which shows its recovery.
	speedExponent, minKeptShare = 4, 1.0 / 32
	// The coordinator of a turn counts as turnSpeedFactor times faster, because any other divides the batch.
	turnSpeedFactor = 2
	// Each read moves an endpoint's relative duration by 1/durationWeight, and counts as at most maxRelativeDuration.
	durationWeight, maxRelativeDuration = 16, 6
)

// readPacers has a pacer for each method whose caller usually waits for a few round trips.
type readPacers struct{ get, read, query, count, facets, search, suggest hedging.Pacer }

// newReadPacers returns pacers under which the first reads, which open connections, are not late before readProbeDelay.
func newReadPacers() *readPacers {
	p := &readPacers{}
	for _, pacer := range []*hedging.Pacer{&p.get, &p.read, &p.query, &p.count, &p.facets, &p.search, &p.suggest} {
		pacer.SetTypicalDuration(readProbeDelay)
	}
	return p
}

// findPacer returns nil if request is of another method.
func (p *readPacers) findPacer(request any) *hedging.Pacer {
	switch request.(type) {
	case *lagboundv1.GetRequest:
		return &p.get
	case *lagboundv1.ReadRequest:
		return &p.read
	case *lagboundv1.QueryRequest:
		return &p.query
	case *lagboundv1.CountRequest:
		return &p.count
	case *lagboundv1.FacetsRequest:
		return &p.facets
	case *lagboundv1.SearchRequest:
		return &p.search
	case *lagboundv1.SuggestRequest:
		return &p.suggest
	default:
		return nil
	}
}

// stallRecord is what the latest reads have shown of an endpoint.
type stallRecord struct {
	// lastLateRead is when a read last became late. The endpoint is silent from then until its next response.
	lastLateRead atomic.Int64
	// excessDuration holds the bits of getRelativeDuration minus 1. Concurrent updates may drop a sample.
	excessDuration atomic.Uint64
}

// getRelativeDuration returns a moving average of the reads' durations, each over the typical one of its method.
func (s *stallRecord) getRelativeDuration() float64 {
	return 1 + math.Float64frombits(s.excessDuration.Load())
}

func (s *stallRecord) recordRead(relativeDuration float64) {
	average := s.getRelativeDuration()
	s.excessDuration.Store(math.Float64bits(average - 1 + (min(relativeDuration, maxRelativeDuration)-average)/durationWeight))
}

// checkSilence reports whether e has not responded since one of its reads became late, and then probes it.
func (e *endpoint) checkSilence() bool {
	isSilent := e.stalls.lastLateRead.Load() > e.lastResponse.Load()
	if isSilent {
		e.startProbe()
	}
	return isSilent
}

// markDownUnlessResponsive marks e down if it sends no response within readProbeDelay and two round trips.
func (e *endpoint) markDownUnlessResponsive() {
	start := readClock()
	e.startProbe()
	time.AfterFunc(readProbeDelay+2*time.Duration(e.minProbeDuration.Load()), func() {
		if e.lastResponse.Load() < start {
			e.markDown()
		}
	})
}

// avoidStalls returns target, or another endpoint that has lately done better.
func (c *Client) avoidStalls(target *endpoint) *endpoint {
	isSilent, duration := target.checkSilence(), target.stalls.getRelativeDuration()
	if c.router.getClock().TurnDuration > 0 {
		duration /= turnSpeedFactor
	}
	if !isSilent && duration <= 1 {
		return target
	}
	other := c.findOtherCoordinator(target)
	if other == nil || other.checkSilence() ||
		!isSilent && rand.Float64() < max(math.Pow(other.stalls.getRelativeDuration()/duration, speedExponent), minKeptShare) {
		return target
	}
	return other
}

// findOtherCoordinator returns the better of two healthy endpoints other than excluded, or nil.
func (c *Client) findOtherCoordinator(excluded *endpoint) (best *endpoint) {
	for rank := range uint64(2) {
		other := c.router.findSubstitute(excluded, rank)
		if other == nil || other == excluded || !other.hasRoom(readCall) || !other.checkHealth() {
			other, _ = c.pool.findHealthyFrom(rand.Uint64(), readCall, excluded)
		}
		if best == nil || other != nil && !other.checkSilence() &&
			(best.checkSilence() || other.stalls.getRelativeDuration() < best.stalls.getRelativeDuration()) {
			best = other
		}
	}
	return best
}

// getLateDelay returns the time after which an attempt of r is late.
func (r *rpc[Request, Response]) getLateDelay() time.Duration {
	if r.pacer == nil {
		return readProbeDelay
	}
	return min(r.getPacedDelay(), readProbeDelay)
}

func (r *rpc[Request, Response]) getPacedDelay() time.Duration {
	return r.pacer.GetDelay(expectedDurationFactor * r.pacer.GetTypicalDuration())
}

// markLate keeps further reads away from e until it responds. delay is the result of getLateDelay.
func (e *endpoint) markLate(pacer *hedging.Pacer, delay time.Duration) {
	if e.stalls.lastLateRead.Store(readClock()); delay < readProbeDelay {
		pacer.RecordHedge()
	}
}

// waitForReadHedge takes a late read, and returns once its hedge is due. A query may just be expensive, and its
// hedge would double that cost, so it waits while its endpoint answers probes. A Get costs no more than a probe.
func (r *rpc[Request, Response]) waitForReadHedge(ctx context.Context, delay time.Duration) {
	r.target.markLate(r.pacer, delay)
	switch {
	case r.pacer == nil:
		r.target.waitWhileResponsive(ctx, hedgeDelay-delay, readProbeDelay)
	case delay == readProbeDelay: // In an overload, even hedgeDelay may be a typical duration.
		r.target.waitWhileResponsive(ctx, max(hedgeDelay, r.getPacedDelay())-delay, readProbeDelay)
	case r.pacer != &r.client.pacers.get:
		r.target.waitWhileResponsive(ctx, hedgeDelay-delay, hedging.MinDuration)
	}
}

// recordRead takes an attempt at r.target that began at start, whoever has answered it.
func (r *rpc[Request, Response]) recordRead(start time.Time, failure *Error) {
	r.pacer.RecordCalls(1, lateShare)
	switch duration := time.Since(start); {
	case failure == nil || failure.Code == NotFound:
		r.target.stalls.recordRead(float64(duration) / float64(r.pacer.GetTypicalDuration()))
		r.pacer.RecordDuration(duration)
	case failure.Code == Overloaded:
		r.target.stalls.recordRead(maxRelativeDuration)
	}
}
