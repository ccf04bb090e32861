package index

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

func convertFilter(filter workload.Filter) Scope {
	var conditions []record.Condition
	if len(filter.Categories) > 0 {
		condition := record.Condition{Field: categoryField, HasIn: true}
		for _, category := range filter.Categories {
			condition.In = append(condition.In, record.NewKeyword(category))
		}
		conditions = append(conditions, condition)
	}
	if filter.Price != (workload.Range{}) {
		conditions = append(conditions, newRangeCondition(priceField, filter.Price.Min, filter.Price.End))
	}
	if filter.Seller != "" {
		conditions = append(conditions, record.Condition{
			Field: sellerField, HasIn: true, In: []record.Value{record.NewKeyword(filter.Seller)},
		})
	}
	return newScope(conditions...)
}

func (f *workloadFixture) drawFields(random *rand.Rand) workload.Fields {
	return f.generator.ComputeFields(getListing(random.IntN(*workloadRowCount)))
}

// measureSearches reports the 99th percentile, and the share of the resultCount nearest codes that are found.
func (f *workloadFixture) measureSearches(
	b *testing.B, template SearchRequest, resultCount int, drawFilter func(*rand.Rand) workload.Filter,
) {
	const recallQueryCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	drawRequest := func() SearchRequest {
		request := template
		request.Embedding, request.Scope = f.generator.ComputeQuery(random.Uint64()), convertFilter(drawFilter(random))
		return request
	}
	var durations []time.Duration
	for b.Loop() {
		request, start := drawRequest(), time.Now()
		_, err := f.index.Search(b.Context(), request)
		durations = append(durations, time.Since(start))
		require.NoError(b, err)
	}
	slices.Sort(durations)
	b.ReportMetric(float64(durations[len(durations)*99/100].Microseconds()), "p99-us")
	random = rand.New(rand.NewPCG(3, 4))
	foundCount, expectedCount := 0, 0
	for range recallQueryCount {
		request := drawRequest()
		found, err := f.index.Search(b.Context(), request)
		require.NoError(b, err)
		request.Limit = resultCount
		expected := scanAllMatches(b, f.index, request)
		for i, candidate := range expected {
			// Rows with equal embeddings are interchangeable.
			isTie := i < len(found) && found[i].Distance == candidate.Distance
			if expectedCount++; isTie || slices.Contains(found, candidate) {
				foundCount++
			}
		}
	}
	b.ReportMetric(float64(foundCount)/float64(max(1, expectedCount)), "recall")
}

func (f *workloadFixture) drawMixedSearch(random *rand.Rand) workload.Search {
	fields := f.generator.ComputeFields(workload.Listing{Identity: workload.Identity{Slot: random.Uint32()}})
	return f.generator.DrawMatchingSearch(random, workload.DrawMixClass(random), fields)
}

func BenchmarkWorkload(b *testing.B) {
	f := newWorkloadFixture(b)
	drawMix := func(random *rand.Rand) workload.Filter {
		return f.drawMixedSearch(random).Filter
	}
	b.Run("mix", func(b *testing.B) { f.measureSearches(b, SearchRequest{Limit: rerankCount}, 10, drawMix) })
	// One of many nodes supplies about one of the 10 results.
	b.Run("mix-one-of-many-nodes", func(b *testing.B) { f.measureSearches(b, SearchRequest{Limit: 5}, 2, drawMix) })
	for _, class := range f.generator.BuildFilterClasses(0.0001, 0.001, 0.01, 0.1, 0.5) {
		drawClass := func(*rand.Rand) workload.Filter { return class.Filter }
		b.Run("class-"+class.Name, func(b *testing.B) {
			f.measureSearches(b, SearchRequest{Limit: rerankCount}, 10, drawClass)
		})
		b.Run("one-of-many-nodes-"+class.Name, func(b *testing.B) { f.measureSearches(b, SearchRequest{Limit: 5}, 2, drawClass) })
	}
	b.Run("query", func(b *testing.B) {
		random, byPrice := rand.New(rand.NewPCG(1, 2)), record.Order{HasField: true, Field: priceField}
		for b.Loop() {
			scope := convertFilter(workload.DrawQueryFilter(random, f.drawFields(random)))
			_, err := f.index.Query(b.Context(), QueryRequest{Scope: scope, Order: byPrice, Limit: 20})
			require.NoError(b, err)
		}
	})
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			f.loadIndex(b).Close()
		}
	})
}
