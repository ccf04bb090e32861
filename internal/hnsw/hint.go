package hnsw

const (
	// hintExpansionWidth is the number of nearest candidates that a hinted search
	// expands, to find the near slots that the hint's graph did not have yet.
	hintExpansionWidth = 3
	// hintSpeedup is about how many hinted inserts cost as much as one search.
	hintSpeedup = 3
	// MaxHintLength is the largest useful length of a Hint.
	MaxHintLength = maxDegree
)

// Hint names the neighbors that an embedding has in another graph with nearly
// the same embeddings, by the hashes of their codes. It replaces most of the
// search of an insert. See journal/neighbor-hints.md.
type Hint []uint32

// AppendHint appends the neighbors of a live slot to hint.
func (g *Graph) AppendHint(hint Hint, slot uint32) Hint {
	var buffer edgeBuffer
	targets := g.edges.getRow(slot, 0).loadTargets(&buffer)
	g.codes.Prefetch(targets)
	for _, target := range targets {
		if g.slots.live.contains(target) {
			hint = append(hint, g.codes.ComputeSlotHash(target))
		}
	}
	return hint
}

// applyHint starts the prepared search from the slots of hint, unless more than
// a third of them are missing here.
func (l *linker) applyHint(hint Hint) {
	if seeds := l.graph.duplicates.appendFound(l.hintBuffer[:0], hint); 3*len(seeds) >= 2*len(hint) {
		l.hintSeeds = seeds
	}
}
