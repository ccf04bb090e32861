package workload

import (
	"math"
	"math/rand/v2"
	"slices"
)

// shiftNoiseLength is the length of the noise that ShiftQuery adds beside its unit offset.
const shiftNoiseLength = 0.7

// Search is a search embedding with its filter.
type Search struct {
	Embedding []float32
	Filter    Filter
}

// SearchClass draws searches with one kind of filter, and one relation between the filter and the embedding.
type SearchClass struct {
	Name string
	Draw func(random *rand.Rand) Search
}

// relation says whether a query belongs to one of its filter's categories.
type relation uint8

const (
	anyCategory relation = iota
	sameCategory
	otherCategory
)

// ListSearchClasses returns 14 classes, and 9 more with lists.
// The shares in their names are those of the synthetic data sets.
func (g *Generator) ListSearchClasses() []SearchClass {
	categoryCount := len(g.config.Dataset.getCategoryShares())
	large, small := g.findCategoryFilter(0.09), g.findCategoryFilter(0.01)
	smallest := Filter{Categories: slices.Sorted(slices.Values(g.categories[categoryCount/2 : categoryCount]))}
	middle := Filter{Categories: slices.Sorted(slices.Values(g.categories[categoryCount/20 : categoryCount/2]))}
	newClass := func(name string, filter Filter, required relation, priceShare float64) SearchClass {
		return SearchClass{name, func(random *rand.Rand) Search { return g.drawSearch(random, filter, required, priceShare) }}
	}
	classes := []SearchClass{
		newClass("unfiltered", Filter{}, anyCategory, 1),
		newClass("category 9%, same", large, sameCategory, 1),
		newClass("category 9%, other", large, otherCategory, 1),
		newClass("category 1%, same", small, sameCategory, 1),
		newClass("category 1%, other", small, otherCategory, 1),
		newClass("100 categories, 10%", smallest, anyCategory, 1),
		newClass("90 other categories, 33%", middle, otherCategory, 1),
		newClass("price 10%", Filter{}, anyCategory, 0.1),
		newClass("price 1%", Filter{}, anyCategory, 0.01),
		newClass("price 0.1%", Filter{}, anyCategory, 0.001),
		newClass("same 9% and price 10%", large, sameCategory, 0.1),
		newClass("other 9% and price 10%", large, otherCategory, 0.1),
		newClass("other 1% and price 1%", small, otherCategory, 0.01),
		newClass("large seller", Filter{Seller: g.sellers[0]}, anyCategory, 1),
	}
	if g.config.HasLists {
		classes = append(classes, g.listBrowseClasses()...)
	}
	return classes
}

// findCategoryFilter matches the category whose share of the listings is nearest to share.
func (g *Generator) findCategoryFilter(share float64) Filter {
	differences := g.config.Dataset.getCategoryShares()
	for i := range differences {
		differences[i] = math.Abs(differences[i] - share)
	}
	return Filter{Categories: []string{g.categories[slices.Index(differences, slices.Min(differences))]}}
}

func (g *Generator) drawSearch(random *rand.Rand, filter Filter, required relation, priceShare float64) Search {
	filter.Price = drawPriceRange(random, priceShare)
	for {
		index := random.Uint64()
		isSame := slices.Contains(filter.Categories, g.computeQueryCategory(index))
		if required == anyCategory || isSame == (required == sameCategory) {
			return Search{Embedding: g.ComputeQuery(index), Filter: filter}
		}
	}
}

func (g *Generator) computeQueryCategory(index uint64) string {
	return g.categories[g.config.Dataset.computeQueryCategory(index, g.queryRoot.deriveStream(index))]
}

// drawPriceRange returns a range at a random position that holds about share of the prices.
func drawPriceRange(random *rand.Rand, share float64) Range {
	if share >= 1 {
		return Range{}
	}
	start := random.Float64() * (1 - share)
	low := computePriceQuantile(start)
	return Range{low, max(low+1, computePriceQuantile(start+share))}
}

// MixClass is one part of the buyers' search mix.
type MixClass struct {
	Name                string
	Share               float64
	category            relation
	hasPrice, hasSeller bool
}

// MixClasses is the buyers' search mix.
var MixClasses = []MixClass{
	{Name: "mix: unfiltered", Share: 0.2},
	{Name: "mix: own category", Share: 0.3, category: sameCategory},
	{Name: "mix: own category and price", Share: 0.15, category: sameCategory, hasPrice: true},
	{Name: "mix: price", Share: 0.15, hasPrice: true},
	{Name: "mix: seller", Share: 0.1, hasSeller: true},
	{Name: "mix: other category", Share: 0.1, category: otherCategory},
}

// DrawMixClass selects one of MixClasses by its share.
func DrawMixClass(random *rand.Rand) MixClass {
	index := 0
	for remainder := random.Float64(); index < len(MixClasses)-1 && remainder >= MixClasses[index].Share; index++ {
		remainder -= MixClasses[index].Share
	}
	return MixClasses[index]
}

// DrawMatchingSearch returns a search of class whose filter matches fields. A price range spans a factor of four.
func (g *Generator) DrawMatchingSearch(random *rand.Rand, class MixClass, fields Fields) Search {
	var filter Filter
	if class.category != anyCategory {
		filter.Categories = []string{fields.Category}
	}
	if class.hasSeller {
		filter.Seller = fields.Seller
	}
	search := g.drawSearch(random, filter, class.category, 1)
	if class.hasPrice {
		const factor = 4
		low := min(max(float64(fields.Price)/math.Pow(factor, random.Float64()), minPrice), maxPrice/factor)
		search.Filter.Price = Range{int64(low), int64(factor*low) + 1}
	}
	return search
}

// ShiftQuery moves embedding away from the listings, as a text query lies apart from images. It adds a fixed
// offset of the embedding's own length, and noise.
func (g *Generator) ShiftQuery(random *rand.Rand, embedding []float32) {
	var squaredLength float64
	for _, value := range embedding {
		squaredLength += float64(value) * float64(value)
	}
	length := float32(math.Sqrt(squaredLength))
	offsetSource, noiseSource := stream(g.config.Seed).deriveStream(shiftLabel), stream(random.Uint64())
	addScaled(embedding, length, drawUnitVector(&offsetSource, len(embedding)))
	addScaled(embedding, shiftNoiseLength*length, drawUnitVector(&noiseSource, len(embedding)))
}
