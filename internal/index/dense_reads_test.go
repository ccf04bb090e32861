package index

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// The table has several whole batches with deleted rows, so that the reads count selections, ranks and repeating walks.
func TestCountsAndFacetsOfManyRowsAgreeWithTheFilter(t *testing.T) {
	const rowCount, tagsField, sizesField = 9000, readsTagsField, readsSizesField
	random, config := rand.New(rand.NewPCG(1, 2)), newConfig(t, 4, 64<<20)
	require.NoError(t, config.Schema.AddField("tags", "keyword_list"))
	require.NoError(t, config.Schema.AddField("sizes", "keyword_list"))
	x := newIndex(t, config)
	type row struct {
		Change
		price       *int64
		category    string
		tags, sizes []string
	}
	var rows []row
	var puts, deletes []Change
	for i := range rowCount {
		r := row{category: fmt.Sprint(random.IntN(4)), tags: drawNumbers(random, 5, 400), sizes: drawNumbers(random, 2, 6)}
		r.Key, r.Fields = getKey(i), record.Fields{}.Append(categoryField, record.NewKeyword(r.category))
		if i%9 > 0 {
			r.price = &[]int64{math.MinInt64, -5, 0, 7, 100, math.MaxInt64}[random.IntN(6)]
			r.Fields = r.Fields.Append(priceField, record.NewInt64(*r.price))
		}
		r.Fields = r.Fields.Append(tagsField, record.NewKeywordList(r.tags...)).Append(sizesField,
			record.NewKeywordList(r.sizes...))
		if puts = append(puts, r.Change); i%7 == 0 {
			deletes = append(deletes, Change{Key: r.Key, Deleted: true})
		} else {
			rows = append(rows, r)
		}
	}
	require.NoError(t, x.Apply(puts))
	require.NoError(t, x.Apply(deletes))
	keywords, boundaries := []string{"0", "1", "2", "3"}, []int64{-5, 7}
	facets := []Facet{
		{Field: categoryField, Values: keywords}, {Field: tagsField, Values: keywords}, {Field: sizesField, Values: keywords},
		{Field: priceField, Boundaries: boundaries},
	}
	fifths := record.FullRange.Divide(5)
	for _, filter := range []record.Filter{
		nil,
		{newInCondition(categoryField, "1", "3")},
		{newInCondition(sizesField, "2")},
		{newInCondition(sizesField, "1", "4")},
		{newInCondition(tagsField, drawNumbers(random, 10, 400)...)},
		{newInCondition(categoryField, "0", "1", "2"), newRangeCondition(priceField, -5, 101)},
		{newDisjunction(record.Filter{newInCondition(categoryField, "0")}, record.Filter{newInCondition(sizesField, "3")})},
	} {
		for _, ranges := range [][]record.Range{{record.FullRange}, {fifths[0], fifths[2], fifths[3]}} {
			expectedCount, expected := 0, [][]uint32{make([]uint32, 4), make([]uint32, 4), make([]uint32, 4), make([]uint32, 3)}
			for _, r := range rows {
				containsRow := func(keyRange record.Range) bool { return keyRange.Contains(r.Key.Hash()) }
				if !slices.ContainsFunc(ranges, containsRow) || !filter.MatchesFields(r.Key, r.Fields) {
					continue
				}
				expectedCount++
				for i, values := range [][]string{{r.category}, r.tags, r.sizes} {
					for _, value := range values {
						if j := slices.Index(keywords, value); j >= 0 {
							expected[i][j]++
						}
					}
				}
				if r.price != nil {
					j, isBoundary := slices.BinarySearch(boundaries, *r.price)
					if isBoundary {
						j++
					}
					expected[3][j]++
				}
			}
			scope := Scope{Ranges: ranges, Filter: filter}
			count, err := x.Count(t.Context(), scope)
			require.NoError(t, err)
			require.Equal(t, expectedCount, count, scope)
			result, err := x.CountFacets(t.Context(), scope, facets)
			require.NoError(t, err)
			require.Equal(t, expectedCount, result.Count, scope)
			for i := range facets {
				require.Equal(t, expected[i], result.Facets[i].Counts, "facet %d of %v", i, scope)
			}
		}
	}
}
