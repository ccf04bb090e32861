package hnsw

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/bulkload"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex/slotcodes"
)

// Load reads the checkpoint with the given manifest. Slots keep their numbers and generations, and tombstones are live
// until FinishLoad. It drops invalid edges and relinks unreachable slots, so the graph is consistent for any accepted input.
func Load(config Config, directory itemlog.Directory, manifest []byte) (*Graph, error) {
	decoder := wire.NewDecoder(manifest)
	dimensions, metric := decoder.ReadUvarint(), decoder.ReadUvarint()
	config.Seed = decoder.ReadUvarint()
	saved := savedGraph{codes: itemlog.ReadLog(&decoder), edges: itemlog.ReadLog(&decoder)}
	if decoder.Err() != nil || saved.codes.GetItemCount() != saved.edges.GetItemCount() {
		return nil, fmt.Errorf("graph manifest: %w", wire.ErrMalformed)
	}
	if err := config.checkSaved(dimensions, metric); err != nil {
		return nil, err
	}
	return newFilledGraph(config, func(g *Graph) error {
		g.saved = saved
		if err := g.codes.ParseManifest(decoder.Remaining()); err != nil {
			return err
		}
		g.prefix.initialize(g.codes)
		return g.readLogs(directory)
	})
}

func (c *Config) checkSaved(dimensions, metric uint64) error {
	if dimensions != uint64(c.Dimensions) {
		return fmt.Errorf("dimensions is %d, expected %d", dimensions, c.Dimensions)
	}
	if metric != uint64(c.Metric) {
		return fmt.Errorf("metric is %d, expected %d", metric, c.Metric)
	}
	return nil
}

// newFilledGraph returns a panic of fill as an error, with all memory released.
func newFilledGraph(config Config, fill func(*Graph) error) (*Graph, error) {
	g, err := New(config)
	if err != nil {
		return nil, err
	}
	if err := concurrent.CatchPanic(func() error { return fill(g) }); err != nil {
		g.Close()
		return nil, fmt.Errorf("read graph checkpoint: %w", err)
	}
	return g, nil
}

// readLogs occupies the slots that have both a code and edges.
func (g *Graph) readLogs(directory itemlog.Directory) error {
	slotCount := g.saved.codes.GetItemCount()
	g.duplicates.bucketCount = countBuckets(slotCount) // It is empty, so there is nothing to rehash.
	if err := g.growArrays(max(1, slotCount)); err != nil {
		return err
	}
	g.slots.count.Store(int64(slotCount))
	ages, err := directory.Read(&g.saved.codes, len(g.workers), func(workerIndex int, item itemlog.Item) error {
		g.slots.codeSkips.Restore(&item)
		return g.parseCodeItem(item.Number, item.Content, g.workers[workerIndex].encoder)
	})
	if err != nil {
		return err
	}
	ages.Close()
	ages, err = directory.Read(&g.saved.edges, len(g.workers), func(_ int, item itemlog.Item) error {
		return g.parseEdgeItem(item.Number, item.Content)
	})
	if err != nil {
		return err
	}
	defer ages.Close()
	for i := range g.slots.getWordCount() {
		word := g.slots.occupied.words[i].Load()
		g.slots.live.words[i].Store(word)
		g.saved.occupiedCount += bits.OnesCount64(word)
	}
	g.slots.stateCounts.Store(int64(g.saved.occupiedCount) * liveUnit)
	return g.restoreInvariants(ages.Items[:slotCount])
}

// parseCodeItem sets the live bit of slot if it has a code.
func (g *Graph) parseCodeItem(slot uint32, item []byte, encoder *slotcodes.Encoder) error {
	if len(item) == 0 {
		g.slots.live.remove(slot)
		return nil
	}
	if isStored, err := encoder.ParseCode(slot, item[1:]); !isStored {
		g.slots.live.remove(slot)
		return err
	}
	g.slots.generations.Items[slot] = item[0]
	g.slots.live.add(slot)
	return nil
}

func (g *Graph) parseEdgeItem(slot uint32, item []byte) error {
	if len(item) == 0 || !g.slots.live.contains(slot) {
		g.slots.occupied.remove(slot)
		return nil
	}
	g.slots.occupied.add(slot)
	decoder := wire.NewDecoder(item)
	for layer := range g.edges.getLevel(slot) + 1 {
		readPackedEdges(&decoder, g.edges.getRow(slot, layer), slot, uint32(g.config.MaxSlots))
	}
	return decoder.Finish()
}

// FinishLoad deletes the live slots for which isReferenced reports false. Several goroutines call isReferenced.
func (g *Graph) FinishLoad(isReferenced func(slot uint32) bool) {
	const batchLength = 1024
	unreferenced := make([]uint64, g.slots.getWordCount())
	bulkload.RunParts(len(unreferenced), len(g.workers), func(start, end int) {
		for wordIndex := start; wordIndex < end; wordIndex++ {
			for slot := range iterateSlots(wordIndex, g.slots.live.words[wordIndex].Load()) {
				if !isReferenced(slot) {
					unreferenced[wordIndex] |= 1 << (slot % slotsPerWord)
				}
			}
		}
	})
	var batch []uint32
	for wordIndex, word := range unreferenced {
		if batch = slices.AppendSeq(batch, iterateSlots(wordIndex, word)); len(batch) >= batchLength {
			g.Delete(batch...)
			batch = batch[:0]
		}
	}
	g.Delete(batch...)
}
