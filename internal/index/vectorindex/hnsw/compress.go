package hnsw

import "slices"

// CompressCodes reports whether the graph has 4-bit codes: see slotcodes.Table.Compress. It must not overlap any other
// method, a Searcher or a Checkpoint.
func (g *Graph) CompressCodes(queries [][]float32) (isCompressed bool, err error) {
	var slots []uint32
	for wordIndex := range g.slots.getWordCount() {
		slots = slices.AppendSeq(slots, iterateSlots(wordIndex, g.slots.occupied.words[wordIndex].Load()))
	}
	if isCompressed, err = g.codes.Compress(slots, g.slots.getCount(), queries); isCompressed {
		g.prefix.initialize(g.codes)
		g.batch.encoded = nil
	}
	return isCompressed, err
}
