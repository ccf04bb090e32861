package hnsw

import (
	"errors"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	layerCount = 6
	// Each layer has one of every 1<<layerShift slots of the layer below.
	layerShift = 4
)

// edgeTable holds the rows of all layers. A slot's level is a function of its
// number, so upper rows need neither pointers nor an allocator.
type edgeTable struct {
	layers [layerCount]*memory.Array[atomic.Uint64]
	// wordCounts holds the length of each layer's rows.
	wordCounts [layerCount]int
	seed       uint64
}

// countRowWords keeps the upper layers wide: their edges decide whether a search
// finds its cluster.
func countRowWords(layer, maxSlots int) int {
	if layer == 0 && maxSlots <= NarrowSlotLimit {
		return narrowWordCount
	}
	return wideWordCount
}

func getLayerLength(layer, slotCount, wordCount int) int {
	return ((slotCount-1)>>(layer*layerShift) + 1) * wordCount
}

func (t *edgeTable) initialize(config Config) error {
	t.seed = config.Seed
	var errs [layerCount]error
	for layer := range t.layers {
		t.wordCounts[layer] = countRowWords(layer, config.MaxSlots)
		t.layers[layer], errs[layer] = memory.NewArray[atomic.Uint64](config.Budget,
			getLayerLength(layer, config.MaxSlots, t.wordCounts[layer]))
	}
	return errors.Join(errs[:]...)
}

func (t *edgeTable) grow(slotCount int) error {
	for layer, array := range t.layers {
		if err := array.Grow(getLayerLength(layer, slotCount, t.wordCounts[layer])); err != nil {
			return err
		}
	}
	return nil
}

func (t *edgeTable) shrink(slotCount int) {
	for layer, array := range t.layers {
		array.Shrink(getLayerLength(layer, slotCount, t.wordCounts[layer]))
	}
}

func (t *edgeTable) close() {
	for _, array := range t.layers {
		array.Close()
	}
}

// getRow requires that layer is at most the level of slot.
func (t *edgeTable) getRow(slot uint32, layer int) edgeRow {
	return t.layers[layer].Items[int(slot>>(layer*layerShift))*t.wordCounts[layer]:][:t.wordCounts[layer]]
}

// prefetch starts loading the rows of slots.
func (t *edgeTable) prefetch(slots []uint32, layer int) {
	if layer == 0 {
		vector.PrefetchRows(t.layers[0].Items, t.wordCounts[layer], slots)
		return
	}
	for _, slot := range slots {
		vector.PrefetchRows(t.layers[layer].Items, t.wordCounts[layer], []uint32{slot >> (layer * layerShift)})
	}
}

// getLevel returns the highest layer of slot. One pseudo-random member of each
// group of 16 is promoted, so that periodic input does not bias the layers.
func (t *edgeTable) getLevel(slot uint32) int {
	for level := range layerCount - 1 {
		group := slot >> layerShift
		if uint64(slot%(1<<layerShift)) != mixBits(t.seed+uint64(group)*layerCount+uint64(level))>>(64-layerShift) {
			return level
		}
		slot = group
	}
	return layerCount - 1
}

// precedes is a total order of slots: higher levels first, then lower numbers.
func (t *edgeTable) precedes(a, b uint32) bool {
	levelA, levelB := t.getLevel(a), t.getLevel(b)
	return levelA > levelB || levelA == levelB && a < b
}

// mixBits is a multiplicative hash whose high bits depend on all input bits.
func mixBits(value uint64) uint64 {
	const goldenRatio = 0x9e3779b97f4a7c15
	value = (value + 1) * goldenRatio
	return (value ^ value>>32) * goldenRatio
}
