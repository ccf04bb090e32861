package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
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

// RecallResult is the recall of one class of searches, over all drivers. The latencies are this driver's.
type RecallResult struct {
	Class       string `json:"class"`
	SearchCount int    `json:"search_count"`
	// Recall is nil if it was not measured, because no search of the class had a neighbor to find.
	Recall *float64 `json:"recall"`
	P50Ms  float64  `json:"p50_ms"`
	P99Ms  float64  `json:"p99_ms"`
}

type recallCounts struct{ SearchCount, HitCount, ExpectedCount int }

// recallTally accumulates this driver's searches of one class. It is safe for concurrent use.
type recallTally struct {
	class     string
	mutex     sync.Mutex
	counts    recallCounts
	latencies *distribution
}

func newRecallTally(class string) *recallTally {
	return &recallTally{class: class, latencies: newDistribution()}
}

func (t *recallTally) addSearch(hitCount, expectedCount int, latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts.addCounts(recallCounts{1, hitCount, expectedCount})
	t.latencies.addRequest(Counts{Succeeded: 1}, latency)
}

func (c *recallCounts) addCounts(other recallCounts) {
	c.SearchCount += other.SearchCount
	c.HitCount += other.HitCount
	c.ExpectedCount += other.ExpectedCount
}

func (r *runner) summarizeRecall(ctx context.Context, tallies []*recallTally) ([]RecallResult, error) {
	var counts []recallCounts
	for _, tally := range tallies {
		counts = append(counts, tally.counts)
	}
	countsByPartition, err := exchangeValues(ctx, r, r.recorder.Load().phase+"-counts", counts)
	if err != nil {
		return nil, err
	}
	var results []RecallResult
	for i, tally := range tallies {
		var total recallCounts
		for _, counts := range countsByPartition {
			total.addCounts(counts[i])
		}
		stats := tally.latencies.computeStats()
		result := RecallResult{Class: tally.class, SearchCount: total.SearchCount, P50Ms: stats.P50Ms, P99Ms: stats.P99Ms}
		result.Recall = computeRecall(total.HitCount, total.ExpectedCount)
		results = append(results, result)
	}
	return results, nil
}

// drawRecallSearches returns RecallQueryCount consecutive searches for each tally. All drivers draw the same ones.
func (r *runner) drawRecallSearches() (tallies []*recallTally, searches []model.Search) {
	classes := r.generator.ListSearchClasses()
	for _, class := range r.generator.BuildFilterClasses(0.0001)[1:] {
		classes = append(classes, workload.SearchClass{Name: class.Name, Draw: func(random *rand.Rand) workload.Search {
			return workload.Search{Embedding: r.generator.ComputeQuery(random.Uint64()), Filter: class.Filter}
		}})
	}
	random := rand.New(rand.NewPCG(r.config.Seed, 0))
	for _, suffix := range []string{"", ", shifted"} {
		for _, class := range classes {
			tallies = append(tallies, newRecallTally(class.Name+suffix))
			for range r.config.RecallQueryCount {
				search := class.Draw(random)
				if suffix != "" {
					r.generator.ShiftQuery(random, search.Embedding)
				}
				searches = append(searches, model.Search{Search: search})
			}
		}
	}
	return tallies, searches
}

// measureRecall compares searches with brute force. No driver may be writing listings.
func (r *runner) measureRecall(ctx context.Context) ([]RecallResult, error) {
	tallies, searches := r.drawRecallSearches()
	expected, err := r.findExpectedDistances(ctx, searches)
	if err != nil {
		return nil, err
	}
	err = processRanges(ctx, recallConcurrency, len(searches), 1, func(index, _ int) error {
		if index%r.config.PartitionCount != r.config.Partition {
			return nil
		}
		tally := tallies[index/r.config.RecallQueryCount]
		request := &model.Request{Filter: searches[index].Filter, Embedding: searches[index].Embedding, Limit: recallK}
		records, latency, err := r.searchStrongly(ctx, request, false)
		if err != nil {
			return err
		}
		r.checkResultCount(tally.class, records, len(expected[index]))
		tally.addSearch(countHits(records, expected[index]), len(expected[index]), latency)
		if index%r.config.RecallQueryCount == 0 {
			return r.checkExactSearch(ctx, request, expected[index])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return r.summarizeRecall(ctx, tallies)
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

func (r *runner) checkResultCount(class string, records []*lagboundv1.Record, expectedCount int) {
	if len(records) < expectedCount && r.model.GetUnresolvedCount() == 0 {
		r.reportViolation(fmt.Errorf("incomplete result: a search of class %q returned %d records; expected %d",
			class, len(records), expectedCount))
	}
}

// computeRecall returns nil if there was no neighbor to find.
func computeRecall(hitCount, expectedCount int) *float64 {
	if expectedCount == 0 {
		return nil
	}
	return new(float64(hitCount) / float64(expectedCount))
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

// findExpectedDistances returns, for each search, the distances of the true nearest listings of all partitions.
func (r *runner) findExpectedDistances(ctx context.Context, searches []model.Search) ([][]float32, error) {
	neighbors, err := r.model.FindNearest(ctx, searches, recallK)
	if err != nil {
		return nil, err
	}
	var ownDistances [][]float32
	for _, nearest := range neighbors {
		ownDistances = append(ownDistances, listDistances(nearest))
	}
	distancesByPartition, err := exchangeValues(ctx, r, r.recorder.Load().phase+"-distances", ownDistances)
	expected := make([][]float32, len(searches))
	for _, distances := range distancesByPartition {
		for i := range distances {
			merged := slices.Concat(expected[i], distances[i])
			slices.Sort(merged)
			expected[i] = merged[:min(len(merged), recallK)]
		}
	}
	return expected, err
}

func (r *runner) checkExactSearch(ctx context.Context, request *model.Request, expected []float32) error {
	records, _, err := r.searchStrongly(ctx, request, true)
	if hitCount := countHits(records, expected); err == nil && hitCount < len(expected) && r.model.GetUnresolvedCount() == 0 {
		r.reportViolation(fmt.Errorf("incomplete result: an exact search returned %d of the %d nearest listings; the filter is %+v",
			hitCount, len(expected), request.Filter))
	}
	return err
}

// searchStrongly sends and checks a search with strong consistency.
func (r *runner) searchStrongly(
	ctx context.Context, request *model.Request, isExact bool,
) ([]*lagboundv1.Record, time.Duration, error) {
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
