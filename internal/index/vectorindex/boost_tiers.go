package vectorindex

import (
	"math"
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

const (
	factorSampleSize = 128
	minSampledShare  = 1.0 / factorSampleSize
)

// factorTier is the rows whose factor exceeds floor.
type factorTier struct {
	floor float64
	// filter matches at least those rows, so that the field indexes and the tags of the cells can find them.
	filter record.Filter
	// requestFilter is the search's filter without the tier's. The results of earlier rounds match only that.
	requestFilter record.Filter
	// share is the estimated share of the filter's matches that are in the tier.
	share float64
	// sampledShare is the tier's estimated share of all rows, or 0 if the sample has none of its rows.
	sampledShare float64
	// maxBaseScore bounds the base scores of the rows that earlier rounds have not offered.
	maxBaseScore float64
	// isEvaluatedLater leaves the test of floor to measureBoostedRows, which needs the factors anyway.
	isEvaluatedLater bool
}

// tierRestriction implements fieldindex.Restriction.
type tierRestriction struct {
	*factorTier
	booster  *rowtable.Booster
	rowCount int
	factors  []float64
}

func (r *tierRestriction) EstimateMatches() int { return int(math.Ceil(r.share * float64(r.rowCount))) }

func (r *tierRestriction) FilterRows(rows []uint32) []uint32 {
	if r.isEvaluatedLater {
		return rows
	}
	r.factors = slices.Grow(r.factors[:0], len(rows))[:len(rows)]
	r.booster.ComputeFactors(rows, r.factors)
	kept := rows[:0]
	for i, row := range rows {
		if r.factors[i] > r.floor {
			kept = append(kept, row)
		}
	}
	return kept
}

// factorSample has the factors of some rows. It affects only the cost of a search.
type factorSample struct {
	boosts boost.List
	// factors has each boost's factor for each row, and products their product.
	factors  [][]float64
	products []float64
}

// newFactorSample runs under the lock.
func newFactorSample(table *fieldindex.Table, booster *rowtable.Booster) *factorSample {
	rows := make([]uint32, 0, factorSampleSize)
	for i := range factorSampleSize {
		// Multiples of the golden ratio are evenly spread, and follow no period of the rows.
		_, position := math.Modf(float64(i) * math.Phi)
		if row := uint32(position * float64(table.GetRowLimit())); int(row) < table.GetRowLimit() && table.IsLive(row) {
			rows = append(rows, row)
		}
	}
	factors := make([][]float64, len(booster.Boosts))
	for i := range factors {
		factors[i] = slices.Repeat([]float64{1}, len(rows))
		booster.ApplyBoost(i, rows, factors[i])
	}
	return multiplyFactors(booster.Boosts, factors, len(rows))
}

func multiplyFactors(boosts boost.List, factors [][]float64, rowCount int) *factorSample {
	s := &factorSample{boosts: boosts, factors: factors, products: slices.Repeat([]float64{1}, rowCount)}
	for i := range boosts {
		for j, factor := range factors[i] {
			s.products[j] *= factor
		}
	}
	return s
}

// estimateShare returns the share of the rows whose factor exceeds floor.
func (s *factorSample) estimateShare(floor float64) float64 {
	count := 0
	for _, product := range s.products {
		if product > floor {
			count++
		}
	}
	return float64(count) / float64(max(1, len(s.products)))
}

// findQuantile returns a factor that at most about share of the rows exceed.
func (s *factorSample) findQuantile(share float64) float64 {
	sorted := slices.Sorted(slices.Values(s.products))
	if index := len(sorted) - 1 - int(share*float64(len(sorted))); index >= 0 {
		return sorted[index]
	}
	return 0
}

// newTier derives two kinds of conditions. A boost must supply what the others lack at their highest factors. And at
// least one boost must exceed its threshold, for any thresholds whose product is at most floor.
func (s *factorSample) newTier(floor, maxBaseScore float64) *factorTier {
	tier := &factorTier{floor: floor, maxBaseScore: maxBaseScore, share: max(s.estimateShare(floor), minSampledShare/2)}
	thresholds, maxProduct := s.chooseThresholds(floor), s.boosts.ComputeMaxFactor()
	requirements, anyOf, isImplied := make([]float64, len(s.boosts)), record.Condition{Field: record.OrField}, false
	for i := range s.boosts {
		b := &s.boosts[i]
		requirement := floor / (maxProduct / b.ComputeMaxFactor())
		if required := b.NewFilterAbove(requirement); required != nil {
			tier.filter, requirements[i] = intersectFilters(tier.filter, required), requirement
			isImplied = isImplied || b.Weight > 0 && requirement*(1+factorTolerance) >= thresholds[i]
		}
		if floor >= 1 && thresholds[i] < b.ComputeMaxFactor() {
			anyOf.Alternatives = append(anyOf.Alternatives, b.NewFilterAbove(thresholds[i]))
		}
	}
	if !isImplied && len(anyOf.Alternatives) > 0 {
		tier.filter = append(tier.filter, anyOf)
	}
	tier.share = min(1, tier.share/max(s.estimateFilterShare(requirements, thresholds), minSampledShare/2))
	return tier
}

// intersectFilters returns a new filter. A condition on a field that already has one becomes a disjunction of one
// alternative.
func intersectFilters(first, second record.Filter) record.Filter {
	both := slices.Clone(first)
	for _, added := range second {
		hasField := func(condition record.Condition) bool { return condition.Field == added.Field }
		if added.Field != record.OrField && slices.ContainsFunc(both, hasField) {
			added = record.Condition{Field: record.OrField, Alternatives: []record.Filter{{added}}}
		}
		both = append(both, added)
	}
	return both
}

// estimateFilterShare returns the share of the rows that exceed all requirements, and any of thresholds.
func (s *factorSample) estimateFilterShare(requirements, thresholds []float64) float64 {
	count := 0
	for row := range s.products {
		hasAll, hasAny := true, false
		for i, factors := range s.factors {
			hasAll = hasAll && factors[row] > requirements[i]
			hasAny = hasAny || factors[row] > thresholds[i]
		}
		if hasAll && hasAny {
			count++
		}
	}
	return float64(count) / float64(max(1, len(s.products)))
}

// chooseThresholds returns a factor of at least 1 for each boost, whose product is at most floor, or zeros if there are
// none. They start at the highest quantile that all boosts can share, and each then takes what the others leave.
func (s *factorSample) chooseThresholds(floor float64) []float64 {
	thresholds, sorted := make([]float64, len(s.boosts)), make([][]float64, len(s.boosts))
	if floor < 1 {
		return thresholds
	}
	for i, factors := range s.factors {
		sorted[i] = append([]float64{1}, factors...)
		slices.Sort(sorted[i][1:])
	}
	selectRank := func(rank int) (product float64) {
		product = 1
		for i := range thresholds {
			thresholds[i] = max(1, sorted[i][rank])
			product *= thresholds[i]
		}
		return product
	}
	product := selectRank(sort.Search(len(s.products), func(rank int) bool { return selectRank(rank+1) > floor }))
	for i := range s.boosts {
		b := &s.boosts[i]
		raised := min(thresholds[i]*floor/product, b.ComputeMaxFactor())
		if raised > thresholds[i] && (b.Kind != boost.Filter || raised == b.ComputeMaxFactor()) {
			product, thresholds[i] = product*raised/thresholds[i], raised
		}
	}
	return thresholds
}
