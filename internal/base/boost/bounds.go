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

// NewFilterAbove returns a filter that matches at least the records whose factor exceeds threshold. It is nil if it
// could exclude none.
func (b *Boost) NewFilterAbove(threshold float64) record.Filter {
	peak, hasPeak := b.findPeak()
	switch isRaising := b.Weight > 0; {
	case isRaising != (threshold >= 1):
		return nil
	case isRaising && b.Kind == Filter:
		return b.Filter
	case isRaising && !hasPeak:
		return record.Filter{{Field: b.Field, Within: new(b.findCircleAbove(threshold))}}
	case isRaising:
		lower, upper := b.findBound(threshold, peak, math.MinInt64), b.findBound(threshold, peak, math.MaxInt64)
		lower.Inclusive, upper.Inclusive = true, true
		return record.Filter{{Field: b.Field, Lower: lower, Upper: upper}}
	case b.Kind == Filter || !hasPeak || b.ComputeValueFactor(peak) > threshold:
		return nil
	default:
		return record.Filter{{Field: record.OrField, Alternatives: []record.Filter{
			{{Field: b.Field, Upper: b.findBound(threshold, peak, math.MinInt64)}},
			{{Field: b.Field, Lower: b.findBound(threshold, peak, math.MaxInt64)}},
			{{Field: b.Field, HasExists: true}},
		}}}
	}
}

// findBound returns the last value from peak to end whose factor is on the same side of threshold as that of peak.
// It bisects, so that the formula needs no inverse.
func (b *Boost) findBound(threshold float64, peak, end int64) record.Bound {
	isNearPeak := func(value int64) bool { return (b.ComputeValueFactor(value) > threshold) == (b.Weight > 0) }
	if isNearPeak(end) {
		return record.Bound{Value: record.NewInt64(end)}
	}
	for last := peak; ; {
		middle := last&end + (last^end)>>1
		switch {
		case middle == last || middle == end:
			return record.Bound{Value: record.NewInt64(last)}
		case isNearPeak(middle):
			last = middle
		default:
			end = middle
		}
	}
}
