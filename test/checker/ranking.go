package checker

import (
	"math"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

// Boost has a Weight, and exactly one of Filter, ListedAt, Location and RatingMidpoint.
type Boost struct {
	Weight float64
	Filter *Filter `json:",omitempty"`
	// ListedAt and Location are origins of a decay with HalfLife, in seconds or meters.
	ListedAt int64    `json:",omitempty"`
	Location Location `json:",omitzero"`
	HalfLife float64  `json:",omitempty"`
	// RatingMidpoint makes it saturate with the rating.
	RatingMidpoint float64 `json:",omitempty"`
}

// computeShare returns f of docs/guides/boosts.md.
func (b *Boost) computeShare(id string, content *Content) float64 {
	switch values := &content.Typed; {
	case b.Filter != nil && b.Filter.Matches(id, content):
		return 1
	case b.ListedAt != 0 && values.ListedAt != 0:
		return math.Exp2(-math.Abs(float64(values.ListedAt-b.ListedAt)) / 1e6 / b.HalfLife)
	case b.Location != Location{} && values.Location != Location{}:
		return math.Exp2(-b.Location.measureMeters(values.Location) / b.HalfLife)
	case b.RatingMidpoint != 0 && values.Rating > 0:
		return values.Rating / (values.Rating + b.RatingMidpoint)
	}
	return 0
}

func (b *Boost) encode() *lagboundv1.Boost {
	switch {
	case b.Filter != nil:
		return client.NewFilterBoost(b.Filter.encode(), b.Weight)
	case b.ListedAt != 0:
		return client.NewDecayBoost("listed_at", client.Timestamp(time.UnixMicro(b.ListedAt)), b.HalfLife, b.Weight)
	case b.RatingMidpoint != 0:
		return client.NewSaturateBoost("rating", b.RatingMidpoint, b.Weight)
	}
	return client.NewDecayBoost("location", b.Location.encode(), b.HalfLife, b.Weight)
}

// computeFactors returns the factor of the boosts for content, and the highest that any record can have.
func (r *QueryRequest) computeFactors(id string, content *Content) (factor, maxFactor float64) {
	factor, maxFactor = 1, 1
	for i := range r.Boosts {
		factor *= 1 + r.Boosts[i].Weight*r.Boosts[i].computeShare(id, content)
		maxFactor *= 1 + max(0, r.Boosts[i].Weight)
	}
	return factor, maxFactor
}

// OrderKey is a key of an order on promoted, rating, price or location. Only the last of a list may be one of the
// last two.
type OrderKey struct {
	Field        string
	IsDescending bool     `json:",omitempty"`
	Near         Location `json:",omitzero"`
}

// computeRank returns a number below rankCount that rises along the key, and is the highest for an absent value.
// Ratings must be multiples of a quarter from -5 to 5.
func (k *OrderKey) computeRank(content *Content) (rank, rankCount float64) {
	var isAbsent bool
	switch values := &content.Typed; k.Field {
	case "promoted":
		rank, rankCount, isAbsent = float64(values.Promoted), 5, values.Promoted == 0
	case "rating":
		rank, rankCount, isAbsent = 4*values.Rating+21, 44, values.Rating == 0
	case "price":
		rank, rankCount, isAbsent = float64(content.Price)+1e7, 3e7, content.Price == 0
	default:
		rank, rankCount, isAbsent = k.Near.measureMeters(values.Location), 3e7, values.Location == Location{}
	}
	if isAbsent {
		return rankCount - 1, rankCount
	} else if k.IsDescending {
		return rankCount - 2 - rank, rankCount
	}
	return rank, rankCount
}

func computeOrderRank(keys []OrderKey, content *Content) (rank float64) {
	for i := range keys {
		digit, radix := keys[i].computeRank(content)
		rank = rank*radix + digit
	}
	return rank
}

func (k *OrderKey) encode() *lagboundv1.OrderBy {
	message := &lagboundv1.OrderBy{Field: k.Field, Descending: k.IsDescending}
	if k.Field == "location" {
		message.Near = k.Near.encode().GetGeoPoint()
	}
	return message
}

// checkVectorRecord checks the distance of a record that matches, and its score if the search has boosts.
func (c *queryCheck) checkVectorRecord(record *Record) {
	distance := c.distances.Compute(c.query.Embedding, record.Content.Embedding)
	if !(math.Abs(distance-record.Distance) <= distanceTolerance) {
		c.reportQuery(P3, "record %s has the wrong distance, expected %g", formatJSON(record), distance)
	}
	factor, _ := c.query.computeFactors(record.ID, &record.Content)
	if score := (1 - distance/2) * factor; c.query.Boosts != nil && !(math.Abs(score-record.Score) <= 1e-4*score) {
		c.reportQuery(P3, "record %s has the wrong score, expected %g", formatJSON(record), score)
	}
}
