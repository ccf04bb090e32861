package workload

import (
	"fmt"
	"math/rand/v2"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// Range is the interval [Min, End). The zero value means no restriction.
type Range struct{ Min, End int64 }

func (r Range) contains(value int64) bool {
	return r == Range{} || (r.Min <= value && value < r.End)
}

func (r Range) toProto() *lagboundv1.Condition {
	return client.InRange(r.Min, r.End)
}

// Filter is a conjunction over listing fields, evaluated independently of the
// server's filter code. Zero-valued members do not restrict.
type Filter struct {
	Seller string
	// Categories is sorted.
	Categories       []string
	Price, ExpiresAt Range
	Lists            []ListCondition
	Circle           Circle
	// Alternatives are the filters of $or.
	Alternatives []Filter
}

// Matches reports whether fields satisfy f.
func (f *Filter) Matches(fields Fields) bool {
	if !f.Price.contains(fields.Price) || !f.ExpiresAt.contains(fields.ExpiresAt) ||
		(f.Seller != "" && f.Seller != fields.Seller) {
		return false
	}
	if _, found := slices.BinarySearch(f.Categories, fields.Category); !found && len(f.Categories) > 0 {
		return false
	}
	if !f.Circle.contains(fields.Signals.Location) {
		return false
	}
	for _, condition := range f.Lists {
		if !condition.matches(fields.Lists) {
			return false
		}
	}
	for i := range f.Alternatives {
		if f.Alternatives[i].Matches(fields) {
			return true
		}
	}
	return len(f.Alternatives) == 0
}

// ToProto returns f as it appears in a request.
func (f *Filter) ToProto() map[string]*lagboundv1.Condition {
	conditions := map[string]*lagboundv1.Condition{}
	if f.Seller != "" {
		conditions[SellerField] = client.Equal(f.Seller)
	}
	if len(f.Categories) > 0 {
		conditions[CategoryField] = client.In(f.Categories...)
	}
	if f.Price != (Range{}) {
		conditions[PriceField] = f.Price.toProto()
	}
	if f.ExpiresAt != (Range{}) {
		conditions[ExpiresAtField] = f.ExpiresAt.toProto()
	}
	for _, condition := range f.Lists {
		conditions[ListFields[condition.Index]] = condition.toProto()
	}
	if f.Circle != (Circle{}) {
		conditions[LocationField] = f.Circle.toProto()
	}
	var alternatives []client.Filter
	for i := range f.Alternatives {
		alternatives = append(alternatives, f.Alternatives[i].ToProto())
	}
	if alternatives != nil {
		conditions[lagboundv1.OrKey] = client.AnyOf(alternatives...)
	}
	return conditions
}

// BuildPartitionFilter matches every generated listing of partition and no other record.
func (g *Generator) BuildPartitionFilter(partition uint32) Filter {
	return Filter{
		Categories: slices.Sorted(slices.Values(g.categories)),
		ExpiresAt:  Range{g.ComputePurgeCutoff(partition, 0), g.ComputePurgeCutoff(partition+1, 0)},
	}
}

// BuildPurgeFilter matches the listings of partition that expire when epoch begins.
func (g *Generator) BuildPurgeFilter(partition uint32, epoch uint8) Filter {
	filter := g.BuildPartitionFilter(partition)
	filter.ExpiresAt.End = g.ComputePurgeCutoff(partition, epoch)
	return filter
}

// DrawQueryFilter returns a filter that matches fields: the seller, or the
// category with a minimum price.
func DrawQueryFilter(random *rand.Rand, fields Fields) Filter {
	if random.IntN(2) == 0 {
		return Filter{Seller: fields.Seller}
	}
	return Filter{Categories: []string{fields.Category}, Price: Range{fields.Price - 1, fields.Price * 2}}
}

// FilterClass is a filter under which recall is measured.
type FilterClass struct {
	Name   string
	Filter Filter
	// Selectivity is the expected share of the listings that match.
	Selectivity float64
}

// BuildFilterClasses returns the unfiltered class and, for each selectivity, a
// price filter, which is independent of the embeddings, and a category filter,
// which correlates with them.
func (g *Generator) BuildFilterClasses(selectivities ...float64) []FilterClass {
	classes := []FilterClass{{Name: "unfiltered", Selectivity: 1}}
	for _, selectivity := range selectivities {
		filter := Filter{Price: computeTopPriceRange(selectivity)}
		classes = append(classes, FilterClass{fmt.Sprintf("price %.3g%%", 100*selectivity), filter, selectivity})
	}
	for _, selectivity := range selectivities {
		classes = append(classes, FilterClass{
			fmt.Sprintf("category %.3g%%", 100*selectivity), g.buildCategoryFilter(selectivity), selectivity,
		})
	}
	return classes
}

func computeTopPriceRange(share float64) Range {
	return Range{computePriceQuantile(1 - share), maxPrice + 1}
}

// buildCategoryFilter takes the smallest categories until they cover
// selectivity, and removes the excess with a price range.
func (g *Generator) buildCategoryFilter(selectivity float64) Filter {
	var filter Filter
	coveredShare := 0.0
	for category, share := range slices.Backward(g.config.Dataset.getCategoryShares()) {
		filter.Categories = append(filter.Categories, g.categories[category])
		if coveredShare += share; coveredShare >= 0.999*selectivity {
			break
		}
	}
	slices.Sort(filter.Categories)
	if coveredShare > 1.05*selectivity {
		filter.Price = computeTopPriceRange(selectivity / coveredShare)
	}
	return filter
}
