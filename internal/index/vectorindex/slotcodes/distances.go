package slotcodes

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

// Query is an embedding in the present format of its table. Its zero value is ready for use.
type Query struct {
	int8Query vector.Query
	// short is nil for a table of int8 codes.
	short     *shortcode.Query
	distances []float64
}

// EncodeQuery stores embedding in query, reusing its buffers. embedding must not change while query is in use.
func (t *Table) EncodeQuery(query *Query, embedding []float32) error {
	if t.short == nil {
		return t.int8Codes.EncodeQuery(&query.int8Query, embedding)
	}
	if query.short == nil {
		*query = Query{short: &shortcode.Query{}}
	}
	return t.short.EncodeQuery(query.short, embedding)
}

// GetCenterID returns the center of int8 codes that the query is near, or 0.
func (q *Query) GetCenterID() uint8 { return q.int8Query.GetCenterID() }

func (q *Query) getDistances(count int) []float64 {
	q.distances = slices.Grow(q.distances[:0], count)[:count]
	return q.distances
}

// ComputeDistances stores the approximate distance from query to each of slots, in the units of vector.ComputeDistance.
func (t *Table) ComputeDistances(query *Query, slots []uint32, distances []float32) {
	if t.short == nil {
		t.int8Codes.ComputeDistances(&query.int8Query, slots, distances)
		return
	}
	t.short.EstimateDistances(query.short, slots, 0, query.getDistances(len(slots)))
	for i, distance := range query.distances {
		distances[i] = vector.RoundDistance(distance)
	}
}

// ComputeLowerBounds stores, for each of slots, a value that is at most the exact distance from query to any embedding
// with that slot's code.
func (t *Table) ComputeLowerBounds(query *Query, slots []uint32, bounds []float32) {
	if t.short == nil {
		t.int8Codes.ComputeLowerBounds(&query.int8Query, slots, bounds)
		return
	}
	t.short.ComputeLowerBounds(query.short, slots, query.getDistances(len(slots)))
	for i, bound := range query.distances {
		bounds[i] = vector.RoundLowerBound(bound)
	}
}

// EstimateErrorMargin returns by how much the exact distance may plausibly be below distance, which is a result of
// ComputeDistances for slot.
func (t *Table) EstimateErrorMargin(query *Query, slot uint32, distance float32) float32 {
	if t.short == nil {
		return t.int8Codes.EstimateErrorMargin(&query.int8Query, slot, distance)
	}
	var estimate, bound [1]float64
	t.short.EstimateDistances(query.short, []uint32{slot}, 0, estimate[:])
	t.short.EstimateDistances(query.short, []uint32{slot}, shortcode.BoundErrors, bound[:])
	return vector.RoundDistance(max(0, estimate[0]-float64(vector.RoundLowerBound(bound[0]))))
}

// ComputeLinkDistances stores the distances from source to slots by which a graph chooses neighbors.
func (t *Table) ComputeLinkDistances(source uint32, slots []uint32, distances []float32) {
	if t.short != nil {
		t.short.ComputeLinkDistances(source, slots, distances)
	} else {
		t.int8Codes.ComputeLinkDistances(source, slots, distances)
	}
}

// EstimateLinkDistances estimates the results of ComputeLinkDistances from prefixLength components.
func (t *Table) EstimateLinkDistances(source uint32, slots []uint32, prefixLength int, distances []float32) {
	if t.short != nil {
		t.short.ComputeLinkDistances(source, slots, distances)
	} else {
		t.int8Codes.EstimateLinkDistances(source, slots, prefixLength, distances)
	}
}
