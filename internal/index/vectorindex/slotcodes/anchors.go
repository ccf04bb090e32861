package slotcodes

import "slices"

// Surroundings are slots near one that gets a 4-bit code.
type Surroundings struct {
	// The anchors of Neighbors are the candidates for its own.
	Neighbors []uint32
	// The mean of Sample, unless it is empty, is proposed as a new anchor.
	Sample []uint32
	// SlotCount is that of the table.
	SlotCount int
}

// RefineSlot follows SetCode for a 4-bit code, and encodes it again relative to a near anchor. It reports whether the
// result resolves a group that the first code did not.
func (e *Encoder) RefineSlot(slot uint32, code *Code, surroundings Surroundings) (hasBecomeDense bool) {
	short := e.table.short
	wasDense := short.IsSlotDense(slot)
	e.setPoint(&e.point, code)
	e.encodePoint(slot, surroundings)
	if e.denseAnchors = e.denseAnchors[:0]; short.IsSlotDense(slot) {
		e.denseAnchors = append(e.denseAnchors, short.GetSlotAnchor(slot))
	}
	return len(e.denseAnchors) > 0 && !wasDense
}

func (e *Encoder) encodePoint(slot uint32, surroundings Surroundings) {
	// With fewer 4-bit neighbors, as early in a conversion, all anchors are candidates.
	const minShortNeighbors = 3
	t, shortCount := e.table, 0
	e.candidates = e.candidates[:0]
	for _, neighbor := range surroundings.Neighbors {
		if t.IsSlotShort(neighbor) {
			e.candidates = append(e.candidates, t.short.GetSlotAnchor(neighbor))
			shortCount++
		}
	}
	if shortCount < minShortNeighbors {
		e.candidates = append(e.candidates, t.short.FindAnchor(&e.point))
	}
	if len(surroundings.Sample) > 0 {
		e.averageSample(surroundings.Sample)
		e.candidates = append(e.candidates, t.short.ProposeAnchor(&e.mean, e.candidates, surroundings.SlotCount))
	}
	slices.Sort(e.candidates)
	t.short.Encode(slot, &e.point, slices.Compact(e.candidates))
}

func (e *Encoder) averageSample(slots []uint32) {
	t := e.table
	e.mean.Reset(&e.point)
	for _, slot := range slots {
		if t.IsSlotShort(slot) {
			t.short.AddSlot(&e.mean, slot)
		} else {
			e.setPoint(&e.sample, &Code{int8Code: t.int8Codes.GetCode(slot)})
			e.mean.AddPoint(&e.sample)
		}
	}
}
