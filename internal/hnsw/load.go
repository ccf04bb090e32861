package hnsw

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// minWordsPerWorker keeps small graphs on one goroutine while loading.
const minWordsPerWorker = 64

var errTruncatedSlot = errors.New("slot extends past the end of its block")

// Load reads the concatenated slices of a CheckpointWriter, and nothing after
// them. Slots keep their numbers and generations. It drops invalid edges and
// relinks unreachable slots, so the graph is consistent for any accepted input.
func Load(config Config, reader io.Reader) (*Graph, error) {
	minSlotCount, err := readHeader(&config, reader)
	if err != nil {
		return nil, fmt.Errorf("read graph checkpoint header: %w", err)
	}
	g, err := New(config)
	if err != nil {
		return nil, err
	}
	// One large step gets huge pages at once, without copying small ones.
	if err = g.growArrays(max(1, minSlotCount)); err == nil {
		err = g.readBlocks(reader)
	}
	if err != nil {
		slotCount := g.slots.getCount()
		g.Close()
		return nil, fmt.Errorf("read graph checkpoint after %d slots: %w", slotCount, err)
	}
	g.restoreInvariants()
	return g, nil
}

// FinishLoad deletes the live slots for which isReferenced reports false.
func (g *Graph) FinishLoad(isReferenced func(slot uint32) bool) {
	for wordIndex := range g.slots.getWordCount() {
		for slot := range iterateSlots(wordIndex, g.slots.live.words[wordIndex].Load()) {
			if !isReferenced(slot) {
				g.Delete(slot)
			}
		}
	}
}

// readHeader checks the header against config, and sets its Seed.
func readHeader(config *Config, reader io.Reader) (minSlotCount int, err error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return 0, err
	}
	fields := []struct {
		name     string
		expected int
	}{{"version", checkpointVersion}, {"dimensions", config.Dimensions}, {"metric", int(config.Metric)}}
	for i, field := range fields {
		if value := binary.LittleEndian.Uint32(header[4*i:]); int(value) != field.expected {
			return 0, fmt.Errorf("%s is %d, expected %d", field.name, value, field.expected)
		}
	}
	config.Seed = binary.LittleEndian.Uint64(header[4*len(fields):])
	return int(binary.LittleEndian.Uint32(header[headerBytes-4:])), nil
}

func (g *Graph) readBlocks(reader io.Reader) error {
	buffer := make([]byte, maxBlockBytes)
	for {
		if _, err := io.ReadFull(reader, buffer[:4]); err != nil {
			return err
		}
		length := binary.LittleEndian.Uint32(buffer)
		if length == 0 {
			return nil
		}
		if length > maxBlockBytes {
			return fmt.Errorf("block length is %d, expected at most %d", length, maxBlockBytes)
		}
		block := buffer[:length]
		_, err := io.ReadFull(reader, block)
		for err == nil && len(block) > 0 {
			block, err = g.parseSlot(block)
		}
		if err != nil {
			return err
		}
	}
}

// parseSlot appends the slot at the start of data and returns the remaining data.
func (g *Graph) parseSlot(data []byte) ([]byte, error) {
	if len(data) < 2 {
		return nil, errTruncatedSlot
	}
	slot, state := uint32(g.slots.getCount()), data[0]
	if state > stateTombstone {
		return nil, fmt.Errorf("slot state is %d, expected at most %d", state, stateTombstone)
	}
	if err := g.addSlot(); err != nil {
		return nil, err
	}
	g.slots.generations.Items[slot] = data[1]
	if data = data[2:]; state == stateFree {
		return data, nil
	}
	codeSize := min(len(data), g.codes.GetSerializedSize())
	if err := g.codes.ParseCode(&g.batch.code, data[:codeSize]); err != nil {
		return nil, err
	}
	g.codes.SetCode(slot, &g.batch.code)
	g.slots.occupied.add(slot)
	g.slots.markLive(slot)
	if state == stateTombstone {
		g.slots.markDeleted(slot)
	}
	return g.parseRows(slot, data[codeSize:])
}

func (g *Graph) parseRows(slot uint32, data []byte) ([]byte, error) {
	for layer := range g.edges.getLevel(slot) + 1 {
		if len(data) < 1 || len(data) < 1+4*int(data[0]) {
			return nil, errTruncatedSlot
		}
		edgeCount := int(data[0])
		if edgeCount > maxDegree {
			return nil, fmt.Errorf("layer %d has %d edges, expected at most %d", layer, edgeCount, maxDegree)
		}
		// A graph with a larger MaxSlots may have had more edges, and to more slots.
		var buffer edgeBuffer
		row, edges := g.edges.getRow(slot, layer), buffer[:0]
		for i := range min(edgeCount, row.getCapacity()) {
			if edge := binary.LittleEndian.Uint32(data[1+4*i:]); int(edge&^treeFlag) < g.config.MaxSlots {
				edges = append(edges, edge)
			}
		}
		row.setEdges(edges)
		data = data[1+4*edgeCount:]
	}
	return data, nil
}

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
	g.runForEach(wordCount, wordCount/minWordsPerWorker, func(_ *worker, wordIndex int) {
		for slot := range iterateSlots(wordIndex, g.slots.getUnretiredWord(wordIndex)) {
			for layer := range g.edges.getLevel(slot) + 1 {
				g.validateRow(slot, layer, hasParent)
			}
		}
	})
	g.runForEach(wordCount, wordCount/minWordsPerWorker, func(w *worker, wordIndex int) {
		for slot := range iterateSlots(wordIndex, g.slots.getUnretiredWord(wordIndex)&^hasParent.words[wordIndex].Load()) {
			w.relinkOrphan(slot)
		}
	})
	for wordIndex := range wordCount {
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
	for _, edge := range row.loadEdges(&buffer) {
		target := edge &^ treeFlag
		if target == slot || int(target) >= g.slots.getCount() || !g.slots.occupied.contains(target) ||
			layer > 0 && g.edges.getLevel(target) < layer || slices.Contains(targets, target) {
			continue
		}
		if edge != target && layer == 0 && childCount < row.getMaxChildren() && g.edges.precedes(slot, target) && hasParent.add(target) {
			childCount++
		} else {
			edge = target
		}
		kept, targets = append(kept, edge), append(targets, target)
	}
	row.setEdges(kept)
}

// relinkOrphan restores the in-edges of a slot, which are typically missing
// because it was inserted after its neighbors were copied.
func (w *worker) relinkOrphan(slot uint32) {
	var buffer edgeBuffer
	for layer := range w.edges.getLevel(slot) + 1 {
		for _, target := range w.edges.getRow(slot, layer).loadTargets(&buffer) {
			w.addEdges(target, layer, slot)
		}
	}
	w.reattachToTree(slot)
}
