package vector

import "slices"

// LinkSource is a point without a slot, as the source of link distances. Its zero value is ready for use.
type LinkSource struct {
	code            Code
	values, scratch []float32
}

// SetLinkSource calls decode for a point in the space of MapQuery, and stores it in source.
func (t *CodeTable) SetLinkSource(source *LinkSource, decode func(values []float32)) {
	if source.values == nil {
		source.values, source.scratch = make([]float32, t.dimensions), make([]float32, t.dimensions)
	}
	decode(source.values)
	if t.encodePlain(&source.code, source.values) != nil {
		// Another goroutine was writing the decoded slot.
		clear(source.values)
		_ = t.encodePlain(&source.code, source.values)
	}
}

// EstimateLinkDistancesFrom is EstimateLinkDistances for a source without a slot.
func (t *CodeTable) EstimateLinkDistancesFrom(source *LinkSource, slots []uint32, prefixLength int, distances []float32) {
	if prefixLength == t.stride {
		t.computeLinkDistancesFromCode(&source.code, slots, distances)
	} else {
		t.estimateLinkDistancesFromCode(&source.code, slots, prefixLength, distances)
	}
	if t.hasExtendedCodes.Load() && slices.ContainsFunc(slots, t.isSlotExtended) {
		t.computeLinkDistancesFromValues(source.values, source.scratch, false, slots, distances)
	}
}
