package hnsw

// locationWidth is the beam of the search for the surroundings of a slot that is not linked.
const locationWidth = 16

// isWordLinked reports whether the slots of a bitset word get edges.
func isWordLinked(wordIndex int) bool { return wordIndex%LinkDivisor == 0 }

func isLinked(slot uint32) bool { return isWordLinked(int(slot / slotsPerWord)) }

// locateUnlinkedSlots gives the batch's other slots edges to near ones, by which they choose their cells.
// No edge leads to them, and no sweep repairs theirs.
func (g *Graph) locateUnlinkedSlots() {
	b := &g.batch
	groupCount := (len(b.unlinked) + groupSize - 1) / groupSize
	g.runForEach(groupCount, groupCount/(hintSpeedup*minGroupsPerWorker), func(w *worker, groupIndex int) {
		start := groupIndex * groupSize
		w.locateGroup(b.unlinked[start:min(len(b.unlinked), start+groupSize)], b.unlinkedHints[start:])
	})
	clear(b.unlinkedHints)
	b.unlinked, b.unlinkedHints = b.unlinked[:0], b.unlinkedHints[:0]
}

func (w *worker) locateGroup(slots []uint32, hints []Hint) {
	var buffer [groupSize]*traversal
	group := buffer[:0]
	for i, slot := range slots {
		l := &w.linkers[i]
		if hint := hints[i]; len(hint) > 1 && hint[0] == w.codes.ComputeSlotHash(slot) {
			seeds := w.duplicates.appendFound(l.hintBuffer[:0], hint[1:min(len(hint), 1+locationWidth)])
			if len(seeds) >= minFinalHintLength {
				w.edges.getRow(slot, 0).setEdges(seeds)
				continue
			}
		}
		l.begin(searchPlan{
			source: slot, upperWidth: upperBeamWidth, width: locationWidth,
			remainingVisits: maxLinkVisits, prefixLength: w.prefix.getLength(),
		})
		group = append(group, &l.traversal)
	}
	for layer := w.getTopLayer(); layer >= 0 && len(group) > 0; layer-- {
		searchLayer(group, layer)
	}
	for _, t := range group {
		targets := w.remaining[:0]
		for _, item := range t.beam.items {
			targets = append(targets, item.getSlot())
		}
		w.edges.getRow(t.source, 0).setEdges(targets)
	}
}
