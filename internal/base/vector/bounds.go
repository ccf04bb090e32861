package vector

import "math"

const (
	// maxComponentError bounds the quantization error of one component, in
	// quantization steps. The excess over 0.5 covers floating-point rounding.
	maxComponentError = 0.501
	// roundingMargin bounds the relative error of the float32 scales.
	roundingMargin = 1e-6
)

// Query is an embedding with its plain code, and the error terms that lower bounds need.
type Query struct {
	Code
	embedding     []float32
	hasErrorTerms bool
	errorNorm     float64 // Euclidean norm of the quantization error, in steps
	absoluteSum   float64 // sum of the embedding's magnitudes
	// centerID is not originID if plain codes cannot resolve the query's neighbors.
	centerID uint8
	// Code is too coarse for the plain codes whose scale is below minScale, so their distances are computed from
	// embedding. It is 0 if the table has no such code.
	minScale float32
	// lowersDistances means that the query's neighbors may have codes of very unequal steps.
	lowersDistances bool
	// embeddingSquaredNorm is set for Dot.
	embeddingSquaredNorm float64
}

// GetCenterID returns the center that the query is near, or 0.
func (q *Query) GetCenterID() uint8 { return q.centerID }

// EncodeQuery quantizes embedding into query, reusing the buffer of query.
// embedding must not change while query is in use.
func (t *CodeTable) EncodeQuery(query *Query, embedding []float32) error {
	query.embedding, query.hasErrorTerms = embedding, false
	if err := t.encodePlain(&query.Code, embedding); err != nil {
		return err
	}
	query.centerID = t.findCenter(&query.Code, embedding)
	query.minScale = t.computeMinScale(&query.Code, embedding)
	// An embedding that preceded its center has a plain code. Under Dot, one of any length may be a neighbor.
	// A dominant component of the query may be one that only the fine codes resolve.
	hasDominantComponent := query.minScale > math.MaxFloat32
	query.lowersDistances = query.centerID != originID || (t.metric == Dot || hasDominantComponent) && t.steps.isUnequal()
	if t.metric == Dot {
		query.embeddingSquaredNorm = ComputeProduct(embedding, embedding)
	}
	return nil
}

func (t *CodeTable) computeErrorTerms(query *Query) {
	embedding := query.embedding
	query.hasErrorTerms = true
	var largest, absoluteSum, squaredError float64
	for _, value := range embedding {
		magnitude := math.Abs(float64(value))
		absoluteSum += magnitude
		if magnitude > largest {
			largest = magnitude
		}
	}
	if largest > 0 {
		multiplier := maxComponent / largest
		for i, value := range embedding {
			difference := float64(value)*multiplier - float64(int8(query.components[i]))
			squaredError += difference * difference
		}
	}
	query.absoluteSum = absoluteSum
	query.errorNorm = math.Sqrt(squaredError) + roundingMargin*maxComponent*math.Sqrt(float64(t.dimensions))
}

// ComputeLowerBounds stores, for each of slots, a value that is at most the
// exact distance from the query to any embedding with that slot's code.
func (t *CodeTable) ComputeLowerBounds(query *Query, slots []uint32, bounds []float32) {
	t.computePlainBounds(query, slots, bounds)
	t.measureDecodedSlots(slots, 0, bounds, func(slot uint32, values []float32) float32 {
		return t.computeDecodedBound(query, values, float64(t.GetStep(slot)))
	})
}

// computePlainBounds is ComputeLowerBounds for those of slots that have plain codes.
func (t *CodeTable) computePlainBounds(query *Query, slots []uint32, bounds []float32) {
	if !query.hasErrorTerms {
		t.computeErrorTerms(query)
	}
	if t.derivesScales {
		PrefetchRows(t.scales.Items, 1, slots)
	}
	products := t.computeProducts(&query.Code, slots, bounds)
	maxErrorNorm := maxComponentError * math.Sqrt(float64(t.dimensions))
	queryScale := float64(query.scale)
	for i, slot := range slots {
		scale := float64(t.scales.Items[slot])
		var bound float64
		switch t.metric {
		case Cosine:
			// The triangle inequality holds for chords of the unit sphere, and
			// the cosine distance is half the squared chord.
			distance := 1 - roundingMargin - float64(products[i])*queryScale*scale
			chord := math.Sqrt(2*max(0, distance)) - boundChord(query.errorNorm*queryScale) - boundChord(maxErrorNorm*scale)
			if chord > 0 {
				bound = chord * chord / 2
			}
		case L2:
			errorNorm := (query.errorNorm*queryScale + maxErrorNorm*scale) / maxComponent
			bound = max(0, t.computeEuclidean(&query.Code, slot, products[i])-errorNorm)
		case Dot:
			product := float64(products[i]) + query.errorNorm*math.Sqrt(float64(t.squaredNorms.Items[slot]))
			bound = -scale / maxComponent * (product*queryScale/maxComponent + maxComponentError*query.absoluteSum)
		}
		bounds[i] = RoundLowerBound(bound)
	}
}

// computeDecodedBound returns the lower bound for an extended code that decodes to values.
func (t *CodeTable) computeDecodedBound(query *Query, values []float32, step float64) float32 {
	distance := float64(ComputeDistance(t.metric, query.embedding, values))
	distance -= roundingMargin*math.Abs(distance) + math.SmallestNonzeroFloat32
	componentError, roundingNorm := maxComponentError*step, roundingMargin*computeNorm(values)
	errorNorm := componentError*math.Sqrt(float64(t.dimensions)) + roundingNorm
	switch t.metric {
	case Cosine:
		chord := max(0, math.Sqrt(2*max(0, distance))-boundChord(errorNorm))
		return RoundLowerBound(chord * chord / 2)
	case L2:
		return RoundLowerBound(max(0, distance-errorNorm))
	default:
		return RoundLowerBound(distance - (componentError+roundingNorm)*query.absoluteSum)
	}
}

// boundChord returns an upper bound on the chord of an acute angle, given its sine.
func boundChord(sine float64) float64 { return sine * (1 + sine*sine) }
