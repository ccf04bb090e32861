// Package shortcode quantizes embeddings to 4 bits a component, and estimates distances from the result, each with its
// own standard error. See journal/anchored-codes.md.
//
// A code stands for a point x, which is the rotated embedding. With its anchor c, the residual r = x - c is
// approximated by scale * (2*level - maxLevel) in each component. The scale makes the error e of that approximation
// orthogonal to r, and the rotation makes its direction random.
package shortcode

import (
	"errors"
	"fmt"
	"sync"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Table is an off-heap array of codes, indexed by slot, with their anchors. Any number of goroutines may read slots
// that no goroutine is writing.
type Table struct {
	metric vector.Metric
	// length is dimensions with its padding.
	dimensions, length int
	rotation           *vector.Rotation
	levels             *memory.Array[byte]
	factors            *memory.Array[factors]
	anchors            anchorTable
	linkBuffers        sync.Pool // of *linkBuffers
}

// EstimateTableBytes returns the bytes that a table charges for slotCount codes and anchorCount anchors.
func EstimateTableBytes(dimensions, slotCount, anchorCount int) int64 {
	length := int64(vector.GetPaddedLength(dimensions))
	return memory.EstimateArrayBytes(int64(slotCount)*length/2) + memory.EstimateArrayBytes(int64(slotCount)*factorBytes) +
		memory.EstimateArrayBytes(int64(anchorCount)*length) +
		memory.EstimateArrayBytes(int64(anchorCount)*int64(unsafe.Sizeof(anchor{})))
}

// NewTable returns a table with address space for maxSlots codes. Its only anchor is the origin.
func NewTable(budget *memory.Budget, metric vector.Metric, dimensions, maxSlots int) (*Table, error) {
	if dimensions < 1 || dimensions > vector.MaxDimensions {
		return nil, fmt.Errorf("dimensions is %d, expected 1 to %d", dimensions, vector.MaxDimensions)
	}
	length := vector.GetPaddedLength(dimensions)
	t := &Table{metric: metric, dimensions: dimensions, length: length, rotation: vector.NewRotation(length, 1)}
	var errs [4]error
	t.levels, errs[0] = memory.NewArray[byte](budget, maxSlots*length/2)
	t.factors, errs[1] = memory.NewArray[factors](budget, maxSlots)
	t.anchors.components, errs[2] = memory.NewArray[byte](budget, MaxAnchors*length)
	t.anchors.factors, errs[3] = memory.NewArray[anchor](budget, MaxAnchors)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = t.addAnchor(make([]byte, length), 0)
	}
	if err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Grow makes the first slotCount slots accessible, or returns memory.ErrExhausted.
func (t *Table) Grow(slotCount int) error {
	return errors.Join(t.levels.Grow(slotCount*t.length/2), t.factors.Grow(slotCount))
}

// Shrink releases the memory of the slots from slotCount on.
func (t *Table) Shrink(slotCount int) {
	t.levels.Shrink(slotCount * t.length / 2)
	t.factors.Shrink(slotCount)
}

// Close releases the table's memory.
func (t *Table) Close() {
	t.levels.Close()
	t.factors.Close()
	t.anchors.components.Close()
	t.anchors.factors.Close()
}

// GetCode returns the code of slot, which aliases the table's memory.
func (t *Table) GetCode(slot uint32) Code {
	return Code{levels: t.levels.Items[int(slot)*t.length/2:][:t.length/2], factors: t.factors.Items[slot]}
}

// SetCode copies code into slot.
func (t *Table) SetCode(slot uint32, code *Code) {
	copy(t.GetCode(slot).levels, code.levels)
	t.factors.Items[slot] = code.factors
}

// Prefetch starts loading the codes of slots into the CPU cache.
func (t *Table) Prefetch(slots []uint32) {
	vector.PrefetchRows(t.factors.Items, 1, slots)
	vector.PrefetchRows(t.levels.Items, t.length/2, slots)
}
