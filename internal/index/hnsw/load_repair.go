package hnsw

import (
	"slices"
)

// restoreInvariants rebuilds the duplicate index and the spanning tree. It
// borrows the reached bitset for the slots that have a parent.
func (g *Graph) restoreInvariants() {
	root, wordCount := g.findRoot(), g.slots.getWordCount()
	if root == NoSlot {
		return
	}
	g.setEntries(root, NoSlot)
	hasParent := &g.reachability.reached
	hasParent.add(root)
	// Task 0 rebuilds the duplicate index, and each other task validates some words.
	taskCount := 1 + (wordCount+minWordsPerWorker-1)/minWordsPerWorker
	g.runForEach(taskCount, wordCount/minWordsPerWorker, func(_ *worker, task int) {
		if task == 0 {
			g.rebuildDuplicates()
			return
		}
		for wordIndex := (task - 1) * minWordsPerWorker; wordIndex < min(wordCount, task*minWordsPerWorker); wordIndex++ {
			for slot := range iterateSlots(wordIndex, g.slots.getUnretiredWord(wordIndex)) {
				for layer := range g.edges.getLevel(slot) + 1 {
					g.validateRow(slot, layer, hasParent)
				}
			}
		}
	})
	g.runForEach(wordCount, wordCount/minWordsPerWorker, func(w *worker, wordIndex int) {
		for slot := range iterateSlots(wordIndex, g.slots.getUnretiredWord(wordIndex)&^hasParent.words[wordIndex].Load()) {
			w.relinkOrphan(slot)
		}
	})
}

func (g *Graph) rebuildDuplicates() {
	for wordIndex := range g.slots.getWordCount() {
		for slot := range iterateSlots(wordIndex, g.slots.live.words[wordIndex].Load()) {
			g.duplicates.add(slot)
		}
	}
}

// validateRow drops the edges that lead to no other slot of the layer or that
// repeat, and clears the tree flags that violate the tree's invariants.
func (g *Graph) validateRow(slot uint32, layer int, hasParent *bitset) {
	var buffer, targetBuffer edgeBuffer
	row := g.edges.getRow(slot, layer)
	kept, targets, childCount := buffer[:0], targetBuffer[:0], 0
	// A target can repeat only if its low byte does.
	var hasLowByte [256]bool
	isChanged := false
	for _, edge := range row.loadEdges(&buffer) {
		target := edge &^ treeFlag
		if target == slot || int(target) >= g.slots.getCount() || !g.slots.occupied.contains(target) ||
			layer > 0 && g.edges.getLevel(target) < layer || hasLowByte[uint8(target)] && slices.Contains(targets, target) {
			isChanged = true
			continue
		}
		hasLowByte[uint8(target)] = true
		if edge != target && layer == 0 && childCount < row.getMaxChildren() && g.edges.precedes(slot, target) && hasParent.add(target) {
			childCount++
		} else if edge != target {
			edge, isChanged = target, true
		}
		kept, targets = append(kept, edge), append(targets, target)
	}
	if isChanged {
		row.setEdges(kept)
	}
}

// relinkOrphan restores the in-edges of a slot, which are typically missing
// because it was inserted after its neighbors were copied. A tombstone needs only a parent.
func (w *worker) relinkOrphan(slot uint32) {
	var buffer edgeBuffer
	for layer := 0; layer <= w.edges.getLevel(slot) && w.slots.live.contains(slot); layer++ {
		for _, target := range w.edges.getRow(slot, layer).loadTargets(&buffer) {
			w.addEdges(target, layer, slot)
		}
	}
	w.reattachToTree(slot)
}
