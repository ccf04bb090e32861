package hnsw

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/vector"
)

// minGroupsPerWorker makes a worker's share outweigh the cost of waking it.
const minGroupsPerWorker = 8

// insertBatch is the scratch memory of InsertBatch.
type insertBatch struct {
	code     vector.Code
	newSlots []uint32
	// hints holds the hint of each of newSlots.
	hints []Hint
	// searched and hinted are the new slots by how they find their neighbors.
	searched, hinted []uint32
	recent           recentSlots
}

// InsertBatch links each embedding and stores its slot in slots. An embedding
// with the code of a live slot, or of an earlier one in the batch, gets that
// slot. The graph counts no references. On an error, such as
// memory.ErrExhausted, nothing is inserted.
//
// hints is nil, or has a possibly empty Hint for each embedding.
func (g *Graph) InsertBatch(embeddings [][]float32, hints []Hint, slots []uint32) error {
	if len(slots) < len(embeddings) {
		return fmt.Errorf("slots has length %d, expected at least %d", len(slots), len(embeddings))
	}
	g.batch.newSlots, g.batch.hints = g.batch.newSlots[:0], g.batch.hints[:0]
	for i, embedding := range embeddings {
		var err error
		if slots[i], err = g.assignSlot(embedding); err != nil {
			for _, slot := range g.batch.newSlots {
				g.duplicates.remove(slot)
				g.slots.cancelAllocation(slot)
			}
			return fmt.Errorf("insert embedding %d of %d: %w", i, len(embeddings), err)
		}
		if len(g.batch.hints) < len(g.batch.newSlots) {
			var hint Hint
			if hints != nil {
				hint = hints[i]
			}
			g.batch.hints = append(g.batch.hints, hint)
		}
	}
	for _, slot := range g.batch.newSlots {
		g.slots.markLive(slot)
		g.batch.recent.add(slot)
	}
	g.linkNewSlots()
	clear(g.batch.hints)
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
	g.slots.generations.Items[slot]++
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
// constant while the others are linked in parallel.
func (g *Graph) linkNewSlots() {
	b := &g.batch
	b.searched, b.hinted = b.searched[:0], b.hinted[:0]
	for i, slot := range b.newSlots {
		switch root, retiredRoot := g.getEntries(); {
		case root == NoSlot:
			g.setEntries(slot, retiredRoot)
		case g.edges.precedes(slot, root):
			g.workers[0].linkSlot(slot, 0)
			g.workers[0].attachBelow(slot, root)
			g.setEntries(slot, retiredRoot)
		case len(b.hints[i]) > 0 && g.edges.getLevel(slot) == 0:
			b.hints[len(b.hinted)] = b.hints[i]
			b.hinted = append(b.hinted, slot)
		default:
			b.searched = append(b.searched, slot)
		}
	}
	searchedCount, hintedCount := countGroups(b.searched), countGroups(b.hinted)
	workerCount := max(1, min(len(g.workers), (searchedCount+hintedCount/hintSpeedup)/minGroupsPerWorker))
	g.runForEach(searchedCount+hintedCount, workerCount, func(w *worker, groupIndex int) {
		if groupIndex < searchedCount {
			w.insertGroup(b.searched, nil, groupIndex*groupSize, workerCount*groupSize)
		} else {
			w.insertGroup(b.hinted, b.hints, (groupIndex-searchedCount)*groupSize, workerCount*groupSize)
		}
	})
}

func countGroups(slots []uint32) int { return (len(slots) + groupSize - 1) / groupSize }

// insertGroup links up to groupSize of slots, from index start on. A search
// cannot find the windowSize slots before its own, which may still be unlinked,
// so it starts from them too.
func (w *worker) insertGroup(slots []uint32, hints []Hint, start, windowSize int) {
	linkers := w.linkers[:min(groupSize, len(slots)-start)]
	for i := range linkers {
		linkers[i].prepareLink(slots[start+i], admitLive, slots[max(0, start+i-windowSize):start+i])
		if hints != nil {
			linkers[i].applyHint(hints[start+i])
		}
	}
	w.linkGroup(linkers, 0)
	for i := range linkers {
		w.attachToTree(linkers[i].source, linkers[i].beam.items)
	}
}
