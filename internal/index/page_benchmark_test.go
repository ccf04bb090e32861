package index

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// The IDs of the fields that newSignalSchema adds.
const (
	favoritesField = sellerField + 1 + iota
	listedAtField
	promotedField
)

func newSignalSchema(t testing.TB, dimensions int) *record.Schema {
	fieldTypes := maps.Clone(record.DefaultFieldTypes)
	for _, name := range []string{"signal_favorites", "signal_listed_at", "signal_promoted"} {
		fieldTypes[name] = fieldTypes["price"]
	}
	schema, err := record.NewSchema(dimensions, vector.L2, fieldTypes)
	require.NoError(t, err)
	return schema
}

func appendSignals(fields record.Fields, signals workload.Signals) record.Fields {
	promoted := record.NewInt64(0)
	if signals.IsPromoted {
		promoted = record.NewInt64(1)
	}
	return fields.Append(favoritesField, record.NewInt64(signals.Favorites)).
		Append(listedAtField, record.NewInt64(signals.ListedAt)).Append(promotedField, promoted)
}

// BenchmarkPages has the boosted vector searches and the order lists of workload.PageClasses.
func BenchmarkPages(b *testing.B) {
	const dayMicroseconds, latestListingTime = 86400e6, 1_800_000_000e6
	*workloadHasSignals = true
	f := newWorkloadFixture(b)
	fillCells(b, f.index)
	boosts := boost.List{
		{
			Kind:   boost.Filter,
			Filter: record.Filter{{Field: promotedField, HasIn: true, In: []record.Value{record.NewInt64(1)}}}, Weight: 0.5,
		},
		{Kind: boost.Decay, Field: listedAtField, Origin: latestListingTime, Scale: dayMicroseconds, Weight: 1},
		{Kind: boost.Saturate, Field: favoritesField, Scale: 20, Weight: 0.2},
	}
	for _, class := range []workload.PageClass{
		{Name: "all"}, {Name: "price", HasPriceRange: true}, {Name: "category", HasCategory: true},
	} {
		class.HasEmbedding = true
		pages, random := make([]workload.Page, *classSearchCount), rand.New(rand.NewPCG(*classSeed, 4))
		for i := range pages {
			pages[i] = f.generator.DrawPage(random, class, getListing(random.IntN(*workloadRowCount)))
		}
		for _, c := range []boostCase{
			{"none", nil}, {"promoted", boosts[:1]}, {"fresh", boosts[1:2]}, {"popular", boosts[2:]},
			{"two", boosts[:2]}, {"three", boosts},
		} {
			b.Run(class.Name+"/"+c.name, func(b *testing.B) {
				requests := make([]SearchRequest, len(pages))
				for i, page := range pages {
					requests[i] = SearchRequest{Scope: convertFilter(page.Filter), Embedding: page.Embedding, Limit: 14}
					requests[i].Boosts = c.boosts
				}
				f.measureBoostedSearches(b, requests)
			})
		}
		newest := record.Order{HasField: true, Field: listedAtField, Descending: true}
		b.Run(class.Name+"/one_key", func(b *testing.B) { f.measureOrderedPages(b, pages, newest) })
		b.Run(class.Name+"/three_keys", func(b *testing.B) {
			tieBreakers := []record.Order{newest, {HasField: true, Field: priceField}}
			f.measureOrderedPages(b, pages, record.Order{
				HasField: true, Field: promotedField, Descending: true, TieBreakers: tieBreakers,
			})
		})
	}
}

func (f *workloadFixture) measureOrderedPages(b *testing.B, pages []workload.Page, order record.Order) {
	profile, start := &rowtable.Profile{}, process.GetCPUTime()
	for i := 0; b.Loop(); i++ {
		request := QueryRequest{Scope: convertFilter(pages[i%len(pages)].Filter), Order: order, Limit: 24}
		request.Profile = profile
		_, err := f.index.Query(b.Context(), request)
		require.NoError(b, err)
	}
	b.ReportMetric((process.GetCPUTime()-start).Seconds()*1e6/float64(b.N), "cpu-us")
	for name, count := range profile.Work {
		b.ReportMetric(float64(count)/float64(b.N), name)
	}
}
