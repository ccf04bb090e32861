package workload

import (
	"math/rand/v2"
	"slices"
)

const nearbyRadiusMeters = 25_000

// PageClass is a kind of request for a list of results.
type PageClass struct {
	Name string
	// WordCount words of a title are the text query.
	WordCount  int
	MatchesAny bool
	// IsFrequent replaces them by the most frequent word of the description.
	IsFrequent bool
	// HasEmbedding makes it a vector search.
	HasEmbedding bool
	// The filter may have a category, a price range and a circle.
	HasCategory, HasPriceRange, IsNearby bool
	Boosts                               []Boost
	// Order, unless it is empty, makes it a query.
	Order []OrderKey
	// HasFacets also asks for the count and three facets.
	HasFacets bool
}

// TextClasses have equal shares of the text searches.
var TextClasses = []PageClass{
	{Name: "1 word", WordCount: 1},
	{Name: "2 words", WordCount: 2},
	{Name: "3 words, any", WordCount: 3, MatchesAny: true},
	{Name: "1 word, category and price", WordCount: 1, HasCategory: true, HasPriceRange: true},
	{Name: "2 words, by price", WordCount: 2, Order: []OrderKey{CheapestFirst}},
	{Name: "2 words, count and facets", WordCount: 2, HasFacets: true},
}

var commonBoosts = []Boost{PromotedBoost, FreshnessBoost}

// PageClasses have equal shares of the whole results pages. They require Config.HasText and Config.HasSignals.
var PageClasses = []PageClass{
	{Name: "1 word, price, 2 boosts", WordCount: 1, HasPriceRange: true, Boosts: commonBoosts, HasFacets: true},
	{Name: "2 words, price, 2 boosts", WordCount: 2, HasPriceRange: true, Boosts: commonBoosts, HasFacets: true},
	{
		Name: "1 word, nearby, 2 boosts", WordCount: 1, IsNearby: true,
		Boosts: []Boost{FavoritesBoost, ProximityBoost}, HasFacets: true,
	},
	{Name: "2 words, promoted and nearest first", WordCount: 2, Order: []OrderKey{PromotedFirst, NearestFirst}, HasFacets: true},
	{
		Name: "category, promoted and newest first", HasCategory: true,
		Order: []OrderKey{PromotedFirst, NewestFirst, CheapestFirst}, HasFacets: true,
	},
	{Name: "embedding, price, 2 boosts", HasEmbedding: true, HasPriceRange: true, Boosts: commonBoosts},
}

// FrequentWordClasses show the cost of a page that about half of all listings match. No mix has them.
var FrequentWordClasses = []PageClass{
	{Name: "frequent word", WordCount: 1, IsFrequent: true},
	{
		Name: "frequent word, price, 2 boosts", WordCount: 1, IsFrequent: true, HasPriceRange: true,
		Boosts: commonBoosts, HasFacets: true,
	},
}

// Page is a request of a PageClass.
type Page struct {
	// Text is nil without words.
	Text      *TextQuery
	Embedding []float32
	Filter    Filter
	Ranking   Ranking
}

// DrawPage returns a request of class that listing matches, with words of its title.
func (g *Generator) DrawPage(random *rand.Rand, class PageClass, listing Listing) Page {
	fields := g.ComputeFields(listing)
	page := Page{Ranking: Ranking{Boosts: class.Boosts, Order: class.Order, Origin: fields.Signals.Location}}
	if class.WordCount > 0 {
		words := slices.Compact(slices.Sorted(slices.Values(g.ComputeText(listing).Title)))
		random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
		page.Text = &TextQuery{Words: words[:min(len(words), class.WordCount)], MatchesAny: class.MatchesAny}
	}
	if class.IsFrequent {
		page.Text.Words = []Word{slices.Min(g.ComputeText(listing).Description)}
	}
	if class.HasEmbedding {
		page.Embedding = g.ComputeQuery(random.Uint64())
	}
	if class.HasCategory {
		page.Filter.Categories = []string{fields.Category}
	}
	if class.HasPriceRange {
		page.Filter.Price = Range{fields.Price / 2, fields.Price * 2}
	}
	if class.IsNearby {
		page.Filter.Circle = Circle{fields.Signals.Location, nearbyRadiusMeters}
	}
	return page
}
