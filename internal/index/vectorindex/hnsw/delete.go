package hnsw

import "slices"

// Delete turns live slots into tombstones, which searches traverse but do not
// return. It ignores a slot that is not live.
func (g *Graph) Delete(slots ...uint32) {
	for ; len(slots) > 0; slots = slots[min(len(slots), lookupCount):] {
		g.deleteGroup(slots[:min(len(slots), lookupCount)])
	}
}

// deleteGroup overlaps the cache misses of up to lookupCount deletes.
func (g *Graph) deleteGroup(slots []uint32) {
	var buffer, hashes [lookupCount]uint32
	liveSlots := slices.DeleteFunc(append(buffer[:0], slots...), func(slot uint32) bool { return !g.IsLive(slot) })
	g.codes.PrefetchHashes(liveSlots)
	for i, slot := range liveSlots {
		hashes[i] = g.codes.ComputeSlotHash(slot)
	}
	g.duplicates.prefetchLinks(liveSlots, hashes[:len(liveSlots)])
	for i, slot := range liveSlots {
		// A slot may occur twice.
		if g.slots.live.contains(slot) {
			g.duplicates.remove(slot, hashes[i])
			g.slots.markDeleted(slot)
		}
	}
}
