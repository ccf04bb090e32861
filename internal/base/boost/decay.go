package boost

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/geo"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	secondsPerMicrosecond = 1e-6
	// Beyond maxHalfLives, 1 + MaxWeight * f rounds to 1.
	maxHalfLives = 64
	halvingSteps = 1024
)

// HasDistance reports whether field can have a Decay.
func HasDistance(field record.Field) bool {
	return field.Type == record.Int64 && field.LogicalType != record.Bool
}

// measureDistances sets the distance of each stored value from Origin, in the unit of the half-life.
func (b *Boost) measureDistances(values []int64, distances []float64) {
	switch b.LogicalType {
	case record.Float64:
		for i, value := range values {
			distances[i] = math.Abs(fieldtype.DecodeStoredFloat64(value) - fieldtype.DecodeStoredFloat64(b.Origin))
		}
	case record.Timestamp:
		for i, value := range values {
			distances[i] = measureDifference(value, b.Origin) * secondsPerMicrosecond
		}
	case record.GeoPoint:
		for i, value := range values {
			distances[i] = geo.Point(b.Origin).MeasureMeters(geo.Point(value))
		}
	default:
		for i, value := range values {
			distances[i] = measureDifference(value, b.Origin)
		}
	}
}

// measureDifference subtracts unsigned integers, which cannot overflow.
func measureDifference(a, b int64) float64 { return float64(uint64(max(a, b)) - uint64(min(a, b))) }

// findPeak returns the stored value with the highest f. hasPeak says that f never rises from there toward either end
// of the stored values, which is so for every type but a point.
func (b *Boost) findPeak() (peak int64, hasPeak bool) {
	if b.Kind == Saturate {
		return math.MaxInt64, true
	}
	return b.Origin, b.LogicalType != record.GeoPoint
}

// findCircleAbove returns a circle that contains each point whose factor exceeds threshold. Weight must be positive.
func (b *Boost) findCircleAbove(threshold float64) geo.Circle {
	// The margins exceed the rounding errors of a factor and of a distance.
	const factorMargin, marginMeters = 1e-12, 1
	halfLives := min(maxHalfLives, math.Log2(b.Weight/max(0, threshold-1-factorMargin)))
	return geo.NewCircle(geo.Point(b.Origin), max(0, halfLives)*b.Scale+marginMeters)
}

// halvings holds 2^(-i / halvingSteps).
var halvings = func() (table [halvingSteps]float64) {
	for i := range table {
		table[i] = math.Exp2(-float64(i) / halvingSteps)
	}
	return table
}()

// computeHalving returns 2^-exponent for an exponent from 0 to maxHalfLives, within a relative 1e-13. Unlike
// math.Exp2, it is inlined.
func computeHalving(exponent float64) float64 {
	const exponentBias, mantissaBits = 1023, 52
	steps := int64(exponent * halvingSteps)
	x := (exponent*halvingSteps - float64(steps)) * (math.Ln2 / halvingSteps)
	power := math.Float64frombits((exponentBias - uint64(steps)/halvingSteps) << mantissaBits)
	return power * halvings[uint64(steps)%halvingSteps] * (1 - x + x*x*(1.0/2-x*(1.0/6)))
}
