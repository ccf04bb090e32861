package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	// One probe polls at most maxProbeEndpoints consecutive endpoints, from a random one.
	maxProbeEndpoints = 3
	maxProbesInFlight = 32
	// The pause between polls is a quarter of the lag so far, and at least minPollInterval.
	minPollInterval = 5 * time.Millisecond
	// probeEF is high so that a search rarely misses a listing that is linked.
	probeEF = 128
)

// probe is a new listing whose visibility in the indexes is being timed.
type probe struct {
	runner       *runner
	witness      model.Witness
	acknowledged time.Time
	// filter matches the listing and almost no other.
	filter workload.Filter
}

// runProbes measures lag for duration or until ctx ends. Probes in flight use
// requestContext, so that the end of a phase leaves no write unresolved.
func (r *runner) runProbes(ctx, requestContext context.Context, duration time.Duration) {
	openLoop{
		start: time.Now(), duration: duration, rate: r.config.Traffic.ProbeRate, maxInFlight: maxProbesInFlight,
		send: func(time.Time) { r.sendProbe(requestContext) },
		skip: func() { r.beginRequest(queryProbe, time.Now()).finish(Counts{Unsent: 1}) },
	}.run(ctx)
}

func (r *runner) sendProbe(ctx context.Context) {
	batch := r.model.PlanCreates(1)
	if r.writeBatch(ctx, r.clients.measured, batch, retryRefusals).err != nil {
		r.beginRequest(queryProbe, time.Now()).finish(Counts{Unsent: 1})
		return
	}
	p := &probe{runner: r, acknowledged: time.Now()}
	listing := batch.Changes[0].Listing
	if p.witness, _ = r.model.GetWitness(listing.Slot, 0); p.witness.Listing != listing {
		return // Another write has already changed it.
	}
	fields := r.generator.ComputeFields(listing)
	p.filter = workload.Filter{
		Seller: fields.Seller, ExpiresAt: workload.Range{Min: fields.ExpiresAt, End: fields.ExpiresAt + 1},
	}

	var polls sync.WaitGroup
	endpoints := r.clients.byEndpoint
	first := r.newRandom().IntN(len(endpoints))
	for i := range min(len(endpoints), maxProbeEndpoints) {
		endpoint := endpoints[(first+i)%len(endpoints)]
		polls.Go(func() { p.pollUntilVisible(ctx, endpoint, queryProbe, p.findByQuery) })
		polls.Go(func() { p.pollUntilVisible(ctx, endpoint, searchProbe, p.findBySearch) })
	}
	polls.Wait()
}

// finder reports whether one bounded request finds the probe. isOverdue means
// that the lag bound has passed.
type finder func(ctx context.Context, endpoint *client.Client, isOverdue bool) (bool, error)

// pollUntilVisible records the time from the acknowledgement to the first answer
// that contains the probe. An answer to a request sent after the bound must contain it.
func (p *probe) pollUntilVisible(ctx context.Context, endpoint *client.Client, requestType string, find finder) {
	request := p.runner.beginRequest(requestType, p.acknowledged)
	ctx, cancel := context.WithTimeout(ctx, p.runner.lagBound+readTimeout)
	defer cancel()
	for {
		age := time.Since(p.acknowledged)
		isOverdue := age > p.runner.lagBound
		isFound, err := find(ctx, endpoint, isOverdue)
		switch {
		case err != nil:
			// The endpoint is down or refuses reads, which says nothing about lag.
			request.finish(Counts{Refused: 1})
			return
		case isFound && isOverdue && requestType == searchProbe:
			// The exact search found it. The approximate ones missed it or were late.
			request.finish(Counts{Failed: 1})
			return
		case isFound:
			request.finish(Counts{Succeeded: 1})
			return
		case !p.runner.model.IsRequired(p.witness):
			return
		case isOverdue:
			request.finish(Counts{Failed: 1})
			p.runner.reportViolation(fmt.Errorf("lag bound exceeded: %s did not find %s %s after its acknowledgement; the bound is %s",
				requestType, p.witness.Listing.FormatID(), age.Round(time.Millisecond), p.runner.lagBound))
			return
		}
		concurrent.Sleep(ctx, max(minPollInterval, time.Since(p.acknowledged)/4))
	}
}

func (p *probe) findByQuery(ctx context.Context, endpoint *client.Client, _ bool) (bool, error) {
	request, read := &model.Request{Filter: p.filter, Limit: record.MaxResultCount}, p.runner.model.BeginRead()
	defer read.End()
	response, err := endpoint.Query(ctx, buildQuery(request))
	p.runner.reportViolation(read.CheckResults(request, response.GetRecords()))
	return p.containsProbe(response.GetRecords()), err
}

// findBySearch is unfiltered, so that only the graph can find the probe. Since
// that may miss, only an exact search can show that the bound was exceeded.
func (p *probe) findBySearch(ctx context.Context, endpoint *client.Client, isOverdue bool) (bool, error) {
	request := &model.Request{Embedding: p.runner.generator.ComputeEmbedding(p.witness.Listing), Limit: recallK}
	if isOverdue {
		request.Filter = p.filter
	}
	search, read := p.runner.buildSearch(request), p.runner.model.BeginRead()
	defer read.End()
	search.Ef, search.Exact = new(uint32(probeEF)), isOverdue
	response, err := endpoint.Search(ctx, search)
	records := response.GetRecords()
	p.runner.reportViolation(read.CheckResults(request, records))
	if len(records) == recallK && records[recallK-2].GetDistance() == records[recallK-1].GetDistance() {
		// Listings with one embedding fill the result, so only the filter can select the probe.
		search.Filter = p.filter.ToProto()
		response, err = endpoint.Search(ctx, search)
		records = append(records, response.GetRecords()...)
	}
	return p.containsProbe(records), err
}

func (p *probe) containsProbe(records []*lagboundv1.Record) bool {
	id := p.witness.Listing.FormatID()
	return slices.ContainsFunc(records, func(record *lagboundv1.Record) bool { return record.GetId() == id })
}
