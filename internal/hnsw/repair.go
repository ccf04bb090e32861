package hnsw

import "slices"

const (
	// replacementTrials is the number of nearest candidates checked for redundancy.
	replacementTrials = 4
	// With fewer than minReplacementCandidates, a repair also reads the rows of
	// adjacent tombstones, up to maxTombstoneRows in all.
	minReplacementCandidates = 3
	maxTombstoneRows         = 16
	// A live slot left with fewer edges than minRepairedDegree by a repair that
	// found no replacement is linked again by a search.
	minRepairedDegree = 8
	// upperRepairsPerSearch is the mean number of local repairs on a slot's upper
	// layers after which a search links them again. Local repair alone slowly
	// disconnects clusters.
	upperRepairsPerSearch = 4
)

// appendUnretired appends the targets of edges that are not retired.
func (w *worker) appendUnretired(slots, edges []uint32) []uint32 {
	for _, edge := range edges {
		if target := edge &^ treeFlag; !w.slots.retired.contains(target) {
			slots = append(slots, target)
		}
	}
	return slots
}

// repairRow repairs every edge of a row that leads to a retired slot, and
// returns their number.
func (w *worker) repairRow(slot uint32, layer int) int {
	var buffer [baseDegree]uint32
	// The lock prevents missing an edge that another worker is moving.
	lock := w.edges.getLock(slot)
	lock.Lock()
	edges := w.edges.getRow(slot, layer).appendEdges(buffer[:0])
	lock.Unlock()
	repairedCount := 0
	for _, edge := range edges {
		if target := edge &^ treeFlag; w.slots.retired.contains(target) {
			w.repairEdge(slot, layer, target)
			repairedCount++
		}
	}
	return repairedCount
}

// repairEdge redirects the edge from slot to retiredSlot, if there is one, to a
// live neighbor of retiredSlot, which gets the reverse edge if it has room.
func (w *worker) repairEdge(slot uint32, layer int, retiredSlot uint32) {
	replacement, needsSearch := w.replaceEdge(slot, layer, retiredSlot)
	if replacement != NoSlot {
		lock := w.edges.getLock(replacement)
		lock.Lock()
		w.edges.getRow(replacement, layer).tryAppend(slot)
		lock.Unlock()
	}
	if needsSearch && w.slots.live.contains(slot) {
		w.linkSlot(slot, layer, nil)
	}
}

func (w *worker) replaceEdge(slot uint32, layer int, retiredSlot uint32) (replacement uint32, needsSearch bool) {
	lock := w.edges.getLock(slot)
	lock.Lock()
	defer lock.Unlock()
	row := w.edges.getRow(slot, layer)
	index, found := row.findTarget(retiredSlot)
	// Until every child has a new parent, tree edges to retired slots are in use.
	if !found || row[index].Load()&treeFlag != 0 && w.sweep.getPhase() == phaseDetach {
		return NoSlot, false
	}
	var edgeBuffer, neighborBuffer [baseDegree]uint32
	edges := row.appendEdges(edgeBuffer[:0])
	neighbors := w.appendUnretired(neighborBuffer[:0], edges)
	w.codes.Prefetch(neighbors)
	replacement = w.chooseReplacement(slot, neighbors, w.collectReplacements(slot, layer, retiredSlot))
	if replacement == NoSlot {
		row.setEdges(slices.Delete(edges, index, index+1))
		return NoSlot, len(neighbors) < minRepairedDegree && len(neighbors) == len(edges)-1
	}
	row[index].Store(replacement)
	return replacement, false
}

// collectReplacements returns live slots other than source that follow
// retiredSlot, directly or through other tombstones. They may repeat.
func (w *worker) collectReplacements(source uint32, layer int, retiredSlot uint32) []uint32 {
	var (
		edgeBuffer      [baseDegree]uint32
		tombstoneBuffer [maxTombstoneRows]uint32
	)
	candidates, tombstones := w.remaining[:0], append(tombstoneBuffer[:0], retiredSlot)
	for i := 0; i < len(tombstones) && len(candidates) < minReplacementCandidates; i++ {
		for _, edge := range w.edges.getRow(tombstones[i], layer).appendEdges(edgeBuffer[:0]) {
			switch target := edge &^ treeFlag; {
			case target == source:
			case w.slots.live.contains(target):
				candidates = append(candidates, target)
			case len(tombstones) < maxTombstoneRows && !slices.Contains(tombstones, target):
				tombstones = append(tombstones, target)
			}
		}
	}
	return candidates
}

// chooseReplacement considers the candidates nearest to slot that are not yet
// its neighbors. It returns the first that is nearer to slot than to all of
// those neighbors, otherwise the nearest, or NoSlot if there is none.
func (w *worker) chooseReplacement(slot uint32, neighbors, candidates []uint32) uint32 {
	measured := w.measureCandidates(slot, candidates)
	fallback, trialCount := NoSlot, 0
	for previous := candidate(0); trialCount < replacementTrials; {
		// Subtraction wraps the candidates up to previous to the largest values.
		gap := noCandidate - previous - 1
		for _, item := range measured {
			gap = min(gap, item-previous-1)
		}
		if previous += gap + 1; previous == noCandidate {
			break
		}
		target := previous.getSlot()
		if slices.Contains(neighbors, target) {
			continue
		}
		limit := previous.getDistance()
		if !slices.ContainsFunc(w.measureSlots(target, neighbors), func(distance float32) bool { return distance < limit }) {
			return target
		}
		if trialCount++; fallback == NoSlot {
			fallback = target
		}
	}
	return fallback
}
