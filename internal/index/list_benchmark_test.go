package index

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const sizeCount, tagCount = 40, 10_000

// addLists gives each listing 1 to 6 adjacent sizes, and as tags its category and up to 8 that follow Zipf's law.
func (f *workloadFixture) addLists(b *testing.B) {
	require.NoError(b, f.index.SetFields(newListConfig(b, 1, 1).Schema.Fields))
	random, usedBytes, seconds := rand.New(rand.NewPCG(1, 4)), f.index.config.Budget.Used(), 0.0
	var changes []Change
	for number := range *workloadRowCount {
		sizes, tags := make([]string, 1+random.IntN(6)), make([]string, random.IntN(9))
		for i, first := 0, random.IntN(sizeCount-len(sizes)+1); i < len(sizes); i++ {
			sizes[i] = strconv.Itoa(first + i)
		}
		for i := range tags {
			tags[i] = fmt.Sprint(workload.ComputeZipfRank(random.Float64(), tagCount))
		}
		change := f.buildChange(getListing(*workloadTurnovers<<32|number), false)
		change.Fields = change.Fields.Append(sizesField, record.NewKeywordList(sizes...)).
			Append(tagsField, record.NewKeywordList(append(tags, string(change.Fields.Get(categoryField).Keyword))...))
		changes = append(changes, change)
		if len(changes) == 1000 || number == *workloadRowCount-1 {
			start := process.GetCPUTime()
			require.NoError(b, f.index.Apply(changes))
			changes, seconds = changes[:0], seconds+(process.GetCPUTime()-start).Seconds()
		}
	}
	b.Logf("lists: %.1f CPU microseconds and %d bytes per listing",
		seconds*1e6/float64(*workloadRowCount), (f.index.config.Budget.Used()-usedBytes)/int64(*workloadRowCount))
}

// filterClass draws a filter for the searches of base, which provides the embeddings and a plain filter.
type filterClass struct {
	name, base string
	drawFilter func(random *rand.Rand, plain record.Filter) record.Filter
}

func (f *workloadFixture) listFilterClasses() (classes []filterClass) {
	type filter = record.Filter
	drawSize := func(random *rand.Rand) record.Condition {
		return newInCondition(sizesField, strconv.Itoa(5+random.IntN(sizeCount-10)))
	}
	drawTag := func(firstRank int) func(*rand.Rand, filter) filter {
		return func(random *rand.Rand, _ filter) filter {
			return filter{newInCondition(tagsField, strconv.Itoa(firstRank+random.IntN(1+firstRank/2)))}
		}
	}
	replaceCategoryByTag := func(_ *rand.Rand, plain filter) filter {
		plain[0].Field = tagsField
		return plain
	}
	for _, base := range []string{
		"category 9%, same", "category 9%, other", "category 1%, same", "category 1%, other", "100 categories, 10%",
	} {
		classes = append(classes, filterClass{"as tags", base, replaceCategoryByTag})
	}
	return append(classes, []filterClass{
		{"not as tag", "category 9%, same", func(_ *rand.Rand, plain filter) filter {
			return filter{{Field: tagsField, NotIn: plain[0].In}}
		}},
		{"not as tag", "category 1%, same", func(_ *rand.Rand, plain filter) filter {
			return filter{{Field: tagsField, NotIn: plain[0].In}}
		}},
		{"not", "category 9%, same", func(_ *rand.Rand, plain filter) filter {
			return filter{{Field: categoryField, NotIn: plain[0].In}}
		}},
		{"size instead", "price 10%", func(random *rand.Rand, _ filter) filter { return filter{drawSize(random)} }},
		{"tag instead", "price 10%", drawTag(3)},
		{"tag instead", "price 1%", drawTag(34)},
		{"tag instead", "price 0.1%", drawTag(340)},
		{"all of 2 sizes instead", "price 1%", func(random *rand.Rand, _ filter) filter {
			first := 5 + random.IntN(sizeCount-14)
			return filter{{Field: sizesField, All: newKeywords(strconv.Itoa(first), strconv.Itoa(first+4))}}
		}},
		{"size instead of price", "other 9% and price 10%", func(random *rand.Rand, plain filter) filter {
			return filter{plain[0], drawSize(random)}
		}},
		{"price 3% instead", "other 9% and price 10%", func(_ *rand.Rand, plain filter) filter {
			low, end := plain[1].Lower.Value.Int64, plain[1].Upper.Value.Int64
			return filter{plain[0], newRangeCondition(priceField, low, low+(end-low)/4)}
		}},
		{"2 sizes and 2 tags instead of price", "other 9% and price 10%", func(random *rand.Rand, plain filter) filter {
			size := 10 + random.IntN(sizeCount-15)
			sizes := newInCondition(sizesField, strconv.Itoa(size), strconv.Itoa(size+1))
			return filter{plain[0], sizes, newInCondition(tagsField, "2", "3")}
		}},
		{"or tag 1%", "category 1%, other", func(random *rand.Rand, plain filter) filter {
			return filter{newDisjunction(plain, drawTag(34)(random, nil))}
		}},
		{"or tag 0.1%", "price 0.1%", func(random *rand.Rand, plain filter) filter {
			return filter{newDisjunction(plain, drawTag(340)(random, nil))}
		}},
		{"or size", "category 9%, same", func(random *rand.Rand, plain filter) filter {
			return filter{newDisjunction(plain, filter{drawSize(random)})}
		}},
		{"16 categories with sizes instead", "price 1%", func(random *rand.Rand, _ filter) filter {
			alternatives := make([]filter, record.MaxAlternatives)
			for i := range alternatives {
				alternatives[i] = filter{newInCondition(categoryField, f.drawFields(random).Category), drawSize(random)}
			}
			return filter{newDisjunction(alternatives...)}
		}},
		{"100 ids instead", "price 0.1%", func(random *rand.Rand, _ filter) filter {
			return filter{{Field: record.KeyField, HasIn: true, In: drawKeyValues(random)}}
		}},
		{"or 100 ids", "category 1%, other", func(random *rand.Rand, plain filter) filter {
			return filter{newDisjunction(plain, filter{{Field: record.KeyField, HasIn: true, In: drawKeyValues(random)}})}
		}},
		{"without 100 ids", "category 9%, other", func(random *rand.Rand, plain filter) filter {
			return append(plain, record.Condition{Field: record.KeyField, NotIn: drawKeyValues(random)})
		}},
	}...)
}

func drawKeyValues(random *rand.Rand) []record.Value {
	keys := make([]string, 100)
	for i := range keys {
		key := getListingKey(getListing(*workloadTurnovers<<32 | (random.IntN(*workloadRowCount/len(keys))*len(keys) + i)))
		keys[i] = string(key[:])
	}
	return newKeywords(keys...)
}

// BenchmarkListFilters compares lists, $or and $id with plain filters of about the same selectivity.
func BenchmarkListFilters(b *testing.B) {
	f := newWorkloadFixture(b)
	f.addLists(b)
	for _, base := range f.generator.ListSearchClasses() {
		classes := []filterClass{{"plain", base.Name, func(_ *rand.Rand, plain record.Filter) record.Filter { return plain }}}
		for _, class := range f.listFilterClasses() {
			if class.base == base.Name {
				classes = append(classes, class)
			}
		}
		for i := 0; len(classes) > 1 && i < len(classes); i++ {
			b.Run(base.Name+": "+classes[i].name, func(b *testing.B) { f.measureFilterClass(b, base, classes[i]) })
		}
	}
}

func (f *workloadFixture) measureFilterClass(b *testing.B, base workload.SearchClass, class filterClass) {
	searches, random := f.drawSearches(base, false), rand.New(rand.NewPCG(*classSeed, 5))
	for i := range searches {
		searches[i].Filter = class.drawFilter(random, searches[i].Filter)
	}
	f.computeExpectedDistances(b, searches)
	b.Run("search", func(b *testing.B) { f.measureClass(b, searches, searchShapes[0]) })
	b.Run("query", func(b *testing.B) {
		order := record.Order{HasField: true, Field: expiresField}
		for i := 0; b.Loop(); i++ {
			_, err := f.index.Query(b.Context(), QueryRequest{Scope: searches[i%len(searches)].Scope, Order: order, Limit: 20})
			require.NoError(b, err)
		}
	})
	b.Run("count", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			_, err := f.index.Count(b.Context(), searches[i%len(searches)].Scope)
			require.NoError(b, err)
		}
	})
}
