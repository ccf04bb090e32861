package vectorindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
)

// factorStratum is the matches of one boost's filter that are in no earlier stratum. The last stratum has the other
// rows. Each has its own tiers, so the few rows with a high factor do not set the bound of the many without.
type factorStratum struct {
	// filter does not exclude the earlier strata, whose rows may therefore be offered again.
	filter record.Filter
	// share is the estimated share of all rows that match filter.
	share float64
	// A row's factor is matchFactor times that of the boosts in sample.
	matchFactor float64
	sample      *factorSample
}

// listStrata returns a stratum for each filter that raises the score, and then that of the other rows.
func (s *factorSample) listStrata() (strata []factorStratum) {
	for {
		index := slices.IndexFunc(s.boosts, func(b boost.Boost) bool { return b.Kind == boost.Filter && b.Weight > 0 })
		if index < 0 {
			return append(strata, factorStratum{share: 1, matchFactor: 1, sample: s})
		}
		b, rowCount := &s.boosts[index], len(s.products)
		share := multiplyFactors(s.boosts[index:index+1], s.factors[index:], rowCount).estimateShare(1)
		s = multiplyFactors(slices.Delete(slices.Clone(s.boosts), index, index+1),
			slices.Delete(slices.Clone(s.factors), index, index+1), rowCount)
		strata = append(strata, factorStratum{b.Filter, max(share, minSampledShare/2), b.ComputeMatchFactor(), s})
	}
}

func (s *factorStratum) computeMaxFactor() float64 {
	return s.matchFactor * s.sample.boosts.ComputeMaxFactor()
}

func (s *factorStratum) estimateShare(floor float64) float64 {
	return s.sample.estimateShare(floor / s.matchFactor)
}

func (s *factorStratum) findQuantile(share float64) float64 {
	return s.matchFactor * s.sample.findQuantile(share)
}

func (s *factorStratum) newTier(floor, maxBaseScore float64) *factorTier {
	tier := s.sample.newTier(floor/s.matchFactor, maxBaseScore)
	tier.floor, tier.filter = floor, intersectFilters(s.filter, tier.filter)
	tier.sampledShare = s.share * s.estimateShare(floor)
	return tier
}
