package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

type boostCase struct {
	name   string
	boosts boost.List
}

// listBoostCases promotes 2% of the listings. Its decay has a half-life of a thirtieth of the field's range.
func (f *workloadFixture) listBoostCases() []boostCase {
	var expiries, prices []int64
	for i := range 1000 {
		fields := f.generator.ComputeFields(getListing(i))
		expiries, prices = append(expiries, fields.ExpiresAt), append(prices, fields.Price)
	}
	slices.Sort(expiries)
	slices.Sort(prices)
	category := []record.Value{record.NewKeyword(f.generator.ComputeFields(getListing(0)).Category)}
	newBoosts := func(scale float64) boost.List {
		return boost.List{
			{Kind: boost.Filter, Filter: record.Filter{newRangeCondition(priceField, prices[500], prices[520])}, Weight: 0.5 * scale},
			{
				Kind: boost.Decay, Field: expiresField, Origin: expiries[999],
				Scale: float64(expiries[999]-expiries[0]) / 30, Weight: scale,
			},
			{Kind: boost.Saturate, Field: priceField, Scale: float64(prices[900]), Weight: 0.2 * scale},
		}
	}
	return []boostCase{
		{"none", nil},
		{"promoted", newBoosts(1)[:1]},
		{"fresh", newBoosts(1)[1:2]},
		{"popular", newBoosts(1)[2:]},
		{"two", newBoosts(1)[:2]},
		{"three", newBoosts(1)},
		{"three_weak", newBoosts(0.1)},
		{"three_strong", newBoosts(100)},
		{"demoted", newBoosts(-0.9)},
		{"category", boost.List{
			{Kind: boost.Filter, Filter: record.Filter{{Field: categoryField, HasIn: true, In: category}}, Weight: 1},
		}},
	}
}

// BenchmarkBoosts reports the recall of the first 10 of 14 candidates, relative to a scan of the codes.
func BenchmarkBoosts(b *testing.B) {
	f := newWorkloadFixture(b)
	fillCells(b, f.index)
	for _, class := range f.generator.ListSearchClasses() {
		for _, c := range f.listBoostCases() {
			b.Run(class.Name+"/"+c.name, func(b *testing.B) {
				requests, random := make([]SearchRequest, *classSearchCount), rand.New(rand.NewPCG(*classSeed, 4))
				for i := range requests {
					drawn := class.Draw(random)
					requests[i] = SearchRequest{Scope: convertFilter(drawn.Filter), Embedding: drawn.Embedding, Limit: 14}
					requests[i].Boosts = c.boosts
				}
				f.measureBoostedSearches(b, requests)
			})
		}
	}
}

func (f *workloadFixture) measureBoostedSearches(b *testing.B, requests []SearchRequest) {
	expected, found := make([][]Candidate, len(requests)), make([][]Candidate, len(requests))
	concurrent.RunParts(len(requests), *workloadWorkers, func(_, start, end int) {
		for i, request := range requests[start:end] {
			request.Limit, request.IsExhaustive = 10, true
			expected[start+i], _ = f.index.Search(b.Context(), request)
		}
	})
	profile, start := &rowtable.Profile{}, process.GetCPUTime()
	for i := 0; b.Loop(); i++ {
		request := requests[i%len(requests)]
		request.Profile = profile
		candidates, err := f.index.Search(b.Context(), request)
		require.NoError(b, err)
		found[i%len(requests)] = candidates
	}
	b.ReportMetric((process.GetCPUTime()-start).Seconds()*1e6/float64(b.N), "cpu-us")
	var foundCount, expectedCount float64
	for i := range min(b.N, len(requests)) {
		for _, candidate := range expected[i] {
			if expectedCount++; slices.ContainsFunc(found[i], func(other Candidate) bool { return other.Key == candidate.Key }) {
				foundCount++
			}
		}
	}
	b.ReportMetric(foundCount/expectedCount, "recall")
	for name, count := range profile.Work {
		b.ReportMetric(float64(count)/float64(b.N), name)
	}
}
