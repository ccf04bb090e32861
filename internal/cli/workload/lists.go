package workload

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// Indexes of ListFields.
const (
	sizesList = iota
	colorsList
	shipsToList
)

// ListFields are the keyword_list fields of listings with Config.HasLists.
var ListFields = [...]string{sizesList: "sizes", colorsList: "colors", shipsToList: "ships_to"}

const sizeCount, colorCount, countryCount = 40, 16, 60

// KeywordSet has a bit for each of listKeywords.
type KeywordSet uint64

// foreignKeyword stands for every keyword that is not generated.
const foreignKeyword KeywordSet = 1 << countryCount

var listKeywords = slices.Sorted(slices.Values(formatNames("k", countryCount)))

// Lists holds the value of each of ListFields.
type Lists [len(ListFields)]KeywordSet

// ListKeywords returns the elements of s.
func (s KeywordSet) ListKeywords() []string {
	keywords := make([]string, 0, bits.OnesCount64(uint64(s)))
	for ; s != 0; s &= s - 1 {
		keywords = append(keywords, listKeywords[bits.TrailingZeros64(uint64(s))])
	}
	return keywords
}

// DeclaresLists reports whether a schema's fieldTypes include ListFields.
func DeclaresLists(fieldTypes map[string]string) bool {
	return !slices.ContainsFunc(ListFields[:], func(name string) bool { return fieldTypes[name] != "keyword_list" })
}

// computeLists draws 1 to 6 adjacent sizes, 0 to 3 colors and 1 to 16 countries. The last two follow Zipf's law.
// Each of the first categories has a further size of its own, which therefore correlates with the embeddings.
func computeLists(source stream, category int) (lists Lists) {
	drawBelow := func(limit int) int { return int(source.nextUniform() * float64(limit)) }
	length := 1 + drawBelow(6)
	lists[sizesList] = (1<<length - 1) << drawBelow(sizeCount-length+1)
	lists[sizesList] |= getCategorySize(category)
	for range drawBelow(4) {
		lists[colorsList] |= 1 << ComputeZipfRank(source.nextUniform(), colorCount)
	}
	for range 1 + drawBelow(16) {
		lists[shipsToList] |= 1 << ComputeZipfRank(source.nextUniform(), countryCount)
	}
	return lists
}

func getCategorySize(category int) KeywordSet {
	return 1 << (sizeCount + category) & (foreignKeyword - 1)
}

func decodeLists(values map[string]*lagboundv1.Value) (lists Lists) {
	for i, name := range ListFields {
		for _, keyword := range values[name].GetKeywordList().GetKeywords() {
			if index, found := slices.BinarySearch(listKeywords, keyword); found {
				lists[i] |= 1 << index
			} else {
				lists[i] |= foreignKeyword
			}
		}
	}
	return lists
}

func (l Lists) addValues(values map[string]*lagboundv1.Value) map[string]*lagboundv1.Value {
	for i, set := range l {
		if set != 0 {
			values[ListFields[i]] = client.KeywordList(set.ListKeywords()...)
		}
	}
	return values
}

// ListCondition restricts ListFields[Index]. An empty set does not restrict.
type ListCondition struct {
	Index          int
	Any, All, None KeywordSet
	IsAbsent       bool
}

func (c ListCondition) matches(lists Lists) bool {
	set := lists[c.Index]
	return (c.Any == 0 || set&c.Any != 0) && set&c.All == c.All && set&c.None == 0 && (!c.IsAbsent || set == 0)
}

func (c ListCondition) toProto() *lagboundv1.Condition {
	newValues := func(set KeywordSet) *lagboundv1.ValueList {
		if set == 0 {
			return nil
		}
		return client.In(set.ListKeywords()...).In
	}
	condition := &lagboundv1.Condition{In: newValues(c.Any), All: newValues(c.All), NotIn: newValues(c.None)}
	if c.IsAbsent {
		condition.Exists = new(false)
	}
	return condition
}

// listBrowseClasses returns the classes with a list or $or. The shares in their names are means.
func (g *Generator) listBrowseClasses() []SearchClass {
	large, small := g.findCategoryFilter(0.09), g.findCategoryFilter(0.01)
	newClass := func(name string, required relation, drawFilter func(*rand.Rand) Filter) SearchClass {
		return SearchClass{name, func(random *rand.Rand) Search {
			filter := drawFilter(random)
			related := filter
			if filter.Alternatives != nil {
				related = filter.Alternatives[0]
			}
			return Search{Embedding: g.drawSearch(random, related, required, 1).Embedding, Filter: filter}
		}}
	}
	drawSize := func(random *rand.Rand) KeywordSet { return 1 << (5 + random.IntN(sizeCount-10)) }
	drawSizeFilter := func(random *rand.Rand) Filter {
		return Filter{Lists: []ListCondition{{Index: sizesList, Any: drawSize(random)}}}
	}
	drawPageFilter := func(random *rand.Rand) Filter {
		return Filter{Categories: large.Categories, Lists: []ListCondition{
			{Index: sizesList, Any: 0b11 * drawSize(random)}, {Index: colorsList, Any: 0b101}, {Index: shipsToList, Any: 1},
		}}
	}
	newCategorySizeClass := func(name string, category Filter, required relation) SearchClass {
		condition := ListCondition{Index: sizesList, Any: getCategorySize(slices.Index(g.categories, category.Categories[0]))}
		return SearchClass{name, func(random *rand.Rand) Search {
			return Search{g.drawSearch(random, category, required, 1).Embedding, Filter{Lists: []ListCondition{condition}}}
		}}
	}
	return []SearchClass{
		newCategorySizeClass("size of same category 9%", large, sameCategory),
		newCategorySizeClass("size of other category 9%", large, otherCategory),
		newCategorySizeClass("size of other category 1%", small, otherCategory),
		newClass("size 10%", anyCategory, drawSizeFilter),
		newClass("all of 2 sizes 1.4%", anyCategory, func(random *rand.Rand) Filter {
			return Filter{Lists: []ListCondition{{Index: sizesList, All: 0b10001 * drawSize(random)}}}
		}),
		newClass("none of 2 colors 60%", anyCategory, func(*rand.Rand) Filter {
			return Filter{Lists: []ListCondition{{Index: colorsList, None: 0b101}}}
		}),
		newClass("no color 25%", anyCategory, func(*rand.Rand) Filter {
			return Filter{Lists: []ListCondition{{Index: colorsList, IsAbsent: true}}}
		}),
		newClass("same category and 3 lists 0.3%", sameCategory, drawPageFilter),
		newClass("other category and 3 lists 0.3%", otherCategory, drawPageFilter),
		newClass("same category or size 18%", sameCategory, func(random *rand.Rand) Filter {
			return Filter{Alternatives: []Filter{large, drawSizeFilter(random)}}
		}),
		newClass("other category or price 2%", otherCategory, func(random *rand.Rand) Filter {
			return Filter{Alternatives: []Filter{small, {Price: drawPriceRange(random, 0.01)}}}
		}),
		newClass("any of 8 sizes with prices 8%", anyCategory, func(random *rand.Rand) (filter Filter) {
			for range 8 {
				alternative := drawSizeFilter(random)
				alternative.Price = drawPriceRange(random, 0.1)
				filter.Alternatives = append(filter.Alternatives, alternative)
			}
			return filter
		}),
	}
}
