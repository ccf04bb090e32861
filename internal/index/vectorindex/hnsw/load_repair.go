package hnsw

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/bulkload"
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

// restoreInvariants fills the duplicate index, drops the invalid edges and completes the spanning tree.
func (g *Graph) restoreInvariants(ages []itemlog.Age) (err error) {
	r, root := &loadRepair{Graph: g, ages: ages}, NoSlot
	concurrent.RunParallelForwardingPanic(2, func(task int) {
		if task == 0 {
			root, err = g.findRoot(), g.rebuildDuplicates()
		} else {
			r.validateEdges()
		}
	})
	if err == nil && root != NoSlot {
		g.setEntries(root, NoSlot)
		r.hasParent.add(root)
		r.relinkSlots()
	}
	return err
}

func (r *loadRepair) validateEdges() {
	for _, set := range []*bitset{&r.recent, &r.damaged, &r.hasParent} {
		set.words = make([]atomic.Uint64, r.slots.getWordCount())
	}
	oldestSaved := uint32(math.MaxUint32)
	for _, age := range r.ages {
		oldestSaved = min(oldestSaved, age.Saved)
	}
	bulkload.RunParts(len(r.ages), len(r.workers), func(start, end int) {
		for slot := start; slot < end; slot++ {
			if r.ages[slot].Changed > oldestSaved {
				r.recent.add(uint32(slot))
			}
		}
	})
	for i := range r.recent.words {
		r.recent.words[i].Or(^r.slots.occupied.words[i].Load())
	}
	r.visitSlots(r.validateSlots)
}

// relinkSlots completes the spanning tree, and brings old rows up to date.
func (r *loadRepair) relinkSlots() {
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

func (g *Graph) rebuildDuplicates() error {
	d := &g.duplicates
	chains := bulkload.Chains{Heads: &d.buckets, ListCount: d.bucketCount, Links: &d.links, ItemCount: g.slots.getCount()}
	return chains.LinkItems(len(g.workers), func(firstSlot int, buckets []uint32) {
		for i := range buckets {
			buckets[i] = uint32(d.bucketCount)
			if slot := uint32(firstSlot + i); g.slots.live.contains(slot) {
				buckets[i] = d.getBucket(g.codes.ComputeSlotHash(slot))
			}
		}
	})
}

// isSavedBefore reports whether the rows of slot were saved before target got its code, or lost it.
func (r *loadRepair) isSavedBefore(slot, target uint32) bool {
	return r.recent.contains(target) &&
		(r.ages != nil && r.ages[slot].Saved < r.ages[target].Changed || !r.slots.occupied.contains(target))
}

// validateSlots overlaps the cache misses of isSavedBefore for all edges of slots on layer 0.
func (r *loadRepair) validateSlots(w *worker, slots []uint32) {
	var buffer edgeBuffer
	recentTargets, count := slices.Grow(w.repairQueue.targets[:0], len(slots)*maxDegree)[:len(slots)*maxDegree], 0
	lastSlot := uint32(r.slots.getCount() - 1)
	for _, slot := range slots {
		for _, target := range r.edges.getRow(slot, 0).loadTargets(&buffer) {
			recentTargets[count] = min(target, lastSlot)
			count += convertToInt(r.recent.contains(recentTargets[count]))
		}
	}
	w.repairQueue.targets = recentTargets[:0]
	vector.PrefetchRows(r.ages, 1, recentTargets[:count])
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
