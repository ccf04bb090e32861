package hnsw

import (
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// These make a worker's share outweigh the cost of waking it.
const minGroupsPerWorker, minCodeBytesPerWorker = 3, 24 << 10

// encodedEmbedding is what a worker computes for an embedding before the graph changes.
type encodedEmbedding struct {
	code vector.Code
	hash uint32
	// slot is the live slot with the same code, or NoSlot.
	slot     uint32
	hasVoted bool
	err      error
}

// insertBatch is the scratch memory of InsertBatch.
type insertBatch struct {
	encoded []encodedEmbedding
	// newSlots is a prefix of freeSlots.
	newSlots, freeSlots []uint32
	// newHashes holds the low 31 bits of the hash of each of newSlots.
	newHashes slotSet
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
	b := &g.batch
	b.newSlots, b.hints = b.newSlots[:0], b.hints[:0]
	b.freeSlots = g.slots.appendFree(b.freeSlots[:0], len(embeddings))
	b.newHashes.reset(2*len(embeddings) + 1)
	g.encodeEmbeddings(embeddings)
	if g.electCenters(embeddings) {
		g.encodeEmbeddings(embeddings)
	}
	for start := 0; start < len(embeddings); start += lookupCount {
		end := min(start+lookupCount, len(embeddings))
		if err := g.assignSlots(b.encoded[start:end], hints[min(start, len(hints)):], slots[start:]); err != nil {
			for _, slot := range b.newSlots {
				g.duplicates.remove(slot, g.codes.ComputeSlotHash(slot))
			}
			return fmt.Errorf("insert embeddings %d to %d of %d: %w", start, end-1, len(embeddings), err)
		}
	}
	g.publishNewSlots()
	return nil
}

// publishNewSlots makes the batch's new slots live, and links them.
func (g *Graph) publishNewSlots() {
	b := &g.batch
	for _, slot := range b.newSlots {
		// From here on, a search may follow a stale edge to the slot.
		g.slots.generations.Items[slot]++
		g.slots.allocated.Add(slot)
		g.slots.occupied.add(slot)
		g.slots.markLive(slot)
		b.recent.add(slot)
	}
	g.linkNewSlots()
	g.prefix.adjustLength()
	clear(b.hints)
}

// runParts divides count items, each of which costs about as much as encoding an embedding, among the workers.
func (g *Graph) runParts(count int, work func(w *worker, start, end int)) {
	partCount := concurrent.CountParts(count*g.codes.GetCodeLength(), minCodeBytesPerWorker, len(g.workers))
	if partCount == 1 {
		work(g.workers[0], 0, count)
		return
	}
	concurrent.RunParts(count, partCount, func(part, start, end int) { work(g.workers[part], start, end) })
}

// encodeEmbeddings sets the batch's encoded embeddings.
func (g *Graph) encodeEmbeddings(embeddings [][]float32) {
	g.batch.encoded = slices.Grow(g.batch.encoded[:0], len(embeddings))[:len(embeddings)]
	g.runParts(len(embeddings), func(w *worker, start, end int) {
		for ; start < end; start += lookupCount {
			w.encodeGroup(embeddings[start:min(end, start+lookupCount)], g.batch.encoded[start:])
		}
	})
}

// encodeGroup encodes up to lookupCount embeddings, and overlaps the cache misses of their lookups.
func (w *worker) encodeGroup(embeddings [][]float32, encoded []encodedEmbedding) {
	var hashes, buffer [lookupCount]uint32
	for i, embedding := range embeddings {
		e := &encoded[i]
		e.hasVoted, e.err = w.voter.Encode(&e.code, embedding)
		e.hash = w.codes.ComputeHash(&e.code)
		hashes[i] = e.hash
	}
	w.duplicates.appendFound(buffer[:0], hashes[:len(embeddings)])
	for i := range embeddings {
		encoded[i].slot = w.duplicates.find(&encoded[i].code, hashes[i])
	}
}

// electCenters counts the votes of the encoded embeddings, and reports whether they have elected a center.
func (g *Graph) electCenters(embeddings [][]float32) (hasElected bool) {
	for i, embedding := range embeddings {
		e := &g.batch.encoded[i]
		if hasElected {
			e.hasVoted, e.err = g.workers[0].voter.Encode(&e.code, embedding)
		}
		hasElected = g.codes.CountVote(embedding, e.hasVoted) || hasElected
	}
	return hasElected
}

// assignSlots stores the slots of up to lookupCount embeddings. It loads their
// memory first, so that the cache misses overlap.
func (g *Graph) assignSlots(encoded []encodedEmbedding, hints []Hint, slots []uint32) (err error) {
	b := &g.batch
	var hashes [lookupCount]uint32
	for i := range encoded {
		hashes[i] = encoded[i].hash
	}
	freeSlots := b.freeSlots[len(b.newSlots):][:len(encoded)]
	existingCount, _ := slices.BinarySearch(freeSlots, uint32(g.slots.getCount()))
	freeSlots = freeSlots[:existingCount]
	g.codes.Prefetch(freeSlots)
	g.edges.prefetch(freeSlots, 0)
	g.duplicates.prefetchLinks(freeSlots, hashes[:len(encoded)])
	for i := range encoded {
		slots[i], err = g.assignSlot(&encoded[i])
		if err != nil {
			return err
		}
		if len(b.hints) < len(b.newSlots) {
			b.hints = append(b.hints, nil)
			if len(hints) > 0 {
				b.hints[len(b.hints)-1] = hints[i]
			}
		}
	}
	return nil
}

// assignSlot returns the slot that has the code, allocating one without edges if
// there is none.
func (g *Graph) assignSlot(encoded *encodedEmbedding) (uint32, error) {
	code := &encoded.code
	if encoded.slot == NoSlot && !g.batch.newHashes.add(encoded.hash&SlotLimit) {
		encoded.slot = g.duplicates.find(code, encoded.hash)
	}
	if encoded.slot != NoSlot || encoded.err != nil {
		return encoded.slot, encoded.err
	}
	slot := g.batch.freeSlots[len(g.batch.newSlots)]
	if int(slot) == g.slots.getCount() {
		if err := g.addSlot(); err != nil {
			return NoSlot, err
		}
	}
	g.initializeSlot(slot, code, encoded.hash)
	return slot, nil
}

// initializeSlot gives a free slot a code and no edges, and adds it to the batch's new slots.
func (g *Graph) initializeSlot(slot uint32, code *vector.Code, hash uint32) {
	g.codes.SetCode(slot, code)
	for layer := range g.edges.getLevel(slot) + 1 {
		g.edges.getRow(slot, layer).setEdges(nil)
	}
	g.duplicates.addHashed(slot, hash)
	g.reachability.forgetSlot(slot)
	g.batch.newSlots = append(g.batch.newSlots, slot)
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
		linkers[i].prefixLength = w.prefix.getLength()
		if hints != nil {
			linkers[i].applyHint(hints[start+i])
		}
	}
	w.linkGroup(linkers, 0)
	for i := range linkers {
		w.attachToTree(linkers[i].source, linkers[i].beam.items)
	}
}
