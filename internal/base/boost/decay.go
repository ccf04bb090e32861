package boost

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	microsecondsPerSecond = 1e6
	// Beyond maxHalfLives, 1 + MaxWeight * f rounds to 1.
	maxHalfLives = 64
)

// HasDistance reports whether field can have a Decay.
func HasDistance(field record.Field) bool {
	return field.Type == record.Int64 && field.LogicalType != record.Bool
}

// measureDistance returns the distance of a stored value from Origin, in the unit of the half-life.
func (b *Boost) measureDistance(value int64) float64 {
	// The unsigned difference is exact for any two values.
	difference := uint64(max(value, b.Origin)) - uint64(min(value, b.Origin))
	switch b.LogicalType {
	case record.Float64:
		return math.Abs(b.convertNumber(value) - b.convertNumber(b.Origin))
	case record.Timestamp:
		return float64(difference) / microsecondsPerSecond
	default:
		return float64(difference)
	}
}

// findPeak returns the stored value with the highest f. hasPeak says that f never rises from there toward either end
// of the stored values.
func (b *Boost) findPeak() (peak int64, hasPeak bool) {
	if b.Kind == Saturate {
		return math.MaxInt64, true
	}
	return b.Origin, b.LogicalType == "" || b.LogicalType == record.Float64 || b.LogicalType == record.Timestamp
}

func (b *Boost) computeDecay(value int64) float64 {
	halfLives := b.measureDistance(value) / b.Scale
	if halfLives > maxHalfLives {
		return 0
	}
	return math.Exp(-math.Ln2 * halfLives)
}
