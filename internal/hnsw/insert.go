package hnsw

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/vector"
)

// minGroupsPerWorker makes a worker's share outweigh the cost of waking it.
const minGroupsPerWorker = 4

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
			g.workers[0].linkSlot(slot, 0)
			g.workers[0].attachBelow(slot, root)
		}
		g.setEntries(slot, retiredRoot)
	}
	groupCount := (len(others) + groupSize - 1) / groupSize
	// A search cannot find the slots that are still being linked, so it starts from them too.
	windowSize := groupSize * max(1, min(len(g.workers), groupCount/minGroupsPerWorker))
	g.runForEach(groupCount, minGroupsPerWorker, func(w *worker, groupIndex int) {
		start := groupIndex * groupSize
		linkers := w.linkers[:min(groupSize, len(others)-start)]
		for i := range linkers {
			linkers[i].prepareLink(others[start+i], admitLive, others[max(0, start+i-windowSize):start+i])
		}
		w.linkGroup(linkers, 0)
		for i := range linkers {
			w.attachToTree(linkers[i].source, linkers[i].beam.items)
		}
	})
}
