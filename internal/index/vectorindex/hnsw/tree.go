package hnsw

import "slices"

// A spanning tree on layer 0 keeps every live slot reachable. Each unretired
// slot except the root has an in-edge, marked with treeFlag, from a slot that
// precedes it. The order is fixed, so a parent can be replaced without a cycle
// check. Pruning never removes a tree edge.

// getMaxChildren limits a slot's unretired children. Its retired children are
// limited likewise, so all tree edges fit in a row.
func (r edgeRow) getMaxChildren() int { return r.getCapacity() / 2 }

// attachToTree gives child, which is not the root, a parent: the first suitable
// one of candidates if there is any, otherwise a neighbor's neighbor or a near slot of a higher layer.
// It overwrites the worker's first linker after reading candidates.
func (w *worker) attachToTree(child uint32, candidates []candidate) {
	if w.attachToFirst(child, candidates) || w.attachToSecondNeighbor(child) {
		return
	}
	l := &w.linkers[0]
	l.prepareLink(child, admitLive, nil)
	l.searchDownTo(l.targetLayer + 1)
	if !w.attachToFirst(child, l.beam.items) {
		root, _ := w.getEntries()
		w.attachBelow(root, child)
	}
}

func (w *worker) attachToSecondNeighbor(child uint32) bool {
	var (
		neighborBuffer, targetBuffer edgeBuffer
		rankedBuffer                 [maxDegree]candidate
	)
	layer := w.edges.getLevel(child)
	for _, neighbor := range w.edges.getRow(child, layer).loadTargets(&neighborBuffer) {
		targets := w.edges.getRow(neighbor, layer).loadTargets(&targetBuffer)
		if w.attachToFirst(child, w.appendRankedParents(rankedBuffer[:0], child, targets, w.codes.GetCodeLength())) {
			return true
		}
	}
	return false
}

// appendRankedParents appends those of slots that can adopt child, nearest first, and overwrites slots.
// The copy outlives the pruning of a full parent, which also ranks slots.
func (w *worker) appendRankedParents(ranked []candidate, child uint32, slots []uint32, prefixLength int) []candidate {
	slots = slices.DeleteFunc(slots, func(slot uint32) bool { return !w.canAdopt(slot, child) })
	return append(ranked, w.rankTargets(child, slots, prefixLength)...)
}

// reattachToTree gives child a parent among its own neighbors, if possible. The sweep has loaded many of their
// code prefixes, so those rank them.
func (w *worker) reattachToTree(child uint32) {
	var (
		decoded edgeBuffer
		buffer  [2 * maxDegree]uint32
	)
	targets := append(buffer[:0], w.edges.getRow(child, 0).loadTargets(&decoded)...)
	if level := w.edges.getLevel(child); level > 0 {
		targets = append(targets, w.edges.getRow(child, level).loadTargets(&decoded)...)
	}
	var rankedBuffer [len(buffer)]candidate
	w.attachToTree(child, w.appendRankedParents(rankedBuffer[:0], child, targets, w.prefix.getLength()))
}

func (w *worker) canAdopt(parent, child uint32) bool {
	return w.slots.isUnretired(parent) && w.edges.precedes(parent, child)
}

func (w *worker) attachToFirst(child uint32, candidates []candidate) bool {
	for _, item := range candidates {
		if parent := item.getSlot(); w.canAdopt(parent, child) && w.tryAdopt(parent, child) {
			return true
		}
	}
	return false
}

func (w *worker) tryAdopt(parent, child uint32) bool {
	defer w.edges.lockRow(parent, 0).unlock()
	return w.tryAdoptLocked(parent, child) == NoSlot
}

// tryAdoptLocked adds a tree edge and returns NoSlot. If parent has its most
// children already, it returns a pseudo-random one of them instead.
func (w *worker) tryAdoptLocked(parent, child uint32) uint32 {
	var buffer edgeBuffer
	row, siblings := w.edges.getRow(parent, 0), buffer[:0]
	w.removeStaleEdges(row)
	treeEdgeCount := 0
	for _, edge := range row.loadEdges(&buffer) {
		treeEdgeCount += convertToInt(edge&treeFlag != 0)
		if edge == child|treeFlag {
			w.reachability.rescanSlot(parent)
			return NoSlot
		}
		if edge&treeFlag != 0 && !w.slots.retired.contains(edge&^treeFlag) {
			siblings = append(siblings, edge&^treeFlag)
		}
	}
	if len(siblings) >= row.getMaxChildren() {
		return siblings[mixBits(uint64(parent)<<32|uint64(child))>>32%uint64(len(siblings))]
	}
	if treeEdgeCount >= row.getMaxChildren() && w.sweep.isLocal {
		// Its retired children would count as unretired again once their slots are reused.
		w.sweep.overfullParents.push(parent)
	}
	w.addEdgeLocked(parent, 0, child|treeFlag)
	w.reachability.rescanSlot(parent)
	return NoSlot
}

// attachBelow attaches child in the subtree of parent, which precedes it. Like
// an insertion into a heap, it always succeeds: each step moves to a later parent.
func (w *worker) attachBelow(parent, child uint32) {
	for child != NoSlot {
		parent, child = w.adoptOrDescend(parent, child)
	}
}

// adoptOrDescend returns the pair that remains to be attached, if any.
func (w *worker) adoptOrDescend(parent, child uint32) (nextParent, nextChild uint32) {
	defer w.edges.lockRow(parent, 0).unlock()
	sibling := w.tryAdoptLocked(parent, child)
	if sibling == NoSlot {
		return NoSlot, NoSlot
	}
	if w.edges.precedes(sibling, child) {
		return sibling, child
	}
	row := w.edges.getRow(parent, 0)
	var buffer edgeBuffer
	edges := row.loadEdges(&buffer)
	edges[findTarget(edges, sibling)] = sibling
	row.setEdges(edges)
	w.tryAdoptLocked(parent, child)
	return child, sibling
}

// findRoot returns the unretired slot that precedes all others, or NoSlot.
func (g *Graph) findRoot() uint32 {
	root, rootLevel := NoSlot, -1
	for wordIndex := range g.slots.getWordCount() {
		for slot := range iterateSlots(wordIndex, g.slots.getUnretiredWord(wordIndex)) {
			if level := g.edges.getLevel(slot); level > rootLevel {
				root, rootLevel = slot, level
			}
		}
	}
	return root
}
