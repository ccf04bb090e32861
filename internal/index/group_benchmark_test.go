package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
)

// BenchmarkGroups compares searches with one result per seller to plain ones, also where three sellers
// own the matches nearest to the query. Its recall is relative to a scan of the codes.
func BenchmarkGroups(b *testing.B) {
	f := newWorkloadFixture(b)
	for _, class := range f.generator.ListSearchClasses() {
		b.Run(class.Name, func(b *testing.B) {
			requests, random := make([]SearchRequest, *classSearchCount), rand.New(rand.NewPCG(*classSeed, 4))
			for i := range requests {
				drawn := class.Draw(random)
				requests[i] = SearchRequest{Scope: convertFilter(drawn.Filter), Embedding: drawn.Embedding, Limit: 14}
			}
			b.Run("plain", func(b *testing.B) { f.measurePlainSearches(b, requests) })
			ownedCounts := []int{0, 100, 1000, 10_000}
			if requests[0].Filter.GetFieldSet().Contains(sellerField) {
				ownedCounts = ownedCounts[:1]
			}
			for _, ownedCount := range ownedCounts {
				b.Run(fmt.Sprint("owned=", ownedCount), func(b *testing.B) {
					f.measureGroups(b, slices.Clone(requests), ownedCount)
				})
			}
		})
	}
}

func (f *workloadFixture) measurePlainSearches(b *testing.B, requests []SearchRequest) {
	start := process.GetCPUTime()
	for i := 0; b.Loop(); i++ {
		_, err := f.index.Search(b.Context(), requests[i%len(requests)])
		require.NoError(b, err)
	}
	b.ReportMetric((process.GetCPUTime()-start).Seconds()*1000/float64(b.N), "cpu-ms")
}

// measureGroups changes the sellers for one search at a time, because neighborhoods overlap.
func (f *workloadFixture) measureGroups(b *testing.B, requests []SearchRequest, ownedCount int) {
	nearest := make([][]Candidate, len(requests))
	concurrent.RunParts(len(requests), *workloadWorkers, func(_, start, end int) {
		for i, request := range requests[start:end] {
			request.Limit = ownedCount + 200
			nearest[start+i] = scanAllMatches(b, f.index, request)
		}
	})
	var foundCount, expectedCount, milliseconds float64
	for i := 0; b.Loop(); i++ {
		request, candidates := requests[i%len(requests)], nearest[i%len(requests)]
		request.Grouping = newGrouping(sellerField, 1, 2)
		var edits, originals []Change
		for j := range candidates {
			change := f.buildChange(parseListingKey(candidates[j].Key), false)
			if j < ownedCount {
				originals = append(originals, change)
				change.Fields = record.Fields{}.AppendPatched(change.Fields,
					record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprint("owner", j%3))))
				edits = append(edits, change)
			}
			candidates[j].Group = request.Grouping.FindGroup(change.Fields)
		}
		require.NoError(b, f.index.Apply(edits))
		start := process.GetCPUTime()
		found, err := f.index.Search(b.Context(), request)
		milliseconds += (process.GetCPUTime() - start).Seconds() * 1000
		require.NoError(b, err)
		require.NoError(b, f.index.Apply(originals))
		request.Limit = 10
		_, expected := selectByGroup(candidates, request)
		expectedCount += float64(len(expected))
		foundCount += float64(len(slices.DeleteFunc(expected, func(candidate Candidate) bool {
			return !slices.ContainsFunc(found, func(other Candidate) bool { return other.Key == candidate.Key })
		})))
	}
	b.ReportMetric(milliseconds/float64(b.N), "cpu-ms")
	b.ReportMetric(foundCount/max(1, expectedCount), "recall")
}
