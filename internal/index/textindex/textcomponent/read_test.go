package textcomponent_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

var frequentTermQuery = textquery.Query{Clauses: []textquery.Clause{{{{Text: "w0", Weight: 1}}}}}

var priceBoosts = boost.List{{Kind: boost.Saturate, Field: priceField, Scale: 20_000, Weight: 100}}

func newScope(keyRange record.Range, priceLimit int64) rowtable.Scope {
	condition := record.Condition{Field: priceField, Upper: record.Bound{Value: record.NewInt64(priceLimit)}}
	return rowtable.Scope{Ranges: []record.Range{keyRange}, Filter: record.Filter{condition}}
}

// generateBoosts returns a decay from any price up to maxPrice, and one of a few filters.
func generateBoosts(random *rand.Rand, maxPrice int) boost.List {
	return boost.List{
		{Kind: boost.Decay, Field: priceField, Origin: int64(random.IntN(3000 + random.IntN(2)*maxPrice)), Scale: 300, Weight: 2},
		{
			Kind: boost.Filter, Filter: newScope(record.FullRange, 100<<random.IntN(3)).Filter,
			Weight: []float64{-0.5, 3, 3}[random.IntN(3)],
		},
	}
}

func (f *fixture) requireBoostedAnswers(request textcomponent.SearchRequest) {
	scope := request.Scope
	parts := maps.Clone(f.parts)
	maps.DeleteFunc(parts, func(key record.Key, _ []byte) bool {
		return !scope.Ranges[0].Contains(key.Hash()) || !scope.Filter.MatchesFields(key, f.fields[key])
	})
	expected := scoreParts(f.text.GetKind(), request.Query, parts)
	for i, hit := range expected {
		expected[i].Score *= scope.Boosts.ComputeFactor(hit.Key, &record.Record{Fields: f.fields[hit.Key]})
	}
	slices.SortFunc(expected, textcomponent.CompareHits)
	requireAnswers(f.t, f.text, request, expected)
}

func TestBoostedReadsAreExactAfterPriceEdits(t *testing.T) {
	f := newFixture(t)
	f.putRecords(0, 3000, 0, true)
	for round := range 200 {
		first := f.random.IntN(2900)
		f.putRecords(first, first+20, 1000*round, round%4 == 0)
		scope := newScope(record.FullRange.Divide(1 + round%2)[0], []int64{10, 60, 1 << 30}[round%3])
		scope.Boosts = append(generateBoosts(f.random, 1000*round), priceBoosts[:round%2]...)
		request := textcomponent.SearchRequest{Scope: scope, Query: generateQuery(f.random), Limit: 2}
		if round%3 == 2 && round > 100 {
			request.Query = frequentTermQuery
		}
		f.requireBoostedAnswers(request)
	}
}

func TestBoostBoundsDoNotOutliveADroppedColumn(t *testing.T) {
	f := newFixture(t)
	f.putRecords(0, 3000, 0, true)
	scope := rowtable.Scope{Ranges: []record.Range{record.FullRange}, Boosts: boost.List{
		{Kind: boost.Decay, Field: priceField, Origin: 3000, Scale: 30, Weight: 100},
	}}
	request := textcomponent.SearchRequest{Scope: scope, Query: frequentTermQuery, Limit: 2}
	for range 20 {
		f.requireBoostedAnswers(request)
	}
	require.NoError(t, f.index.SetFields(nil))
	f.putRecords(0, 20, 2990, false)
	f.putRecords(2800, 3000, -2000, false)
	require.NoError(t, f.index.SetFields(f.config.Schema.ListIndexedFields()))
	var records []index.Change
	for key, fields := range f.fields {
		records = append(records, index.Change{Key: key, Fields: fields})
	}
	require.NoError(t, f.index.FillRows(records))
	f.requireBoostedAnswers(request)
}

func TestOnlyASelectiveFilterLeads(t *testing.T) {
	f := newFixture(t)
	f.putRecords(0, 5000, 0, true)
	for priceLimit, expected := range map[int64]bool{30: true, 4000: false} {
		isLedByFilter, err := f.text.IsLedByFilter(t.Context(),
			textcomponent.SearchRequest{Scope: newScope(record.FullRange, priceLimit), Query: frequentTermQuery, Limit: 20})
		require.NoError(t, err)
		assert.Equal(t, expected, isLedByFilter, "priceLimit=%d", priceLimit)
	}
}

func TestInvalidAndCanceledReadsFail(t *testing.T) {
	f := newFixture(t)
	request := textcomponent.SearchRequest{Scope: newScope(record.FullRange, 10), Query: frequentTermQuery}
	_, err := f.text.Search(t.Context(), request)
	assert.ErrorContains(t, err, "limit")
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	request.Limit = 1
	_, err = f.text.Search(canceled, request)
	assert.ErrorIs(t, err, context.Canceled)
	request.Restrictions = []rowtable.Restriction{f.text.NewFilter(textquery.Query{Clauses: []textquery.Clause{{}}})}
	_, err = f.index.Count(t.Context(), request.Scope)
	assert.ErrorContains(t, err, "no alternative")
}

func TestSearchTakesATextFilterAndGroups(t *testing.T) {
	f := newFixture(t)
	for first := 0; first < 2000; first += 40 {
		f.putRecords(first, first+40, -first, true)
	}
	for range 20 {
		filter, grouping := generateQuery(f.random), record.Grouping{Field: priceField, Limit: 2}
		request := textcomponent.SearchRequest{Scope: newScope(record.FullRange, 35), Query: generateQuery(f.random), Limit: 30}
		request.Restrictions = []rowtable.Restriction{f.text.NewFilter(filter)}
		parts := map[record.Key][]byte{}
		for _, hit := range scoreParts(f.text.GetKind(), filter, f.parts) {
			if request.Filter.MatchesFields(hit.Key, f.fields[hit.Key]) {
				parts[hit.Key] = f.parts[hit.Key]
			}
		}
		matches := scoreParts(f.text.GetKind(), request.Query, parts)
		requireAnswers(t, f.text, request, matches)

		var expected []textcomponent.Hit
		groupCounts := map[record.Group]int{}
		for _, hit := range matches {
			hit.Group = grouping.FindGroup(f.fields[hit.Key])
			if groupCounts[hit.Group]++; groupCounts[hit.Group] <= grouping.Limit && len(expected) < request.Limit {
				expected = append(expected, hit)
			}
		}
		request.Grouping = &rowtable.Grouping{Grouping: grouping, MaxCandidateCount: 1000}
		hits, err := f.text.Search(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, expected, hits)
	}
}
