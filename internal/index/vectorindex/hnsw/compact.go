package hnsw

// maxTruncatedSlots keeps a call of Truncate within about a millisecond.
const maxTruncatedSlots = 16 << 10

// CopyHighestSlots inserts the codes of up to maxCount live slots from slotLimit on again, in free slots below
// slotLimit. The caller deletes the sources before any other writer method, which also invalidates the copies' slice.
// All codes must have one format.
func (g *Graph) CopyHighestSlots(slotLimit, maxCount int) (sources, copies []uint32) {
	b := &g.batch
	b.newSlots, b.hints = b.newSlots[:0], b.hints[:0]
	b.freeSlots = g.slots.appendFree(b.freeSlots[:0], maxCount)
	g.slots.liveLimit = g.slots.live.findLimit(0, min(g.slots.liveLimit, g.slots.getCount()))
	source := g.slots.liveLimit
	for _, slot := range b.freeSlots {
		source = g.slots.live.findLimit(slotLimit, source) - 1
		if source < slotLimit || int(slot) >= slotLimit {
			break
		}
		g.codes.CopySlot(uint32(source), slot)
		g.initializeSlot(slot)
		g.duplicates.add(slot)
		sources, b.newSlots, b.hints = append(sources, uint32(source)), append(b.newSlots, slot), append(b.hints, nil)
	}
	if len(sources) > 0 {
		g.publishNewSlots()
		g.coarse.addCopies(sources, b.newSlots)
	}
	return sources, b.newSlots
}

// Truncate removes some of the free slots at the end, down to minSlotCount, and releases their memory.
// It reports whether there were any. A stale edge to a removed slot is like one to a free slot, because
// released memory reads as zero.
func (g *Graph) Truncate(minSlotCount int) bool {
	oldCount := g.slots.getCount()
	slotCount := g.slots.occupied.findLimit(max(1, minSlotCount, oldCount-maxTruncatedSlots), oldCount)
	if slotCount == oldCount || g.reachability.activeCount > 0 {
		return false
	}
	g.slots.truncate(slotCount)
	g.duplicates.shrink(slotCount)
	g.reachability.shrink(slotCount)
	g.edges.shrink(slotCount)
	g.codes.Shrink(slotCount)
	return true
}
