package slotcodes

import (
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/vector/shortcode"
)

// recentAnchors holds the anchors that dense codes have used last. The rounding errors of nearly equal points are
// correlated, so a code relative to the origin gets only others of that kind as its neighbors, and would never inherit
// the anchor of its group. See journal/near-copies.md.
type recentAnchors struct {
	ids   [16]atomic.Uint32
	count atomic.Uint32
}

func (r *recentAnchors) appendIDs(ids []shortcode.AnchorID) []shortcode.AnchorID {
	for i := range min(r.count.Load(), uint32(len(r.ids))) {
		ids = append(ids, shortcode.AnchorID(r.ids[i].Load()))
	}
	return ids
}

// addID replaces the oldest entry, unless id is present. Calls may overlap.
func (r *recentAnchors) addID(id shortcode.AnchorID) {
	for i := range r.ids {
		if r.ids[i].Load() == uint32(id) {
			return
		}
	}
	r.ids[(r.count.Add(1)-1)%uint32(len(r.ids))].Store(uint32(id))
}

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
// result resolves a dense group much better than the first code, which has chosen the slot's edges.
func (e *Encoder) RefineSlot(slot uint32, code *Code, surroundings Surroundings) (needsRelink bool) {
	const minRelinkGain = 2
	short := e.table.short
	firstError := short.GetSlotError(slot)
	e.setPoint(&e.point, code)
	e.encodePoint(slot, surroundings, short.GetSlotAnchor(slot))
	if !short.IsSlotDense(slot) {
		return false
	}
	e.table.denseAnchors.addID(short.GetSlotAnchor(slot))
	return minRelinkGain*short.GetSlotError(slot) < firstError
}

// encodePoint also considers the anchors of extraCandidates.
func (e *Encoder) encodePoint(slot uint32, surroundings Surroundings, extraCandidates ...shortcode.AnchorID) {
	// With fewer 4-bit neighbors, as early in a conversion, all anchors are candidates.
	const minShortNeighbors = 3
	t, shortCount := e.table, 0
	e.candidates = append(e.candidates[:0], extraCandidates...)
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
