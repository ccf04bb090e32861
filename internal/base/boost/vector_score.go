package boost

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// maxBoostedDistance stands for the score 0.
const maxBoostedDistance = 1000

// VectorScorer converts the scores of a boosted vector search. Its boosted distance is the negated logarithm of a
// score over the highest factor. That ascends in the order of the results, has the lower bound of the metric's own
// distance, and keeps its precision for factors of any magnitude.
type VectorScorer struct {
	metric    vector.Metric
	maxFactor float64
}

// NewVectorScorer returns the scorer for l and metric.
func (l List) NewVectorScorer(metric vector.Metric) VectorScorer {
	return VectorScorer{metric: metric, maxFactor: l.ComputeMaxFactor()}
}

// ComputeBaseScore returns the score for the factor 1. It never rises with distance.
func (s VectorScorer) ComputeBaseScore(distance float64) float64 {
	switch {
	case s.metric == vector.Cosine:
		return max(0, 1-distance/2)
	case s.metric == vector.Dot && distance < 0:
		return 1 - distance
	default:
		return 1 / (1 + max(0, distance))
	}
}

// ConvertToDistance returns the boosted distance of score.
func (s VectorScorer) ConvertToDistance(score float64) float64 {
	return min(-math.Log(score/s.maxFactor), maxBoostedDistance)
}

// ConvertToScore is the inverse of ConvertToDistance.
func (s VectorScorer) ConvertToScore(boostedDistance float64) float64 {
	return s.maxFactor * math.Exp(-boostedDistance)
}
