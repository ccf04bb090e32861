package vectorindex

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// maxDistanceMargins error margins beyond SearchRequest.MaxDistance, an approximate distance excludes its row.
const maxDistanceMargins = 2

// boosting makes a search order its results by boosted distance.
type boosting struct {
	scorer  boost.VectorScorer
	factors []float64
	// nearestOmittedDistance is the lowest distance that SearchRequest.MaxDistance has excluded.
	nearestOmittedDistance float32
}

// startBoosting runs in the first slice of a search, before its matches are estimated.
func (s *search) startBoosting() {
	if s.Booster == nil {
		return
	}
	s.boosting = &boosting{
		scorer: s.request.Boosts.NewVectorScorer(s.index.Metric), nearestOmittedDistance: float32(math.Inf(1)),
	}
	if tier := s.request.tier; tier != nil {
		s.Matcher.AddRestriction(&tierRestriction{factorTier: tier, booster: s.Booster, rowCount: s.index.table.GetRowCount()})
	}
}

// computeMinScore returns a score below which a boosted distance exceeds maxDistance, even after it was rounded down.
func (b *boosting) computeMinScore(maxDistance float32) float64 {
	return b.scorer.ConvertToScore(float64(math.Nextafter32(maxDistance, math.MaxFloat32)))
}

// boostDistances replaces the distances of rows by lower bounds of the boosted ones. Those that cannot be results
// become infinite, which saves their logarithms.
func (s *search) boostDistances(searcher *hnsw.Searcher, rows []uint32) {
	b := s.boosting
	b.factors = slices.Grow(b.factors[:0], len(rows))[:len(rows)]
	s.Booster.ComputeFactors(rows, b.factors)
	minScore := b.computeMinScore(s.getMaxDistance())
	for i, distance := range s.distances {
		s.distances[i] = float32(math.Inf(1))
		if s.request.MaxDistance != nil && s.exceedsMaxDistance(searcher, s.slots[i], distance) {
			b.nearestOmittedDistance = min(b.nearestOmittedDistance, distance)
		} else if score := b.scorer.ComputeBaseScore(vector.ExpandDistance(distance)) * b.factors[i]; score >= minScore {
			s.distances[i] = roundDown(b.scorer.ConvertToDistance(score))
		}
	}
}

func (s *search) exceedsMaxDistance(searcher *hnsw.Searcher, slot uint32, distance float32) bool {
	excess := distance - *s.request.MaxDistance
	return excess > 0 && (s.request.Exact || excess > maxDistanceMargins*searcher.EstimateErrorMargin(slot, distance))
}

func roundDown(value float64) float32 {
	rounded := vector.RoundDistance(value)
	if float64(rounded) > value {
		return math.Nextafter32(rounded, -math.MaxFloat32)
	}
	return rounded
}
