package driver

import "github.com/lagbound/lagbound/test/checker"

// generateLocation returns a point within about 100 km of where the antimeridian meets the latitude 60.
func (g Generator) generateLocation() checker.Location {
	longitude := 179_999_999 - g.Int32N(1_500_000)
	if g.IsChosen(50) {
		longitude = -longitude
	}
	return checker.Location{Latitude: 59_300_000 + g.Int32N(1_400_000), Longitude: longitude}
}

func (g Generator) generateBoosts() []checker.Boost {
	boosts := make([]checker.Boost, 1+g.IntN(3))
	for i := range boosts {
		boosts[i] = []checker.Boost{
			{Filter: &checker.Filter{Typed: checker.TypedFilter{Promoted: checker.True}}},
			{Filter: &checker.Filter{Seller: g.GenerateSeller()}},
			{ListedAt: g.generateListedAt(), HalfLife: maxListedAt / 1e7},
			{Location: g.generateLocation(), HalfLife: 20_000},
			{RatingMidpoint: 2},
		}[g.IntN(5)]
		boosts[i].Weight = []float64{-0.5, 0.2, 1, 3}[g.IntN(4)]
	}
	return boosts
}

func (g Generator) generateOrder() []checker.OrderKey {
	keys := []checker.OrderKey{{Field: "promoted"}, {Field: "rating"}, {Field: "price"}}
	if g.IsChosen(60) {
		keys[2] = checker.OrderKey{Field: "location", Near: g.generateLocation()}
	}
	for i := range keys {
		keys[i].IsDescending = g.IsChosen(40)
	}
	return keys[g.IntN(len(keys)):]
}

// addRankingAndSummary gives some requests boosts or an order list, and some a count and facets.
// An order and a summary may wait for a builder, so only strong requests get them.
func (g Generator) addRankingAndSummary(request *checker.QueryRequest) {
	switch {
	case request.Kind == checker.Count:
		return
	case request.Kind == checker.Search && g.IsChosen(40):
		request.Boosts = g.generateBoosts()
	case request.Kind == checker.FieldQuery && request.IsStrong && g.IsChosen(40):
		request.OrderByPrice, request.IsDescending, request.Order = false, false, g.generateOrder()
	}
	if request.HasSummary = request.IsStrong && g.IsChosen(25); request.HasSummary {
		facets := g.generateFacets()
		request.Facets = facets[g.IntN(len(facets)+1):]
		for i := range request.Facets {
			request.Facets[i].ExcludesOwnFilter = g.IsChosen(50)
		}
	}
}
