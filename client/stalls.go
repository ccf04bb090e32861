package client

import (
	"context"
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

	// An endpoint is avoided if its stall score exceeds that of another by minScoreDifference.
	// Unless it is silent, it still gets one read in samplingInterval, which shows its recovery.
	minScoreDifference, silentScore = 0.25, 2.0
	samplingInterval                = 32
	// Each read moves an endpoint's share of slow reads by 1/slowShareWeight.
	slowShareWeight, slowShareScale = 16, 1 << 20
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
	// slowShare is a moving average, in units of 1/slowShareScale. Concurrent updates may drop a sample.
	slowShare atomic.Int64
}

func (s *stallRecord) recordRead(isSlow bool) {
	share := s.slowShare.Load()
	if share -= share / slowShareWeight; isSlow {
		share += slowShareScale / slowShareWeight
	}
	s.slowShare.Store(share)
}

// checkStallScore returns the share of e's reads that were slow, or silentScore. It probes a silent endpoint.
func (e *endpoint) checkStallScore() float64 {
	if e.stalls.lastLateRead.Load() > e.lastResponse.Load() {
		e.startProbe()
		return silentScore
	}
	return float64(e.stalls.slowShare.Load()) / slowShareScale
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

// avoidStalls returns target, or another endpoint that has lately done clearly better.
func (c *Client) avoidStalls(target *endpoint) *endpoint {
	score := target.checkStallScore()
	if score < minScoreDifference || score < silentScore && rand.IntN(samplingInterval) == 0 {
		return target
	}
	if other := c.findOtherCoordinator(target); other != nil && other.checkStallScore() <= score-minScoreDifference {
		return other
	}
	return target
}

// findOtherCoordinator returns the better of two healthy endpoints other than excluded, or nil.
func (c *Client) findOtherCoordinator(excluded *endpoint) (best *endpoint) {
	for range 2 {
		other := c.router.findRandomLeader()
		if other == nil || other == excluded || !other.hasRoom(readCall) || !other.checkHealth() {
			other = c.pool.findHealthy(readCall, excluded)
		}
		if other == nil {
			return best
		}
		score := other.checkStallScore()
		if score < minScoreDifference {
			return other
		}
		if best == nil || score < best.checkStallScore() {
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
	return min(r.pacer.GetDelay(expectedDurationFactor*r.pacer.GetTypicalDuration()), readProbeDelay)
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
	case delay == readProbeDelay:
		r.target.waitWhileResponsive(ctx, hedgeDelay-delay, readProbeDelay)
	case r.pacer != &r.client.pacers.get:
		r.target.waitWhileResponsive(ctx, hedgeDelay-delay, hedging.MinDuration)
	}
}

// recordRead takes an attempt at r.target that began at start, whoever has answered it.
func (r *rpc[Request, Response]) recordRead(start time.Time, failure *Error) {
	duration := time.Since(start)
	r.target.stalls.recordRead(duration > expectedDurationFactor*r.pacer.GetTypicalDuration())
	r.pacer.RecordCalls(1, lateShare)
	if failure == nil || failure.Code == NotFound {
		r.pacer.RecordDuration(duration)
	}
}
