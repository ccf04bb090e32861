package index

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/test/testtier"
)

// computeFacetCounts is the reference implementation of a facet.
func computeFacetCounts(facet Facet, matches []Change) (expected fieldindex.FacetCounts) {
	rangeCounts, counts := make([]uint32, len(facet.Boundaries)+1), map[string]uint32{}
	for _, row := range matches {
		value := row.Fields.Get(facet.Field)
		if value.Type == record.Int64 {
			index := slices.IndexFunc(facet.Boundaries, func(boundary int64) bool { return value.Int64 < boundary })
			rangeCounts[(index+len(rangeCounts))%len(rangeCounts)]++
		}
		keywords := map[string]bool{}
		for keyword := range value.Keywords() {
			keywords[string(keyword)] = true
		}
		for keyword := range keywords {
			counts[keyword]++
		}
	}
	if len(facet.Boundaries) > 0 {
		return fieldindex.FacetCounts{Counts: rangeCounts}
	}
	sorted := slices.SortedFunc(maps.Keys(counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(counts[b], counts[a]), strings.Compare(a, b))
	})
	expected.Values = append(expected.Values, sorted[:min(len(sorted), facet.Limit)]...)
	for _, value := range slices.Concat(expected.Values, facet.Values) {
		expected.Counts = append(expected.Counts, counts[value])
	}
	return expected
}

func (m *model) generateFacet(field record.Field) Facet {
	facet := Facet{Field: field.ID}
	for range 1 + m.IntN(6) {
		value := m.generateValue(field.ID)
		if field.Type == record.Int64 {
			facet.Boundaries = append(facet.Boundaries, value.Int64)
		}
		for keyword := range value.Keywords() {
			facet.Values = append(facet.Values, string(keyword))
		}
	}
	slices.Sort(facet.Boundaries)
	slices.Sort(facet.Values)
	facet.Boundaries, facet.Values = slices.Compact(facet.Boundaries), slices.Compact(facet.Values)
	if field.Type != record.Int64 && m.IntN(4) > 0 {
		facet.Limit, facet.Values = []int{1, 10, 5000}[m.IntN(3)], nil
	}
	return facet
}

func (m *model) requireSameFacets(t *testing.T, x *Index, scope Scope, matches []Change) {
	var facets []Facet
	for _, field := range m.schema.Fields {
		facets = append(facets, m.generateFacet(field))
	}
	result, err := x.CountFacets(m.getReadContext(t), scope, facets)
	require.NoError(t, err)
	require.Equal(t, len(matches), result.Count)
	for i, facet := range facets {
		require.Equal(t, computeFacetCounts(facet, matches), result.Facets[i], "facet %+v", facet)
	}
}

func newSellerRow(number int, category, seller string) Change {
	fields := record.Fields{}.Append(categoryField, record.NewKeyword(category)).
		Append(priceField, record.NewInt64(int64(number))).Append(sellerField, record.NewKeyword(seller))
	return Change{Key: getKey(number), Version: 1, Fields: fields}
}

// Between the slices of a count, sellers lose their only row, new ones take their IDs, and compactions renumber the rest.
func TestFacetsStayExactWhileKeywordIDsChange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const transientCount, stableCount = 70000, 15000
	for name, scope := range map[string]Scope{
		"scan": fullScope, "walk": newScope(newRangeCondition(priceField, transientCount-200, transientCount+200)),
	} {
		config := newConfig(t, 4, 64<<20)
		config.ScanBudget = memory.NewBudget("scan memory", 1<<30)
		x := newIndex(t, config)
		var rows []Change
		for i := range transientCount {
			rows = append(rows, newSellerRow(i, "c", fmt.Sprint("transient", i)))
		}
		for i := range stableCount {
			rows = append(rows, newSellerRow(transientCount+i, "c", fmt.Sprint("stable", i%(1+5000*(i%3)))))
		}
		require.NoError(t, x.Apply(rows))
		facet, next := Facet{Field: sellerField, Limit: len(rows)}, transientCount
		ctx := editingContext{t.Context(), func() {
			var changes []Change
			for ; len(changes) < 1500 && next > 0; next-- {
				change := newSellerRow(next-1, "c", fmt.Sprint("new", next))
				change.Deleted = next%4 > 0
				changes = append(changes, change, newSellerRow(next%3000, "c", fmt.Sprint("renamed", next)))
			}
			require.NoError(t, x.Apply(changes))
			require.NoError(t, x.rows.RunExclusive(func() error {
				for range 500 {
					x.table.CompactKeywords(1, 0)
				}
				return nil
			}))
		}}
		result, err := x.CountFacets(ctx, scope, []Facet{facet})
		require.NoError(t, err)
		var stable fieldindex.FacetCounts
		for i, value := range result.Facets[0].Values {
			if count := result.Facets[0].Counts[i]; strings.HasPrefix(value, "stable") {
				stable.Values, stable.Counts = append(stable.Values, value), append(stable.Counts, count)
			} else {
				require.EqualValues(t, 1, count, "%s: %s", name, value)
			}
		}
		matches := slices.DeleteFunc(rows[transientCount:], func(row Change) bool {
			return !scope.Filter.MatchesFields(row.Key, row.Fields)
		})
		require.Equal(t, computeFacetCounts(facet, matches), stable, name)
	}
}

func TestListFacetsAreEqualWithAndWithoutBitmaps(t *testing.T) {
	t.Parallel()
	const listField = sellerField + 1
	config, random := newConfig(t, 4, 64<<20), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, config.Schema.AddField("sizes", "keyword_list"))
	x, facet := newIndex(t, config), Facet{Field: listField, Limit: 100}
	var rows []Change
	for _, keywordCount := range []int{20, 60} {
		for range 5000 {
			list := record.NewKeywordList(fmt.Sprint(random.IntN(3)), fmt.Sprint(random.IntN(keywordCount)))
			fields := record.Fields{}.Append(priceField, record.NewInt64(random.Int64N(1000))).Append(listField, list)
			rows = append(rows, Change{Key: getKey(len(rows)), Fields: fields})
		}
		require.NoError(t, x.Apply(rows))
		for _, priceEnd := range []int64{3, 100, 1000} {
			scope := newScope(newRangeCondition(priceField, 0, priceEnd))
			result, err := x.CountFacets(t.Context(), scope, []Facet{facet})
			require.NoError(t, err)
			matches := slices.DeleteFunc(slices.Clone(rows), func(row Change) bool {
				return !scope.Filter.MatchesFields(row.Key, row.Fields)
			})
			require.Equal(t, computeFacetCounts(facet, matches), result.Facets[0])
		}
	}
}

func TestFacetsRespectTheScanBudgetAndTheLongQueue(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newConfig(t, 4, 64<<20)
	config.ScanBudget = memory.NewBudget("scan memory", 1<<20)
	x := newIndex(t, config)
	var rows []Change
	for i := range 70000 {
		rows = append(rows, newSellerRow(i, fmt.Sprint(i*i%100003), fmt.Sprint(i*i%90001)))
	}
	require.NoError(t, x.Apply(rows))
	facets := []Facet{{Field: categoryField, Limit: 600}, {Field: sellerField, Limit: 600}}
	require.Greater(t, 2*x.table.EstimateFacetBytes(&facets[0]), 1<<20)
	result, err := x.CountFacets(t.Context(), fullScope, facets)
	require.NoError(t, err)
	require.Equal(t, []fieldindex.FacetCounts{computeFacetCounts(facets[0], rows), computeFacetCounts(facets[1], rows)},
		result.Facets)

	_, err = x.CountFacets(t.Context(), fullScope, []Facet{{Field: sellerField, Limit: 5000}})
	require.ErrorIs(t, err, ErrFacetTooLarge)

	errLong := errors.New("no slot is free")
	facets = []Facet{{Field: expiresField, Boundaries: []int64{5}}, {Field: priceField, Boundaries: []int64{5}}}
	for rowCount, expected := range map[int64]error{100: nil, 70000: errLong} {
		scope := newScope(newRangeCondition(priceField, 0, rowCount))
		scope.OnLongRead = func() error { return errLong }
		_, err = x.CountFacets(t.Context(), scope, facets)
		require.Equal(t, expected, err)
	}
	require.Zero(t, config.ScanBudget.Used())
}

// BenchmarkFacets counts the sellers, brands and prices of categories of several sizes.
// docs/reference/performance.md has a command.
func BenchmarkFacets(b *testing.B) {
	const brandField, listField = expiresField, sellerField + 1
	rowCount, random := *workloadRowCount, rand.New(rand.NewPCG(1, 2))
	zipfSellers, brands := rand.NewZipf(random, 1.0001, 100, uint64(rowCount)), rand.NewZipf(random, 1.1, 2, 2000)
	for _, sellers := range []struct {
		name string
		draw func() uint64
	}{{"zipf", zipfSellers.Uint64}, {"uniform", func() uint64 { return random.Uint64N(uint64(rowCount)) }}} {
		b.Run(sellers.name, func(b *testing.B) {
			config := newConfig(b, 4, int64(400*rowCount+64<<20))
			config.Schema.Fields[brandField].Type, config.ScanBudget = record.Keyword, memory.NewBudget("scan memory", 1<<30)
			require.NoError(b, config.Schema.AddField("sizes", "keyword_list"))
			x := newIndex(b, config)
			for first := 0; first < rowCount; first += 4000 {
				changes := make([]Change, 4000)
				for i := range changes {
					// Category n has 10^-n of the rows.
					category := 6 - len(fmt.Sprint(random.IntN(900_000)))
					fields := record.Fields{}.Append(categoryField, record.NewKeyword(fmt.Sprint(category))).
						Append(brandField, record.NewKeyword(fmt.Sprint("b", brands.Uint64()))).
						Append(priceField, record.NewInt64(random.Int64N(100_000))).
						Append(sellerField, record.NewKeyword(fmt.Sprint("s", sellers.draw())))
					sizes := make([]string, 1+random.IntN(5))
					for j := range sizes {
						sizes[j] = fmt.Sprint(30 + random.IntN(20))
					}
					changes[i] = Change{Key: getKey(first + i), Fields: fields.Append(listField, record.NewKeywordList(sizes...))}
				}
				require.NoError(b, x.Apply(changes))
			}
			facets := []Facet{
				{Field: sellerField, Limit: 72}, {Field: brandField, Limit: 72},
				{Field: priceField, Boundaries: []int64{1000, 2500, 5000, 10_000, 50_000}},
			}
			b.Run("100%", func(b *testing.B) { measureFacets(b, x, fullScope, facets, 0) })
			b.Run("100%, sampled", func(b *testing.B) { measureFacets(b, x, fullScope, facets, 10_000) })
			for i, share := range []string{"10%", "1%", "0.1%", "0.01%"} {
				scope := newScope(record.Condition{
					Field: categoryField, HasIn: true, In: []record.Value{record.NewKeyword(fmt.Sprint(i + 1))},
				})
				b.Run(share, func(b *testing.B) { measureFacets(b, x, scope, facets, 0) })
				b.Run(share+", sampled", func(b *testing.B) { measureFacets(b, x, scope, facets, 10_000) })
				b.Run(share+", one list", func(b *testing.B) {
					measureFacets(b, x, scope, []Facet{{Field: listField, Limit: 72}}, 0)
				})
				scope.Ranges = record.FullRange.Divide(2)[:1]
				b.Run(share+" of half the shards", func(b *testing.B) { measureFacets(b, x, scope, facets, 0) })
			}
		})
	}
}

func measureFacets(b *testing.B, x *Index, scope Scope, facets []Facet, sampleSize int) {
	start := process.GetCPUTime()
	for b.Loop() {
		result, err := x.EstimateFacets(b.Context(), scope, facets, sampleSize)
		require.NoError(b, err)
		b.ReportMetric(float64(result.Count), "matches")
	}
	b.ReportMetric((process.GetCPUTime()-start).Seconds()*1000/float64(b.N), "cpu-ms")
}
