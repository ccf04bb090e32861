package hnsw

import "slices"

// Delete turns live slots into tombstones, which searches traverse but do not
// return. It ignores a slot that is not live.
func (g *Graph) Delete(slots ...uint32) {
	liveSlots := slices.DeleteFunc(slices.Clone(slots), func(slot uint32) bool { return !g.IsLive(slot) })
	hashes := g.computeHashes(liveSlots)
	for i, slot := range liveSlots {
		if i%lookupCount == 0 {
			end := min(len(liveSlots), i+lookupCount)
			g.duplicates.prefetchLinks(liveSlots[i:end], hashes[i:end])
		}
		// A slot may occur twice.
		if g.slots.live.contains(slot) {
			g.duplicates.remove(slot, hashes[i])
			g.slots.markDeleted(slot)
		}
	}
}

func (g *Graph) computeHashes(slots []uint32) []uint32 {
	hashes := make([]uint32, len(slots))
	g.runParts(len(slots), func(_ *worker, start, end int) {
		for i := start; i < end; i++ {
			if (i-start)%lookupCount == 0 {
				g.codes.Prefetch(slots[i:min(end, i+lookupCount)])
			}
			hashes[i] = g.codes.ComputeSlotHash(slots[i])
		}
	})
	return hashes
}
