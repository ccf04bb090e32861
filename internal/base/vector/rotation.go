package vector

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
)

// rotationRounds spread even a single nonzero component evenly.
const rotationRounds = 3

// Rotation is a fixed pseudorandom rotation, with the same result on every CPU. Checkpoints hold rotated points, so
// it is part of their format.
type Rotation struct {
	// factors holds the random signs of each round, with its normalization.
	factors [rotationRounds][]float32
}

// NewRotation returns a rotation that also divides by unit. length is a result of GetPaddedLength.
func NewRotation(length int, unit float32) *Rotation {
	r := &Rotation{}
	random, window := rand.NewPCG(1, 2), GetWindowLength(length)
	for round := range r.factors {
		for i := range window {
			factor := float32(1/math.Sqrt(float64(window))) * float32(1-2*int(random.Uint64()>>63))
			// Each component is divided by the unit in the first round that includes it.
			if round == 0 || round == 1 && length-window+i >= window {
				factor /= unit
			}
			r.factors[round] = append(r.factors[round], factor)
		}
	}
	return r
}

// GetWindowLength returns the number of components that a round of a rotation transforms.
func GetWindowLength(length int) int { return 1 << (bits.Len(uint(length)) - 1) }

// Apply transforms the first and the last power of two of the components in turn, and divides by the unit.
func (r *Rotation) Apply(values []float32) {
	window := len(r.factors[0])
	for round, factors := range r.factors {
		transformHadamard(values[round%2*(len(values)-window):][:window], factors)
	}
}

// transformHadamardPortable multiplies values by factors, and applies the Walsh-Hadamard transform.
// The length is a power of two, and at least 64.
func transformHadamardPortable(values, factors []float32) {
	for i := range values {
		values[i] *= factors[i]
	}
	for half := 1; half < len(values); half *= 2 {
		for start := 0; start < len(values); start += 2 * half {
			low, high := values[start:][:half], values[start+half:][:half]
			for i, a := range low {
				low[i], high[i] = a+high[i], a-high[i]
			}
		}
	}
}

// ApplyInverse reverses Apply for a rotation whose unit is 1.
func (r *Rotation) ApplyInverse(values []float32) {
	window := len(r.factors[0])
	for round := rotationRounds - 1; round >= 0; round-- {
		part := values[round%2*(len(values)-window):][:window]
		transformHadamard(part, unitFactors[:window])
		multiplyValues(part, r.factors[round])
	}
}

func multiplyValues(values, factors []float32) {
	for i := multiplySIMD(values, factors[:len(values)]); i < len(values); i++ {
		values[i] *= factors[i]
	}
}

var unitFactors = slices.Repeat([]float32{1}, MaxDimensions)
