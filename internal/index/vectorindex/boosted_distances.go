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
	scorer boost.VectorScorer
	// maxDistance is SearchRequest.MaxDistance, or infinite.
	maxDistance float32
	// factors has an element for each of the search's distances.
	factors []float64
}

// startBoosting runs in the first slice of a search, before its matches are estimated.
func (s *search) startBoosting() {
	if s.Booster == nil {
		return
	}
	s.boosting = &boosting{scorer: s.request.Boosts.NewVectorScorer(s.index.Metric), maxDistance: float32(math.Inf(1))}
	if s.request.MaxDistance != nil {
		s.boosting.maxDistance = *s.request.MaxDistance
	}
	if tier := s.request.tier; tier != nil {
		s.Matcher.AddRestriction(&tierRestriction{factorTier: tier, booster: s.Booster, rowCount: s.index.table.GetRowCount()})
	}
}

// getMinScore returns a score that every further result needs, or 0. It allows for the rounding of boosted distances.
func (s *search) getMinScore() float64 {
	return s.boosting.scorer.ConvertToScore(float64(math.Nextafter32(s.getMaxDistance(), math.MaxFloat32)))
}

// computeFactors sets the factors of rows.
func (s *search) computeFactors(rows []uint32) []float64 {
	b := s.boosting
	b.factors = slices.Grow(b.factors[:0], len(rows))[:len(rows)]
	s.Booster.ComputeFactors(rows, b.factors)
	return b.factors
}

// measureBoostedRows is measureRows for the rows whose factor can suffice. It returns lower bounds of their boosted
// distances. Those that cannot be results are infinite, which saves their logarithms.
func (s *search) measureBoostedRows(searcher *hnsw.Searcher, rows []uint32) []float32 {
	b, minScore, count := s.boosting, s.getMinScore(), 0
	minFactor := minScore / b.scorer.ComputeBaseScore(vector.GetMinDistance(s.index.Metric))
	if tier := s.request.tier; tier != nil {
		minFactor = max(tier.floor, minScore/tier.maxBaseScore)
	}
	s.index.links.slots.Prefetch(rows)
	for i, factor := range s.computeFactors(rows) {
		if factor >= minFactor && s.index.links.getSlot(rows[i]) != noSlot {
			rows[count], b.factors[count] = rows[i], factor
			count++
		}
	}
	rows = s.computeDistances(searcher, rows[:count])
	for i, distance := range s.distances {
		s.distances[i] = float32(math.Inf(1))
		score := b.scorer.ComputeBaseScore(vector.ExpandDistance(distance)) * b.factors[i]
		if score >= minScore && !s.exceedsMaxDistance(searcher, s.slots[i], distance) {
			s.distances[i] = roundDown(b.scorer.ConvertToDistance(score))
		}
	}
	s.offerDistances(rows)
	return s.distances
}

func (s *search) exceedsMaxDistance(searcher *hnsw.Searcher, slot uint32, distance float32) bool {
	excess := distance - s.boosting.maxDistance
	return excess > 0 && (s.request.Exact || excess > maxDistanceMargins*searcher.EstimateErrorMargin(slot, distance))
}

func roundDown(value float64) float32 {
	rounded := vector.RoundDistance(value)
	if float64(rounded) > value {
		return math.Nextafter32(rounded, -math.MaxFloat32)
	}
	return rounded
}

// EstimateBoostedErrorMargin is EstimateErrorMargin for the boosted distances of request.
func (x *Index) EstimateBoostedErrorMargin(request *SearchRequest, candidates []Candidate) (margin float32, _ error) {
	scorer := request.Boosts.NewVectorScorer(x.Metric)
	convert := func(distance float32) float64 {
		return scorer.ConvertToDistance(scorer.ComputeBaseScore(float64(distance)))
	}
	err := x.rows.RunShortRead(func() error {
		searcher := x.graph.AcquireSearcher(request.Embedding)
		defer searcher.Release()
		for _, candidate := range candidates[max(0, len(candidates)-marginSampleSize):] {
			row := x.table.FindRow(candidate.Key)
			if row == noRow || x.links.getSlot(row) == noSlot {
				continue
			}
			slot, distances := x.links.getSlot(row), []float32{0}
			searcher.ComputeDistances([]uint32{slot}, distances)
			difference := convert(distances[0]) - convert(distances[0]-searcher.EstimateErrorMargin(slot, distances[0]))
			rounding := math.Nextafter32(candidate.Distance, math.MaxFloat32) - candidate.Distance
			margin = max(margin, vector.RoundDistance(difference), rounding)
		}
		return nil
	})
	return margin, err
}
