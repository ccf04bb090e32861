package coordinator

import (
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// maxExtraFacetValues bounds the values that one response holds beyond the facets' limits.
	maxExtraFacetValues = 4096
	// facetValueBytes estimates a value of a response and its tally, without the text.
	facetValueBytes = 160
)

// Facets implements lagboundv1.LagboundServer.
func (s Service) Facets(ctx context.Context, message *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error) {
	return readWithTimeout(ctx, s.Coordinator, withForwarding((*Coordinator).Facets), message, message.TimeoutMs)
}

// Facets counts the records that match a filter, by the values of some fields.
func (c *Coordinator) Facets(ctx context.Context, message *lagboundv1.FacetsRequest) (*lagboundv1.FacetsResponse, error) {
	session, err := c.startSession()
	if err != nil {
		return nil, err
	}
	defer session.memory.release()
	selection, err := request.ParseSelection(session.schema, message)
	if err != nil {
		return nil, err
	}
	summary, err := request.ParseSummary(session.schema, true, nil, message.SampleSize)
	if err == nil {
		summary.Facets, err = request.ParseFacets(session.schema, message.Facets)
	}
	if err != nil {
		return nil, err
	}
	return session.summarizeSelection(ctx, &selection, &summary)
}

// facetCounter adds up the facets of several nodes. journal/facets.md explains its rounds.
type facetCounter struct {
	*session
	selection   *request.Selection
	assignments []routing.Assignment
	// sampleSize is 0 for exact counts.
	sampleSize uint32
}

// countFacets counts as many facets together as its memory allows. Without facets, it only counts the matches.
func (c *facetCounter) countFacets(ctx context.Context, facets []request.Facet) (*lagboundv1.FacetsResponse, error) {
	response := &lagboundv1.FacetsResponse{Facets: make(map[string]*lagboundv1.FacetBuckets, len(facets))}
	if len(facets) == 0 {
		var failures []routing.Failure
		response.Count, failures = c.gatherCounts(ctx, c.selection, c.assignments, c.sampleSize)
		return response, c.checkFailures(failures)
	}
	for len(facets) > 0 {
		var tallies []*facetTally
		for _, facet := range facets {
			tallies = append(tallies, &facetTally{Facet: facet})
		}
		for len(tallies) > 1 && c.countExtraValues(tallies) < 0 {
			tallies = tallies[:len(tallies)-1]
		}
		facets = facets[len(tallies):]
		var err error
		if response.Count, err = c.completeTallies(ctx, tallies); err != nil {
			return nil, err
		}
		for _, tally := range tallies {
			buckets := tally.listBuckets()
			response.Facets[tally.Field.Name] = &lagboundv1.FacetBuckets{Buckets: buckets}
			if !tally.isProven() {
				response.IncompleteFacets = append(response.IncompleteFacets, tally.Field.Name)
			}
			c.discardValues(tally)
			for _, bucket := range buckets {
				if err := c.memory.charge(facetValueBytes + len(bucket.GetValue())); err != nil {
					return nil, err
				}
			}
		}
	}
	return response, nil
}

// countExtraValues returns how many values each node may list beyond the limits of tallies, whatever their length.
// It is negative if the limits themselves exceed the request's memory.
func (c *facetCounter) countExtraValues(tallies []*facetTally) int {
	count := int(c.memory.getChargeableBytes()) / (facetValueBytes + record.MaxKeywordBytes) / max(1, len(c.assignments))
	for _, tally := range tallies {
		count -= tally.Limit
	}
	// newRequest rounds up.
	return min(maxExtraFacetValues, count-len(tallies))
}

func (c *facetCounter) discardValues(tally *facetTally) {
	c.memory.uncharge(tally.chargedBytes)
	tally.values, tally.chargedBytes = nil, 0
}

// completeTallies asks each node for its most frequent values. If those do not prove the result, it asks for many more.
// Last, it asks for the counts of the values that may belong in the result and that some node has omitted.
func (c *facetCounter) completeTallies(ctx context.Context, tallies []*facetTally) (matchCount uint64, _ error) {
	extraCount := c.countExtraValues(tallies)
	matchCount, err := c.runRound(ctx, tallies, func(tally *facetTally) *peerpb.Facet {
		return tally.newRequest(min(3*tally.Limit+32, extraCount/len(tallies)))
	})
	if err != nil {
		return 0, err
	}
	unproven := slices.DeleteFunc(slices.Clone(tallies), func(tally *facetTally) bool { return !tally.needsMoreValues() })
	if err := c.refineTallies(ctx, tallies, unproven); err != nil {
		return 0, err
	}
	// Writes since the first round can lower the counts that had made more values unnecessary.
	lowered := slices.DeleteFunc(slices.Clone(tallies), func(tally *facetTally) bool {
		return tally.isProven() || slices.Contains(unproven, tally)
	})
	return matchCount, c.refineTallies(ctx, lowered, lowered)
}

// refineTallies asks for many more values of unproven, and then for the exact counts of tallies.
func (c *facetCounter) refineTallies(ctx context.Context, tallies, unproven []*facetTally) error {
	for _, tally := range unproven {
		c.discardValues(tally)
	}
	extraCount := c.countExtraValues(unproven)
	_, err := c.runRound(ctx, unproven, func(tally *facetTally) *peerpb.Facet {
		return tally.newRequest(extraCount / len(unproven))
	})
	if err != nil {
		return err
	}
	inexact := slices.DeleteFunc(slices.Clone(tallies), func(tally *facetTally) bool {
		return len(tally.listInexactValues()) == 0
	})
	_, err = c.runRound(ctx, inexact, func(tally *facetTally) *peerpb.Facet {
		values := tally.listInexactValues()
		return &peerpb.Facet{
			Field: uint32(tally.Field.ID), Values: values[:min(len(values), tally.Limit+max(0, extraCount)/len(inexact))],
		}
	})
	return err
}

// runRound sends one facet for each of tallies to all nodes, and adds their counts. It returns the number of matches.
func (c *facetCounter) runRound(
	ctx context.Context, tallies []*facetTally, newFacet func(*facetTally) *peerpb.Facet,
) (matchCount uint64, _ error) {
	if len(tallies) == 0 {
		return 0, nil
	}
	facets, responseBytes := make([]*peerpb.Facet, len(tallies)), 0
	for i, tally := range tallies {
		facets[i] = newFacet(tally)
		responseBytes += facetValueBytes*int(1+facets[i].Limit) + 4*(len(facets[i].Values)+len(facets[i].Boundaries))
	}
	headroomBytes := min(int64(responseBytes*len(c.assignments)), c.memory.budget.Limit()/4, c.memory.getChargeableBytes())
	if err := c.memory.reserveHeadroom(int(headroomBytes)); err != nil {
		return 0, err
	}
	gather := routing.Gather[*peerpb.FacetsResponse]{
		Router: c.router, PassesBarrier: true, CallTimeout: c.indexTimeout, RetryTimeout: c.retryTimeout,
		Budget: c.memory.budget, HedgeBytes: min(int64(responseBytes), c.memory.budget.Limit()/8),
		NewCall: func(ranges []record.Range) routing.Call[*peerpb.FacetsResponse] {
			message := &peerpb.FacetsRequest{Scope: newMatchScope(c.selection, ranges), Facets: facets, SampleSize: c.sampleSize}
			return routing.NewCall(routing.FacetsMethod, message,
				func(response *peerpb.FacetsResponse) (*peerpb.FacetsResponse, error) { return response, nil })
		},
	}
	parts, failures := gather.Run(ctx, c.assignments)
	if err := c.checkFailures(failures); err != nil {
		return 0, err
	}
	replies, size := make([][]*peerpb.FacetCounts, len(facets)), 0
	for _, part := range parts {
		if !slices.EqualFunc(facets, part.Response.Facets, isReplyToFacet) {
			return 0, newMalformedResponseError("facets")
		}
		matchCount += part.Response.Count
		c.profiler.addCall(part.Node, part.Response.Profile)
		for i, reply := range part.Response.Facets {
			replies[i] = append(replies[i], reply)
			for _, value := range reply.Values {
				size += facetValueBytes + len(value)
				tallies[i].chargedBytes += facetValueBytes + len(value)
			}
		}
	}
	if err := c.memory.charge(size); err != nil {
		return 0, err
	}
	for i, tally := range tallies {
		tally.addReplies(facets[i], replies[i])
	}
	return matchCount, nil
}

func isReplyToFacet(facet *peerpb.Facet, reply *peerpb.FacetCounts) bool {
	if len(facet.Boundaries) > 0 {
		return len(reply.Counts) == len(facet.Boundaries)+1
	}
	return len(reply.Values) <= int(facet.Limit) && len(reply.Counts) == len(reply.Values)+len(facet.Values)
}
