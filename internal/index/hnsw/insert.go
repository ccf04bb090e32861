package hnsw

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// minGroupsPerWorker makes a worker's share outweigh the cost of waking it.
const minGroupsPerWorker = 3

// insertBatch is the scratch memory of InsertBatch.
type insertBatch struct {
	codes    [lookupCount]vector.Code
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
	for _, embedding := range embeddings {
		g.codes.ObserveEmbedding(embedding)
	}
	for start := 0; start < len(embeddings); start += lookupCount {
		end := min(start+lookupCount, len(embeddings))
		if err := g.assignSlots(embeddings[start:end], hints[min(start, len(hints)):], slots[start:]); err != nil {
			for _, slot := range g.batch.newSlots {
				g.duplicates.remove(slot)
				g.slots.cancelAllocation(slot)
			}
			return fmt.Errorf("insert embeddings %d to %d of %d: %w", start, end-1, len(embeddings), err)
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

// assignSlots stores the slots of up to lookupCount embeddings. It loads their
// memory first, so that the cache misses overlap.
func (g *Graph) assignSlots(embeddings [][]float32, hints []Hint, slots []uint32) (err error) {
	b := &g.batch
	var hashes, buffer [lookupCount]uint32
	for i, embedding := range embeddings {
		if err := g.codes.Encode(&b.codes[i], embedding); err != nil {
			return err
		}
		hashes[i] = g.codes.ComputeHash(&b.codes[i])
	}
	freeSlots := g.slots.appendFree(buffer[:0:len(embeddings)])
	g.codes.Prefetch(freeSlots)
	g.edges.prefetch(freeSlots, 0)
	g.duplicates.links.Prefetch(freeSlots)
	g.duplicates.appendFound(buffer[:0], hashes[:len(embeddings)])
	for i := range embeddings {
		if slots[i], err = g.assignSlot(&b.codes[i]); err != nil {
			return err
		}
		if len(b.hints) < len(b.newSlots) {
			if b.hints = append(b.hints, nil); len(hints) > 0 {
				b.hints[len(b.hints)-1] = hints[i]
			}
		}
	}
	return nil
}

// assignSlot returns the slot that has code, allocating one without edges if
// there is none.
func (g *Graph) assignSlot(code *vector.Code) (uint32, error) {
	if slot := g.duplicates.find(code); slot != NoSlot {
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
	g.slots.allocated.Add(slot)
	g.codes.SetCode(slot, code)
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
		case len(b.hints[i]) > 0:
			b.hints[len(b.hinted)] = b.hints[i]
			b.hinted = append(b.hinted, slot)
		default:
			b.searched = append(b.searched, slot)
		}
	}
	searchedCount, hintedCount := countGroups(b.searched), countGroups(b.hinted)
	workerCount := max(1, min(len(g.workers), (searchedCount+hintedCount/hintSpeedup)/minGroupsPerWorker))
	g.runForEach(searchedCount+hintedCount, workerCount, func(w *worker, groupIndex int) {
		w.yielder.YieldIfDue()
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
