package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	readsTagsField, readsSizesField = sellerField + 1, sellerField + 2
	// Each value of these fields is equally frequent, except for the sellers.
	readsCategoryCount, readsPriceCount, readsTagCount, readsSizeCount = 100, 100_000, 4000, 20
)

// newFieldReadsIndex has rows with 4 tags and 2 sizes each. Their expiry follows their order.
func newFieldReadsIndex(b *testing.B, rowCount int) *Index {
	random := rand.New(rand.NewPCG(1, 2))
	sellers := rand.NewZipf(random, 1.0001, 100, uint64(rowCount/20))
	config := newConfig(b, 4, int64(400*rowCount+64<<20))
	config.ScanBudget = memory.NewBudget("scan memory", 1<<30)
	require.NoError(b, config.Schema.AddField("tags", "keyword_list"))
	require.NoError(b, config.Schema.AddField("sizes", "keyword_list"))
	x := newIndex(b, config)
	for first := 0; first < rowCount; first += 4000 {
		changes := make([]Change, 4000)
		for i := range changes {
			fields := record.Fields{}.Append(categoryField, record.NewKeyword(fmt.Sprint(random.IntN(readsCategoryCount)))).
				Append(expiresField, record.NewInt64(int64(first+i))).
				Append(priceField, record.NewInt64(random.Int64N(readsPriceCount))).
				Append(sellerField, record.NewKeyword(fmt.Sprint(sellers.Uint64()))).
				Append(readsTagsField, record.NewKeywordList(drawNumbers(random, 4, readsTagCount)...)).
				Append(readsSizesField, record.NewKeywordList(drawNumbers(random, 2, readsSizeCount)...))
			changes[i] = Change{Key: getKey(first + i), Fields: fields}
		}
		require.NoError(b, x.Apply(changes))
	}
	return x
}

func drawNumbers(random *rand.Rand, count, limit int) (numbers []string) {
	for _, number := range random.Perm(min(limit, 20*count))[:count] {
		stride := max(1, limit/(20*count))
		numbers = append(numbers, fmt.Sprint(number*stride+random.IntN(stride)))
	}
	return numbers
}

// BenchmarkFieldReads times sorted queries, their later pages, counts and exact facets, each with changing filters.
func BenchmarkFieldReads(b *testing.B) {
	x, random := newFieldReadsIndex(b, *workloadRowCount), rand.New(rand.NewPCG(3, 4))
	drawIn := func(field record.FieldID, count, limit int) record.Condition {
		return newInCondition(field, drawNumbers(random, count, limit)...)
	}
	drawCategories := func(count int) record.Condition { return drawIn(categoryField, count, readsCategoryCount) }
	drawPrices := func(percentage int64) record.Condition {
		width := percentage * readsPriceCount / 100
		low := random.Int64N(readsPriceCount - width)
		return newRangeCondition(priceField, low, low+width)
	}
	for _, class := range []struct {
		name string
		draw func() Scope
	}{
		{"all", func() Scope { return fullScope }},
		{"category 1%", func() Scope { return newScope(drawCategories(1)) }},
		{"category 1% in half the shards", func() Scope {
			return Scope{Ranges: record.FullRange.Divide(2)[:1], Filter: record.Filter{drawCategories(1)}}
		}},
		{"categories 10% in half the shards", func() Scope {
			return Scope{Ranges: record.FullRange.Divide(2)[:1], Filter: record.Filter{drawCategories(10)}}
		}},
		{"category 1% and price 1%", func() Scope { return newScope(drawCategories(1), drawPrices(1)) }},
		{"categories 10% and price 10%", func() Scope { return newScope(drawCategories(10), drawPrices(10)) }},
		{"category 1% and size 10%", func() Scope {
			return newScope(drawCategories(1), drawIn(readsSizesField, 1, readsSizeCount))
		}},
		{"3 sizes 28%", func() Scope { return newScope(drawIn(readsSizesField, 3, readsSizeCount)) }},
		{"tag 0.1%", func() Scope { return newScope(drawIn(readsTagsField, 1, readsTagCount)) }},
		{"100 tags 10%", func() Scope { return newScope(drawIn(readsTagsField, 100, readsTagCount)) }},
	} {
		scopes := make([]Scope, 64)
		for i := range scopes {
			scopes[i] = class.draw()
		}
		measureFieldReads(b, x, class.name, scopes)
	}
}

func measureFieldReads(b *testing.B, x *Index, name string, scopes []Scope) {
	newest := record.Order{HasField: true, Field: expiresField, Descending: true}
	middle := &record.Position{Value: record.NewInt64(int64(*workloadRowCount / 2))}
	facets := []Facet{
		{Field: sellerField, Limit: 72}, {Field: readsSizesField, Limit: 72},
		{Field: priceField, Boundaries: []int64{1000, 2500, 5000, 10_000, 50_000}},
	}
	measure := func(kind string, read func(Scope) (any, error)) {
		b.Run(kind+"/"+name, func(b *testing.B) {
			start := process.GetCPUTime()
			for i := 0; b.Loop(); i++ {
				_, err := read(scopes[i%len(scopes)])
				require.NoError(b, err)
			}
			b.ReportMetric((process.GetCPUTime()-start).Seconds()*1000/float64(b.N), "cpu-ms")
		})
	}
	measure("query", func(scope Scope) (any, error) {
		return x.Query(b.Context(), QueryRequest{Scope: scope, Order: newest, Limit: 20})
	})
	measure("later page", func(scope Scope) (any, error) {
		return x.Query(b.Context(), QueryRequest{Scope: scope, Order: newest, Limit: 20, After: middle})
	})
	measure("count", func(scope Scope) (any, error) { return x.Count(b.Context(), scope) })
	measure("facets", func(scope Scope) (any, error) { return x.CountFacets(b.Context(), scope, facets) })
}
