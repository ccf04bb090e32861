package hnsw

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// minWordsPerWorker keeps small graphs on one goroutine while loading.
const minWordsPerWorker = 64

// loadRepair makes a graph of rows that were saved at different moments.
type loadRepair struct {
	*Graph
	// ages says when each slot's rows were saved, and when it was allocated. It is nil for a legacy checkpoint.
	ages []itemlog.Age
	// recent holds the slots that are free or may have been allocated after a row was saved, and damaged
	// those that have lost so many edges that a search must link them again.
	recent, damaged, hasParent bitset
}

// validateEdges drops the invalid edges, and does not use the duplicate index. It returns nil for an empty graph.
func (g *Graph) validateEdges(ages []itemlog.Age) *loadRepair {
	root := g.findRoot()
	if root == NoSlot {
		return nil
	}
	g.setEntries(root, NoSlot)
	r := &loadRepair{Graph: g, ages: ages}
	for _, set := range []*bitset{&r.recent, &r.damaged, &r.hasParent} {
		set.words = make([]atomic.Uint64, g.slots.getWordCount())
	}
	r.hasParent.add(root)
	oldestSaved := uint32(math.MaxUint32)
	for _, age := range ages {
		oldestSaved = min(oldestSaved, age.Saved)
	}
	for slot, age := range ages {
		if age.Changed > oldestSaved {
			r.recent.add(uint32(slot))
		}
	}
	for i := range r.recent.words {
		r.recent.words[i].Or(^g.slots.occupied.words[i].Load())
	}
	r.visitSlots(r.validateSlots)
	return r
}

// relinkSlots completes the spanning tree, and brings old rows up to date. It does nothing if r is nil.
func (r *loadRepair) relinkSlots() {
	if r == nil {
		return
	}
	r.visitSlots(func(w *worker, slots []uint32) {
		for _, slot := range slots {
			r.restoreInEdges(w, slot)
		}
	})
	r.visitSlots(func(w *worker, slots []uint32) {
		for _, slot := range slots {
			if r.damaged.contains(slot) && r.slots.live.contains(slot) {
				w.linkSlot(slot, 0)
			}
		}
	})
}

// visitSlots calls visit for the occupied slots of each bitset word, in parallel.
func (r *loadRepair) visitSlots(visit func(w *worker, slots []uint32)) {
	wordCount := r.slots.getWordCount()
	taskCount := (wordCount + minWordsPerWorker - 1) / minWordsPerWorker
	r.runForEach(taskCount, wordCount/minWordsPerWorker, func(w *worker, task int) {
		buffer := make([]uint32, 0, slotsPerWord)
		for wordIndex := task * minWordsPerWorker; wordIndex < min(wordCount, (task+1)*minWordsPerWorker); wordIndex++ {
			visit(w, slices.AppendSeq(buffer, iterateSlots(wordIndex, r.slots.occupied.words[wordIndex].Load())))
		}
	})
}

// listLiveWords returns a copy of the bitset of live slots.
func (g *Graph) listLiveWords() []uint64 {
	words := make([]uint64, g.slots.getWordCount())
	for i := range words {
		words[i] = g.slots.live.words[i].Load()
	}
	return words
}

// rebuildDuplicates takes a result of listLiveWords.
func (g *Graph) rebuildDuplicates(liveWords []uint64) {
	var buffer, hashes [slotsPerWord]uint32
	for wordIndex, word := range liveWords {
		slots := slices.AppendSeq(buffer[:0], iterateSlots(wordIndex, word))
		for group := range slices.Chunk(slots, lookupCount) {
			for i, slot := range group {
				hashes[i] = g.codes.ComputeSlotHash(slot)
			}
			g.duplicates.addGroup(group, hashes[:len(group)])
		}
	}
}

// isSavedBefore reports whether the rows of slot were saved before target got its code, or lost it.
func (r *loadRepair) isSavedBefore(slot, target uint32) bool {
	return r.recent.contains(target) &&
		(r.ages != nil && r.ages[slot].Saved < r.ages[target].Changed || !r.slots.occupied.contains(target))
}

// validateSlots overlaps the cache misses of isSavedBefore for all edges of slots on layer 0.
func (r *loadRepair) validateSlots(w *worker, slots []uint32) {
	var buffer edgeBuffer
	targets, wordIndexes := w.repairQueue.targets[:0], w.repairQueue.sources[:0]
	lastSlot := uint32(r.slots.getCount() - 1)
	for _, slot := range slots {
		for _, target := range r.edges.getRow(slot, 0).loadTargets(&buffer) {
			target = min(target, lastSlot)
			targets, wordIndexes = append(targets, target), append(wordIndexes, target/slotsPerWord)
		}
	}
	w.repairQueue = repairQueue{sources: wordIndexes, targets: targets}
	vector.PrefetchRows(r.recent.words, 1, wordIndexes)
	vector.PrefetchRows(r.ages, 1, slices.DeleteFunc(targets, func(target uint32) bool { return !r.recent.contains(target) }))
	for _, slot := range slots {
		for layer := range r.edges.getLevel(slot) + 1 {
			r.validateRow(slot, layer)
		}
	}
}

// validateRow drops the edges that lead to no other slot of the layer or to a slot's previous code, or that
// repeat, and clears the tree flags that violate the tree's invariants.
func (r *loadRepair) validateRow(slot uint32, layer int) {
	var buffer, targetBuffer edgeBuffer
	row, slotCount := r.edges.getRow(slot, layer), r.slots.getCount()
	edges := row.loadEdges(&buffer)
	kept, targets, childCount := buffer[:0], targetBuffer[:0], 0
	// A target can repeat only if its low byte does.
	var hasLowByte [256]bool
	isChanged := false
	for _, edge := range edges {
		target := edge &^ treeFlag
		if target == slot || int(target) >= slotCount || r.isSavedBefore(slot, target) ||
			layer > 0 && r.edges.getLevel(target) < layer || hasLowByte[uint8(target)] && slices.Contains(targets, target) {
			isChanged = true
			continue
		}
		hasLowByte[uint8(target)] = true
		if edge != target && layer == 0 && childCount < row.getMaxChildren() &&
			r.edges.precedes(slot, target) && r.hasParent.add(target) {
			childCount++
		} else if edge != target {
			edge, isChanged = target, true
		}
		kept, targets = append(kept, edge), append(targets, target)
	}
	if isChanged {
		row.setEdges(kept)
	}
	if len(kept) < len(edges) && len(kept) < max(minRepairedDegree, len(edges)/2) {
		r.damaged.add(slot)
	}
}

// restoreInEdges adds the edges to slot that its insertion added after its neighbors were saved, and gives it a parent.
// In a legacy checkpoint, only the lack of a parent reveals such a slot.
func (r *loadRepair) restoreInEdges(w *worker, slot uint32) {
	isOrphan := !r.hasParent.contains(slot)
	if r.recent.contains(slot) || r.ages == nil && isOrphan && r.slots.live.contains(slot) {
		var buffer edgeBuffer
		for layer := range r.edges.getLevel(slot) + 1 {
			neighbors := r.edges.getRow(slot, layer).loadTargets(&buffer)
			r.edges.prefetch(neighbors, layer)
			vector.PrefetchRows(r.ages, 1, neighbors)
			for _, neighbor := range neighbors {
				if r.ages == nil || r.isSavedBefore(neighbor, slot) {
					w.addEdges(neighbor, layer, slot)
				}
			}
		}
	}
	if isOrphan {
		w.reattachToTree(slot)
	}
}
