package hnsw

import (
	"errors"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/lagbound/lagbound/internal/memory"
	"github.com/lagbound/lagbound/internal/vector"
)

const (
	maxDegree  = 32
	layerCount = 6
	// Each layer has one of every 1<<layerShift slots of the layer below.
	layerShift = 4
	// treeFlag marks a layer-0 edge of the spanning tree: see tree.go.
	treeFlag  = uint32(1) << 31
	lockCount = 4096
)

// edgeRow is the out-edges of one slot on one layer, ended by NoSlot unless it
// is full. A reader that overlaps a write may miss an edge or see one twice.
type edgeRow []atomic.Uint32

// appendEdges appends the edges with their flags.
func (r edgeRow) appendEdges(edges []uint32) []uint32 {
	for i := range r {
		edge := r[i].Load()
		if edge == NoSlot {
			break
		}
		edges = append(edges, edge)
	}
	return edges
}

func (r edgeRow) setEdges(edges []uint32) {
	// The terminator comes first, so that readers never run into stale entries.
	if len(edges) < len(r) {
		r[len(edges)].Store(NoSlot)
	}
	for i := len(edges) - 1; i >= 0; i-- {
		if r[i].Load() != edges[i] {
			r[i].Store(edges[i])
		}
	}
}

// getUnshared returns the row for plain stores, which are several times faster
// than atomic ones. No other goroutine may have access to the graph.
func (r edgeRow) getUnshared() []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(r))), len(r))
}

// findTarget returns the index of the edge to target, or else the edge count.
func (r edgeRow) findTarget(target uint32) (index int, found bool) {
	for i := range r {
		edge := r[i].Load()
		if edge == NoSlot || edge&^treeFlag == target {
			return i, edge != NoSlot
		}
	}
	return len(r), false
}

// tryAppend adds edge unless the row has its target, and reports false if the
// row is full.
func (r edgeRow) tryAppend(edge uint32) bool {
	index, found := r.findTarget(edge &^ treeFlag)
	switch {
	case found && edge&treeFlag == 0:
		return true
	case index == len(r):
		return false
	case !found && index+1 < len(r) && r[index+1].Load() != NoSlot:
		r[index+1].Store(NoSlot)
	}
	r[index].Store(edge)
	return true
}

// edgeTable holds the rows of all layers. A slot's level is a function of its
// number, so upper rows need neither pointers nor an allocator.
type edgeTable struct {
	layers [layerCount]*memory.Array[atomic.Uint32]
	seed   uint64
	// locks serialize the workers' writes to a slot's rows. A worker holds at most one.
	locks [lockCount]sync.Mutex
}

func getLayerLength(layer, slotCount int) int {
	return ((slotCount-1)>>(layer*layerShift) + 1) * maxDegree
}

func (t *edgeTable) initialize(config Config) error {
	t.seed = config.Seed
	var errs [layerCount]error
	for layer := range t.layers {
		t.layers[layer], errs[layer] = memory.NewArray[atomic.Uint32](config.Budget, getLayerLength(layer, config.MaxSlots))
	}
	return errors.Join(errs[:]...)
}

func (t *edgeTable) grow(slotCount int) error {
	for layer, array := range t.layers {
		if err := array.Grow(getLayerLength(layer, slotCount)); err != nil {
			return err
		}
	}
	return nil
}

func (t *edgeTable) close() {
	for _, array := range t.layers {
		array.Close()
	}
}

// getRow requires that layer is at most the level of slot.
func (t *edgeTable) getRow(slot uint32, layer int) edgeRow {
	return t.layers[layer].Items[int(slot>>(layer*layerShift))*maxDegree:][:maxDegree]
}

// prefetch starts loading the rows of slots.
func (t *edgeTable) prefetch(slots []uint32, layer int) {
	if layer == 0 {
		vector.PrefetchRows(t.layers[0].Items, maxDegree, slots)
		return
	}
	for _, slot := range slots {
		vector.PrefetchRows(t.layers[layer].Items, maxDegree, []uint32{slot >> (layer * layerShift)})
	}
}

func (t *edgeTable) getLock(slot uint32) *sync.Mutex { return &t.locks[slot%lockCount] }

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
