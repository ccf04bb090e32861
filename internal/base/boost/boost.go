// Package boost is the formula by which a search multiplies each score. The indexes apply it to their columns, and the
// coordinator to validated records. journal/boosts.md explains the design.
package boost

import (
	"github.com/lagbound/lagbound/internal/base/fieldtype"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// MaxCount limits the boosts of a search.
	MaxCount = 8
	// MinWeight is below every weight.
	MinWeight = -1
	// MaxWeight is the highest weight.
	MaxWeight = 100
)

// Kind selects the function f of a boost, whose values are from 0 to 1.
type Kind uint8

// The kinds are encoded in calls between nodes.
const (
	// Filter is 1 for a match, and otherwise 0.
	Filter Kind = iota + 1
	// Decay halves with each Scale of distance from Origin.
	Decay
	// Saturate is v / (v + Scale) for a positive value v, and otherwise 0.
	Saturate
)

// Boost is the factor 1 + Weight * f. An absent value has f = 0.
type Boost struct {
	Kind   Kind
	Weight float64
	// Filter is set for the kind Filter, and the remaining fields for the other kinds.
	Filter record.Filter
	// Field has the physical type record.Int64, and LogicalType.
	Field       record.FieldID
	LogicalType record.LogicalType
	// Origin is a stored value of Field.
	Origin int64
	// Scale is the half-life or the midpoint.
	Scale float64
}

// ComputeMatchFactor returns the factor for f = 1.
func (b *Boost) ComputeMatchFactor() float64 { return 1 + b.Weight }

// ComputeValueFactor returns the factor of a stored value of Field.
func (b *Boost) ComputeValueFactor(value int64) float64 {
	values, factors := [1]int64{value}, [1]float64{}
	b.ComputeValueFactors(values[:], factors[:])
	return factors[0]
}

// ComputeValueFactors is ComputeValueFactor for each of values. Its loops are short, so that their iterations overlap.
func (b *Boost) ComputeValueFactors(values []int64, factors []float64) {
	factors = factors[:len(values)]
	if b.Kind == Decay {
		b.measureDistances(values, factors)
		for i, distance := range factors {
			factors[i] = 1 + b.Weight*computeHalving(min(distance/b.Scale, maxHalfLives))
		}
		return
	}
	for i, value := range values {
		// Unlike v + Scale, this form cannot overflow to a wrong result. For v = 0, the divisor is infinite.
		factors[i] = 1 + b.Weight/(1+b.Scale/b.convertNumber(max(0, value)))
	}
}

func (b *Boost) convertNumber(value int64) float64 {
	if b.LogicalType == record.Float64 {
		return fieldtype.DecodeStoredFloat64(value)
	}
	return float64(value)
}

// List is the boosts of a search. Its factor is the product of theirs, in order.
type List []Boost

// ComputeFactor returns the factor of the record that is stored under key.
func (l List) ComputeFactor(key record.Key, stored *record.Record) float64 {
	factor := 1.0
	for i := range l {
		if b := &l[i]; b.Kind == Filter {
			if b.Filter.Matches(key, stored) {
				factor *= b.ComputeMatchFactor()
			}
		} else if value := stored.Fields.Get(b.Field); value.Type == record.Int64 {
			factor *= b.ComputeValueFactor(value.Int64)
		}
	}
	return factor
}

// GetFieldSet returns the declared fields that l reads.
func (l List) GetFieldSet() (set record.FieldSet) {
	for i := range l {
		if set |= l[i].Filter.GetFieldSet(); l[i].Kind != Filter {
			set |= record.NewFieldSet(l[i].Field)
		}
	}
	return set
}

// ListConditions returns the conditions of all filters in l.
func (l List) ListConditions() (conditions record.Filter) {
	for i := range l {
		conditions = append(conditions, l[i].Filter...)
	}
	return conditions
}
