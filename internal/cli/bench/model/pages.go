package model

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// impactTolerance covers the index's rounding of an impact to an integer, and its fixed-point arithmetic.
const impactTolerance = 1.1

// Page is the response to a search or a query.
type Page interface {
	GetRecords() []*lagboundv1.Record
	GetCount() uint64
	GetEstimated() bool
	GetFacets() map[string]*lagboundv1.FacetBuckets
}

// PageAnswer is what a request must find.
type PageAnswer struct {
	mutex      sync.Mutex
	matchCount uint64
	// sortKeys has the first Request.Limit keys, in ascending order.
	sortKeys []workload.SortKey
	// facets is nil without Request.HasFacets.
	facets *facetCounts
}

func (a *PageAnswer) addMatch(limit int, sortKey workload.SortKey, fields workload.Fields) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.matchCount++
	if len(a.sortKeys) < limit || sortKey.Compare(a.sortKeys[limit-1]) < 0 {
		index, _ := slices.BinarySearchFunc(a.sortKeys, sortKey, workload.SortKey.Compare)
		a.sortKeys = slices.Insert(a.sortKeys, index, sortKey)[:min(limit, len(a.sortKeys)+1)]
	}
	if a.facets != nil {
		a.facets.addListing(fields)
	}
}

// computeExpectedKey ranks a text search by the boosted impact of its first word, which it changes by impactError.
func (s TextScorer) computeExpectedKey(
	request *Request, text *workload.Text, fields workload.Fields, impactError float64,
) workload.SortKey {
	if request.IsQuery() {
		return request.Ranking.ComputeSortKey(fields)
	}
	impact := s.computeImpact(text, request.Text.Words[0]) + impactError
	return workload.SortKey{-impact * request.Ranking.ComputeFactor(fields.Signals)}
}

// FindPageAnswers evaluates requests, which have no Embedding, on every listing. No write may be in flight.
func (m *Model) FindPageAnswers(ctx context.Context, scorer TextScorer, requests []*Request) ([]PageAnswer, error) {
	answers := make([]PageAnswer, len(requests))
	requestsByWord := map[workload.Word][]int{}
	var requestsWithoutText []int
	for i, request := range requests {
		if request.HasFacets {
			answers[i].facets = newFacetCounts()
		}
		if request.Text == nil {
			requestsWithoutText = append(requestsWithoutText, i)
			continue
		}
		for _, word := range request.Text.Words {
			requestsByWord[word] = append(requestsByWord[word], i)
		}
	}
	workerCount := runtime.GOMAXPROCS(0)
	concurrent.RunParallel(workerCount, func(worker int) {
		var text workload.Text
		var candidates []int
		for slot := uint32(worker); slot < m.slotCount.Load() && ctx.Err() == nil; slot += uint32(workerCount) {
			listing, exists := m.GetListing(slot)
			if !exists {
				continue
			}
			m.generator.FillText(&text, listing)
			candidates = append(candidates[:0], requestsWithoutText...)
			for _, words := range [...][]workload.Word{text.Title, text.Description} {
				for _, word := range words {
					candidates = append(candidates, requestsByWord[word]...)
				}
			}
			slices.Sort(candidates)
			fields := m.generator.ComputeFields(listing)
			for _, i := range slices.Compact(candidates) {
				if request := requests[i]; (request.Text == nil || request.Text.Matches(&text)) && request.Filter.Matches(fields) {
					answers[i].addMatch(request.Limit, scorer.computeExpectedKey(request, &text, fields, -impactTolerance/2), fields)
				}
			}
		}
	})
	return answers, ctx.Err()
}

// CheckPageAnswer checks the count and the facets of page, and that it has the first matches. It skips the ranking of
// a search for several words, whose weights the model does not know.
func (m *Model) CheckPageAnswer(scorer TextScorer, request *Request, expected *PageAnswer, page Page) error {
	description, records :=
		fmt.Sprintf("the text %v with the filter %v", request.Text, request.Filter.ToProto()), page.GetRecords()
	var weight sampleWeight
	if request.HasFacets && expected.matchCount > PageSampleSize {
		weight = sampleWeight(expected.matchCount) / PageSampleSize
	}
	if !weight.isEstimateOf(page.GetCount(), expected.matchCount) || page.GetEstimated() != (weight > 0) ||
		len(records) != len(expected.sortKeys) {
		return fmt.Errorf("wrong matches: the count is %d (estimated: %t) with %d records; expected %d and %d for %s",
			page.GetCount(), page.GetEstimated(), len(records), expected.matchCount, len(expected.sortKeys), description)
	}
	for i := 0; i < len(records) && (request.IsQuery() || len(request.Text.Words) == 1); i++ {
		identity, _ := workload.ParseID(records[i].GetId())
		listing, _ := m.GetListing(identity.Slot)
		text := m.generator.ComputeText(listing)
		sortKey := scorer.computeExpectedKey(request, &text, m.generator.ComputeFields(listing), impactTolerance/2)
		if sortKey.Compare(expected.sortKeys[i]) > 0 {
			return fmt.Errorf("wrong ranking: record %d is %s, with the sort key %g; expected %g for %s",
				i, records[i].GetId(), sortKey, expected.sortKeys[i], description)
		}
	}
	if expected.facets != nil {
		if err := expected.facets.checkFacets(page.GetFacets(), weight); err != nil {
			return fmt.Errorf("%w, for %s", err, description)
		}
	}
	return nil
}
