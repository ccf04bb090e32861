package hnsw

import (
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/vector"
)

const (
	// constructionWidth is the beam of the search for a slot's neighbors.
	constructionWidth = 48
	// maxLinkVisits bounds that search in a region that is mostly tombstones.
	maxLinkVisits = 6000
	// minInsertsPerWorker makes a worker's share outweigh the cost of waking it.
	minInsertsPerWorker = 24
)

// insertBatch is the scratch memory of InsertBatch.
type insertBatch struct {
	code     vector.Code
	newSlots []uint32
}

// InsertBatch links each embedding and stores its slot in slots. An embedding
// with the code of a live slot, or of an earlier one in the batch, gets that
// slot. The graph counts no references. On an error, such as
// memory.ErrExhausted, nothing is inserted.
func (g *Graph) InsertBatch(embeddings [][]float32, slots []uint32) error {
	if len(slots) < len(embeddings) {
		return fmt.Errorf("slots has length %d, expected at least %d", len(slots), len(embeddings))
	}
	g.batch.newSlots = g.batch.newSlots[:0]
	for i, embedding := range embeddings {
		var err error
		if slots[i], err = g.assignSlot(embedding); err != nil {
			for _, slot := range g.batch.newSlots {
				g.duplicates.remove(slot)
				g.slots.cancelAllocation(slot)
			}
			return fmt.Errorf("insert embedding %d of %d: %w", i, len(embeddings), err)
		}
	}
	for _, slot := range g.batch.newSlots {
		g.slots.markLive(slot)
	}
	g.linkNewSlots(g.batch.newSlots)
	return nil
}

// assignSlot returns the slot that has the code of embedding, allocating one
// without edges if there is none.
func (g *Graph) assignSlot(embedding []float32) (uint32, error) {
	if err := g.codes.Encode(&g.batch.code, embedding); err != nil {
		return NoSlot, err
	}
	if slot := g.duplicates.find(&g.batch.code); slot != NoSlot {
		return slot, nil
	}
	slot := g.slots.findFree()
	if int(slot) == g.slots.getCount() {
		if err := g.addSlot(); err != nil {
			return NoSlot, err
		}
	}
	g.slots.occupied.add(slot)
	g.slots.generations.Items[slot].Add(1)
	g.codes.SetCode(slot, &g.batch.code)
	for layer := range g.edges.getLevel(slot) + 1 {
		g.edges.getRow(slot, layer).setEdges(nil)
	}
	g.duplicates.add(slot)
	g.reachability.forgetSlot(slot)
	g.batch.newSlots = append(g.batch.newSlots, slot)
	return slot, nil
}

// linkNewSlots first links the slots that replace the root, so that the root is
// constant while the others are linked in parallel. It reorders newSlots.
func (g *Graph) linkNewSlots(newSlots []uint32) {
	others := newSlots[:0]
	for _, slot := range newSlots {
		root, retiredRoot := g.getEntries()
		if root != NoSlot && g.edges.precedes(root, slot) {
			others = append(others, slot)
			continue
		}
		if root != NoSlot {
			g.workers[0].linkSlot(slot, 0, nil)
			g.workers[0].attachBelow(slot, root)
		}
		g.setEntries(slot, retiredRoot)
	}
	g.runForEach(len(others), minInsertsPerWorker, func(w *worker, index int) {
		// A search cannot find the slots that other workers are still linking.
		concurrentSlots := others[max(0, index-2*(len(g.workers)-1)):index]
		w.linkSlot(others[index], 0, concurrentSlots)
		w.attachToTree(others[index], w.traversal.beam.items)
	})
}

// linkSlot searches for the neighbors of slot on its layers down to
// lowestLayer, and adds edges in both directions. The search of layer 0 also
// starts from extraSeeds. The last layer's candidates remain in the beam.
func (w *worker) linkSlot(slot uint32, lowestLayer int, extraSeeds []uint32) {
	// Where live slots are too sparse to find, tombstones serve as neighbors
	// until a sweep replaces them.
	if !w.linkToAdmitted(slot, lowestLayer, extraSeeds, admitLive) {
		w.linkToAdmitted(slot, lowestLayer, extraSeeds, admitUnretired)
	}
	w.traversal.releaseLargeBuffers()
}

// linkToAdmitted reports false if a search ran out of visits.
func (w *worker) linkToAdmitted(slot uint32, lowestLayer int, extraSeeds []uint32, admission admission) bool {
	t, level := &w.traversal, w.edges.getLevel(slot)
	w.code = w.codes.GetCode(slot)
	t.begin(&w.code, maxLinkVisits*(level+1))
	if admission == admitLive {
		t.descend(level, admitAll)
	} else {
		t.descend(level, admission)
	}
	// Lower layers are linked first, so that a search that finds slot on one
	// layer can continue from it on the next.
	var (
		buffers   [layerCount][baseDegree]uint32
		neighbors [layerCount][]uint32
		complete  bool
	)
	for layer := level; layer >= lowestLayer; layer-- {
		if layer == 0 {
			t.seeds = append(t.seeds, extraSeeds...)
		}
		complete = t.searchLayer(layer, constructionWidth, admission, nil)
		t.beam.items = slices.DeleteFunc(t.beam.items, func(item candidate) bool { return item.getSlot() == slot })
		neighbors[layer] = w.selectNeighbors(buffers[layer][:0], t.beam.items, getDegree(layer))
	}
	for layer := lowestLayer; layer <= level; layer++ {
		w.addEdges(slot, layer, neighbors[layer]...)
		for _, neighbor := range neighbors[layer] {
			w.addEdges(neighbor, layer, slot)
		}
	}
	return complete
}
