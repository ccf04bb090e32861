package hnsw

import "slices"

const (
	// hintExpansionWidth is the number of nearest candidates that a hinted search
	// expands, to find the near slots that the hint's graph did not have yet.
	hintExpansionWidth = 3
	// A hint of at least minFinalHintLength neighbors needs no search at all, unless
	// more than one in finalHintDivisor of them is missing or recent.
	minFinalHintLength = 4
	finalHintDivisor   = 8
	// Of a partial hint, this many neighbors are looked up.
	partialHintLength = 8
	// hintSpeedup is about how many hinted inserts cost as much as one search.
	hintSpeedup = 3
	// MaxHintLength is the largest useful length of a Hint.
	MaxHintLength = 1 + maxDegree
)

// Hint names an embedding, and then its neighbors in another graph with nearly
// the same embeddings, by the hashes of their codes. It replaces most of the
// search of an insert. See journal/neighbor-hints.md.
type Hint []uint32

// MarkPartial records that the hint's graph shares only a part of its embeddings with the one that will use it.
// The hint then replaces only the search of the upper layers.
func (h Hint) MarkPartial() {
	if len(h) > 0 {
		h[0] = ^h[0]
	}
}

// PrefetchHints starts loading what AppendHint reads for slots.
func (g *Graph) PrefetchHints(slots []uint32) {
	g.codes.PrefetchHashes(slots)
	g.edges.prefetch(slots, 0)
	var buffer edgeBuffer
	for _, slot := range slots {
		g.codes.PrefetchHashes(g.edges.getRow(slot, 0).loadTargets(&buffer))
	}
}

// AppendHint appends the hint of a live slot. Calls may overlap each other.
func (g *Graph) AppendHint(hint Hint, slot uint32) Hint {
	var buffer edgeBuffer
	targets := g.edges.getRow(slot, 0).loadTargets(&buffer)
	hint = append(hint, g.codes.ComputeSlotHash(slot))
	for _, target := range targets {
		if g.slots.live.contains(target) {
			hint = append(hint, g.codes.ComputeSlotHash(target))
		}
	}
	return hint
}

// recentSlots remembers most of the last few thousand new slots, as slot+1.
type recentSlots [8192]uint32

func (r *recentSlots) add(slot uint32) { r[hashKey(slot, len(r))] = slot + 1 }

func (r *recentSlots) countMembers(slots []uint32) (count int) {
	for _, slot := range slots {
		count += convertToInt(r[hashKey(slot, len(r))] == slot+1)
	}
	return count
}

// applyHint starts the prepared search from the slots of hint. It ignores a hint that is for another embedding,
// or of which over a third is recent: the region is then changing so fast that the other graph has probably not
// seen all of it. A hint of which over a third is missing here counts as partial. One with hardly any missing or
// recent slots is final.
func (l *linker) applyHint(hint Hint) {
	g, neighbors := l.graph, hint[1:]
	hash := g.codes.ComputeSlotHash(l.source)
	isPartial := hint[0] == ^hash
	if isPartial {
		neighbors = neighbors[:min(len(neighbors), partialHintLength)]
	} else if hint[0] != hash {
		return
	}
	seeds := g.duplicates.appendFound(l.hintBuffer[:0], neighbors)
	switch recentCount := g.batch.recent.countMembers(seeds); {
	case 3*recentCount > len(seeds):
	case isPartial || 3*len(seeds) < 2*len(neighbors):
		l.entrySeeds = seeds
	default:
		l.hintSeeds = seeds
		l.isHintFinal = len(seeds) >= minFinalHintLength && !slices.Contains(seeds, l.source) &&
			finalHintDivisor*(len(neighbors)-len(seeds)+recentCount) <= len(seeds)
	}
}
