package workload

import (
	"math"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// Boost is one of the boosts of the guide's example, or a decay with the distance from Ranking.Origin.
type Boost uint8

// The boosts.
const (
	PromotedBoost Boost = iota
	FreshnessBoost
	FavoritesBoost
	ProximityBoost
)

var boostWeights = [...]float64{PromotedBoost: 0.5, FreshnessBoost: 1, FavoritesBoost: 0.2, ProximityBoost: 1}

const freshnessHalfLifeSeconds, favoritesMidpoint, proximityHalfLifeMeters = 86400, 20, 10_000

// OrderKey is a key of a query's order.
type OrderKey uint8

// The order keys.
const (
	CheapestFirst OrderKey = iota
	PromotedFirst
	NewestFirst
	NearestFirst
)

// SortKey ascends in the order of a result.
type SortKey [3]float64

// Ranking has a search's boosts or a query's order, evaluated independently of the server's code.
type Ranking struct {
	Boosts []Boost
	// Order is by price if it is empty.
	Order []OrderKey
	// Origin is the point of ProximityBoost and NearestFirst.
	Origin Location
}

// ComputeFactor returns the product by which the boosts multiply the score of a listing.
func (r *Ranking) ComputeFactor(signals Signals) float64 {
	factor := 1.0
	for _, boost := range r.Boosts {
		var share float64
		switch {
		case signals == Signals{}:
		case boost == PromotedBoost && signals.IsPromoted:
			share = 1
		case boost == FreshnessBoost:
			share = math.Exp2((float64(signals.ListedAt)/1e6 - latestListingTime) / freshnessHalfLifeSeconds)
		case boost == FavoritesBoost:
			share = float64(signals.Favorites) / float64(signals.Favorites+favoritesMidpoint)
		case boost == ProximityBoost:
			share = math.Exp2(-r.Origin.measureMeters(signals.Location) / proximityHalfLifeMeters)
		}
		factor *= 1 + boostWeights[boost]*share
	}
	return factor
}

// BuildBoosts returns the boosts as they appear in a request.
func (r *Ranking) BuildBoosts() (messages []*lagboundv1.Boost) {
	for _, boost := range r.Boosts {
		switch weight := boostWeights[boost]; boost {
		case PromotedBoost:
			messages = append(messages, client.NewFilterBoost(client.Filter{PromotedField: client.Equal(true)}, weight))
		case FreshnessBoost:
			origin := client.Timestamp(time.Unix(latestListingTime, 0))
			messages = append(messages, client.NewDecayBoost(ListedAtField, origin, freshnessHalfLifeSeconds, weight))
		case FavoritesBoost:
			messages = append(messages, client.NewSaturateBoost(FavoritesField, favoritesMidpoint, weight))
		case ProximityBoost:
			messages = append(messages, client.NewDecayBoost(LocationField, r.Origin.toProto(), proximityHalfLifeMeters, weight))
		}
	}
	return messages
}

func (r *Ranking) listOrderKeys() []OrderKey {
	if len(r.Order) == 0 {
		return []OrderKey{CheapestFirst}
	}
	return r.Order
}

// ComputeSortKey returns the position of a listing in the order. A distance is in meters.
func (r *Ranking) ComputeSortKey(fields Fields) (sortKey SortKey) {
	for i, key := range r.listOrderKeys() {
		switch signals := fields.Signals; {
		case key == CheapestFirst:
			sortKey[i] = float64(fields.Price)
		case key == PromotedFirst && signals.IsPromoted:
			sortKey[i] = -1
		case key == NewestFirst:
			sortKey[i] = -float64(signals.ListedAt)
		case key == NearestFirst:
			sortKey[i] = r.Origin.measureMeters(signals.Location)
		}
	}
	return sortKey
}

// BuildOrder returns the keys of the order as they appear in a request.
func (r *Ranking) BuildOrder() (messages []*lagboundv1.OrderBy) {
	for _, key := range r.listOrderKeys() {
		switch key {
		case CheapestFirst:
			messages = append(messages, &lagboundv1.OrderBy{Field: PriceField})
		case PromotedFirst:
			messages = append(messages, &lagboundv1.OrderBy{Field: PromotedField, Descending: true})
		case NewestFirst:
			messages = append(messages, &lagboundv1.OrderBy{Field: ListedAtField, Descending: true})
		case NearestFirst:
			latitude, longitude := r.Origin.getDegrees()
			messages = append(messages, client.OrderByDistance(LocationField, latitude, longitude))
		}
	}
	return messages
}

// Compare is like cmp.Compare. Components that differ only by rounding, as distances may, are equal.
func (k SortKey) Compare(other SortKey) int {
	const tolerance = 1e-6
	for i := range k {
		if difference := k[i] - other[i]; math.Abs(difference) > tolerance {
			return int(math.Copysign(1, difference))
		}
	}
	return 0
}
