// Package bm25 computes BM25F scores in fixed-point arithmetic, so that every node gets the same integers:
//
//	f      = sum over fields: weight * tf / (1 - b + b * length / mean_length)
//	impact = max(1, round(255 * f / (k1 + f)))
//	score  = sum over terms: (1 + floor(16 * idf)) * impact
//
// k1 is 1.2 and b is 0.75. Mean lengths belong to the schema, so an impact depends only on its record.
package bm25

import (
	"fmt"
	"math"
)

// The defaults and limits of a field's parameters.
const (
	DefaultFieldWeight = 1
	MinFieldWeight     = 0.001
	MaxFieldWeight     = 1000
	// DefaultMeanLength is high, because too low a mean harms the ranking more. See journal/text-analysis.md.
	DefaultMeanLength = 100
	MinMeanLength     = 0.001
	MaxMeanLength     = 16384
)

const (
	// MaxImpact is the impact of a term with an infinite frequency.
	MaxImpact = math.MaxUint8
	// MaxTermWeight bounds the result of ComputeTermWeight.
	MaxTermWeight = 511
	// ScoreUnit divides an integer score into the sum of idf * f / (k1 + f), which is what a response has.
	ScoreUnit = weightsPerIDF * MaxImpact

	fixedPointOne = 1 << 16
	fixedPointK1  = fixedPointOne * 12 / 10
	weightsPerIDF = 16
)

// Field holds the parameters of one text field, in fixed point.
type Field struct{ weight, meanLength uint64 }

// NewField validates a field's weight, and its mean length in terms.
func NewField(weight, meanLength float64) (Field, error) {
	if math.IsNaN(weight) || weight < MinFieldWeight || weight > MaxFieldWeight {
		return Field{}, fmt.Errorf("weight is %v, but must be from %v to %v", weight, MinFieldWeight, MaxFieldWeight)
	}
	if math.IsNaN(meanLength) || meanLength < MinMeanLength || meanLength > MaxMeanLength {
		return Field{}, fmt.Errorf("mean_length is %v, but must be from %v to %v", meanLength, MinMeanLength, MaxMeanLength)
	}
	return Field{uint64(math.Round(weight * fixedPointOne)), uint64(math.Round(meanLength * fixedPointOne))}, nil
}

// String identifies the parameters exactly.
func (f Field) String() string {
	return fmt.Sprintf("weight=%v mean_length=%v", float64(f.weight)/fixedPointOne, float64(f.meanLength)/fixedPointOne)
}

// computeUnitFrequency returns what one occurrence adds to f, in a value of length terms.
func (f Field) computeUnitFrequency(length int) uint64 {
	// With b = 3/4, 1 / (1 - b + b * length / mean) = 4 * mean / (mean + 3 * length).
	return 4 * f.weight * f.meanLength / (f.meanLength + 3*fixedPointOne*uint64(length))
}

func computeImpact(frequency uint64) uint8 {
	divisor := fixedPointK1 + frequency
	return uint8(max(1, (MaxImpact*frequency+divisor/2)/divisor))
}

// ComputeTermWeight returns the positive weight of a term that documentFrequency of documentCount documents have.
// A coordinator computes it, and sends it with the query.
func ComputeTermWeight(documentFrequency, documentCount int) int {
	frequency := float64(min(documentFrequency, documentCount))
	idf := math.Log1p((float64(documentCount) - frequency + 0.5) / (frequency + 0.5))
	return min(MaxTermWeight, 1+int(weightsPerIDF*idf))
}
