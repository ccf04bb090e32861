package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	recallK           = 10
	recallConcurrency = 4
)

// RecallResult is recall@10 under one filter class.
type RecallResult struct {
	Class string `json:"class"`
	// MatchCount is the number of this partition's listings that match the filter.
	MatchCount int64   `json:"match_count"`
	Recall     float64 `json:"recall"`
	P50Ms      float64 `json:"p50_ms"`
	P99Ms      float64 `json:"p99_ms"`
}

// measureRecall compares searches with brute force. No driver may be writing listings.
func (r *runner) measureRecall(ctx context.Context) ([]RecallResult, error) {
	classes, queries := r.generator.ListFilterClasses(), r.listRecallQueries()
	truth, err := r.model.ComputeGroundTruth(ctx, classes, queries, recallK)
	if err != nil {
		return nil, err
	}
	var results []RecallResult
	for classIndex, class := range classes {
		var mutex sync.Mutex
		var hitCount, expectedCount int
		latencies := newDistribution()
		err := processRanges(ctx, recallConcurrency, len(queries), 1, func(queryIndex, _ int) error {
			request := &model.Request{Filter: class.Filter, Embedding: queries[queryIndex], Limit: recallK}
			expected, err := r.findExpectedDistances(ctx, request, truth.Neighbors[classIndex][queryIndex])
			if err != nil {
				return err
			}
			records, latency, err := r.searchStrongly(ctx, request, false)
			if err != nil {
				return err
			}
			r.checkResultCount(class, records, len(expected))
			mutex.Lock()
			defer mutex.Unlock()
			hitCount += countHits(records, expected)
			expectedCount += len(expected)
			latencies.addRequest(Counts{Succeeded: 1}, latency)
			return nil
		})
		if err != nil {
			return nil, err
		}
		stats := latencies.computeStats()
		results = append(results, RecallResult{
			Class: class.Name, MatchCount: truth.MatchCounts[classIndex], P50Ms: stats.P50Ms, P99Ms: stats.P99Ms,
			Recall: computeRecall(hitCount, expectedCount),
		})
	}
	return results, nil
}

func (r *runner) listRecallQueries() [][]float32 {
	queries := make([][]float32, r.config.RecallQueryCount)
	for i := range queries {
		queries[i] = r.computeRecallQuery(i)
	}
	return queries
}

// computeRecallQuery skips query 0, which is the center of a purge of the nearest listings.
func (r *runner) computeRecallQuery(index int) []float32 {
	return r.generator.ComputeQuery(uint64(1 + r.config.Partition*r.config.RecallQueryCount + index))
}

func (r *runner) checkResultCount(class workload.FilterClass, records []*lagboundv1.Record, expectedCount int) {
	if len(records) < expectedCount && r.model.GetUnresolvedCount() == 0 {
		r.reportViolation(fmt.Errorf("incomplete result: a search of class %q returned %d records; expected %d", class.Name, len(records), expectedCount))
	}
}

func computeRecall(hitCount, expectedCount int) float64 {
	return 1 - divide(float64(expectedCount-hitCount), float64(expectedCount))
}

func listDistances(neighbors []model.Neighbor) []float32 {
	distances := make([]float32, len(neighbors))
	for i, neighbor := range neighbors {
		distances[i] = neighbor.Distance
	}
	return distances
}

// countHits counts the records that are no farther than the last expected distance, so ties are hits.
func countHits(records []*lagboundv1.Record, expected []float32) int {
	hitCount := 0
	for _, record := range records[:min(len(records), len(expected))] {
		if !isNearer(expected[len(expected)-1], record.GetDistance()) {
			hitCount++
		}
	}
	return hitCount
}

func isNearer(a, b float32) bool { return a < b && !model.AreDistancesEqual(a, b) }

// findExpectedDistances returns the distances of the true nearest records. With
// several partitions they come from an exact search, which is checked against the
// nearest listings of this partition.
func (r *runner) findExpectedDistances(ctx context.Context, request *model.Request, neighbors []model.Neighbor) ([]float32, error) {
	if r.config.PartitionCount == 1 {
		return listDistances(neighbors), nil
	}
	records, _, err := r.searchStrongly(ctx, request, true)
	if err != nil {
		return nil, err
	}
	var distances []float32
	for _, record := range records {
		distances = append(distances, record.GetDistance())
	}
	for _, neighbor := range neighbors {
		id := neighbor.Listing.FormatID()
		isRequired := r.model.GetUnresolvedCount() == 0 && (len(records) < recallK || isNearer(neighbor.Distance, distances[recallK-1]))
		if isRequired && !slices.ContainsFunc(records, func(record *lagboundv1.Record) bool { return record.GetId() == id }) {
			r.reportViolation(fmt.Errorf("incomplete result: an exact search omits %s at distance %g; its distances are %v", id, neighbor.Distance, distances))
		}
	}
	return distances, nil
}

// searchStrongly sends and checks a search with strong consistency.
func (r *runner) searchStrongly(ctx context.Context, request *model.Request, isExact bool) ([]*lagboundv1.Record, time.Duration, error) {
	search, read, start := r.buildSearch(request), r.model.BeginRead(), time.Now()
	defer read.End()
	search.Consistency, search.Exact = lagboundv1.Consistency_CONSISTENCY_STRONG, isExact
	response, err := r.clients.retrying.Search(ctx, search)
	if err != nil {
		return nil, 0, fmt.Errorf("search: %w", err)
	}
	latency := time.Since(start)
	r.reportViolation(read.CheckResults(request, response.GetRecords()))
	return response.GetRecords(), latency, nil
}
