package slotcodes

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

// Query is an embedding in the formats of its table's codes. Its zero value is ready for use.
type Query struct {
	embedding []float32
	// Each format is computed on first use, because a conversion may begin during a search.
	hasInt8, hasShort bool
	int8Query         vector.Query
	short             *shortcode.Query
	partition         slotPartition
}

// EncodeQuery stores embedding in query, reusing its buffers. embedding must not change while query is in use.
func (t *Table) EncodeQuery(query *Query, embedding []float32) error {
	query.embedding, query.hasInt8, query.hasShort = embedding, t.shortLimit.Load() == 0, false
	if query.hasInt8 {
		return t.int8Codes.EncodeQuery(&query.int8Query, embedding)
	}
	return t.validateEmbedding(embedding)
}

func (t *Table) getInt8Query(query *Query) *vector.Query {
	if !query.hasInt8 {
		requireValidQuery(t.int8Codes.EncodeQuery(&query.int8Query, query.embedding))
		query.hasInt8 = true
	}
	return &query.int8Query
}

func (t *Table) getShortQuery(query *Query) *shortcode.Query {
	if !query.hasShort {
		if query.short == nil {
			query.short = &shortcode.Query{}
		}
		requireValidQuery(t.short.EncodeQuery(query.short, query.embedding))
		query.hasShort = true
	}
	return query.short
}

func requireValidQuery(err error) {
	if err != nil {
		panic(fmt.Sprintf("query has changed since EncodeQuery: %v", err))
	}
}

// GetCenterID returns the center of int8 codes that query is near. It is 0 if there is none, or a conversion has begun.
func (t *Table) GetCenterID(query *Query) uint8 {
	if t.shortLimit.Load() > 0 {
		return 0
	}
	return query.int8Query.GetCenterID()
}

// ComputeDistances stores the approximate distance from query to each of slots, in the units of vector.ComputeDistance.
// That of a 4-bit code is a statistical lower bound, so a search ranks no coarse code behind the fine ones.
func (t *Table) ComputeDistances(query *Query, slots []uint32, distances []float32) {
	t.estimateDistances(query, slots, shortcode.BoundErrors, distances)
}

func (t *Table) estimateDistances(query *Query, slots []uint32, errorCount float64, distances []float32) {
	measureShort := func(slots []uint32, distances []float32) {
		t.short.EstimateDistances(t.getShortQuery(query), slots, errorCount, distances)
	}
	measureInt8 := func(slots []uint32, distances []float32) {
		t.int8Codes.ComputeDistances(t.getInt8Query(query), slots, distances)
	}
	switch t.shortLimit.Load() {
	case 0:
		measureInt8(slots, distances)
	case AllSlots:
		measureShort(slots, distances)
	default:
		t.measureByFormat(&query.partition, slots, distances, measureShort, measureInt8)
	}
}

// ComputeLowerBounds stores, for each of slots, a value that is at most the exact distance from query to any embedding
// with that slot's code.
func (t *Table) ComputeLowerBounds(query *Query, slots []uint32, bounds []float32) {
	if t.shortLimit.Load() == 0 {
		t.int8Codes.ComputeLowerBounds(t.getInt8Query(query), slots, bounds)
		return
	}
	t.measureByFormat(&query.partition, slots, bounds, func(slots []uint32, bounds []float32) {
		t.short.ComputeLowerBounds(t.getShortQuery(query), slots, bounds)
	}, func(slots []uint32, bounds []float32) {
		t.int8Codes.ComputeLowerBounds(t.getInt8Query(query), slots, bounds)
	})
}

// EstimateErrorMargin takes a result of ComputeDistances for slot. For an int8 code, it returns by how much the exact
// distance may plausibly be lower. For a 4-bit code, it returns by how much it is expected to be higher.
func (t *Table) EstimateErrorMargin(query *Query, slot uint32, distance float32) float32 {
	if !t.IsSlotShort(slot) {
		return t.int8Codes.EstimateErrorMargin(t.getInt8Query(query), slot, distance)
	}
	// The upper bound gives the margin also where the lower one is clamped at 0.
	slots, estimate, upperBound := [1]uint32{slot}, [1]float32{}, [1]float32{}
	t.short.EstimateDistances(t.getShortQuery(query), slots[:], 0, estimate[:])
	t.short.EstimateDistances(query.short, slots[:], -shortcode.BoundErrors, upperBound[:])
	return vector.RoundDistance(float64(upperBound[0]) - float64(estimate[0]) + t.int8Codes.ComputeResolution(distance))
}
