package boost

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
)

// ComputeMaxFactor returns the highest factor that any record can have.
func (b *Boost) ComputeMaxFactor() float64 { return max(1, b.ComputeMatchFactor()) }

// ComputeMaxFactor returns the product of the boosts' highest factors.
func (l List) ComputeMaxFactor() float64 {
	factor := 1.0
	for i := range l {
		factor *= l[i].ComputeMaxFactor()
	}
	return factor
}

// ComputeMaxValueFactor returns the highest factor of a value of Field that is absent, or from minValue to maxValue.
func (b *Boost) ComputeMaxValueFactor(minValue, maxValue int64) float64 {
	switch peak, hasPeak := b.findPeak(); {
	case minValue > maxValue:
		return 1
	case !hasPeak:
		return b.ComputeMaxFactor()
	default:
		return max(1, b.ComputeValueFactor(min(max(peak, minValue), maxValue)))
	}
}

// NewFilterAbove returns a filter that matches each record whose factor exceeds threshold, which is at least 1 and
// below ComputeMaxFactor.
func (b *Boost) NewFilterAbove(threshold float64) record.Filter {
	if b.Kind == Filter {
		return b.Filter
	}
	condition := record.Condition{Field: b.Field}
	if peak, hasPeak := b.findPeak(); hasPeak {
		condition.Lower = record.Bound{Value: record.NewInt64(b.findLastAbove(threshold, peak, math.MinInt64)), Inclusive: true}
		condition.Upper = record.Bound{Value: record.NewInt64(b.findLastAbove(threshold, peak, math.MaxInt64)), Inclusive: true}
	} else {
		condition.HasExists, condition.Exists = true, true
	}
	return record.Filter{condition}
}

// findLastAbove returns the last value from peak to end whose factor exceeds threshold, or peak. It bisects, so that
// the formula needs no inverse.
func (b *Boost) findLastAbove(threshold float64, peak, end int64) int64 {
	if b.ComputeValueFactor(end) > threshold {
		return end
	}
	for last := peak; ; {
		middle := last&end + (last^end)>>1
		switch {
		case middle == last || middle == end:
			return last
		case b.ComputeValueFactor(middle) > threshold:
			last = middle
		default:
			end = middle
		}
	}
}
