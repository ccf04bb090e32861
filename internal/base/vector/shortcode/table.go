// Package shortcode quantizes embeddings to 4 bits a component, and estimates distances from the result, each with its
// own standard error. See journal/anchored-codes.md.
//
// A code stands for a point x, which is the rotated embedding. With its anchor c, the residual r = x - c is
// approximated by scale * (2*level - maxLevel) in each component. The scale makes the error of that approximation
// orthogonal to r, and the rotation makes its direction random.
package shortcode

import (
	"errors"
	"fmt"
	"sync"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// Table is an off-heap array of codes, indexed by slot, with their anchors. Any number of goroutines may read slots.
// A slot that another goroutine is writing has an arbitrary distance.
type Table struct {
	metric vector.Metric
	// length is dimensions with its padding.
	dimensions, length int
	// roundingFactor times a squared step is the squared error of an int8 code.
	roundingFactor float64
	rotation       *vector.Rotation
	levels         *memory.Array[byte]
	factors        *memory.Array[factors]
	anchors        anchorTable
	linkSources    sync.Pool // of *linkSourceCache
	decodeBuffers  sync.Pool // of *[]float32
}

// GetSlotBytes returns the memory of one code.
func GetSlotBytes(dimensions int) int { return vector.GetPaddedLength(dimensions)/2 + factorBytes }

// EstimateTableBytes returns the most bytes that a table with anchorCount anchors charges up to slotCount codes.
func EstimateTableBytes(dimensions, slotCount, anchorCount int) int64 {
	length := vector.GetPaddedLength(dimensions)
	anchorCount = max(anchorCount, computeAnchorLimit(slotCount))
	return memory.EstimateArrayBytes(int64(slotCount)*int64(length/2)) + memory.EstimateArrayBytes(int64(slotCount)*factorBytes) +
		memory.EstimateArrayBytes(int64(anchorCount*length)) + memory.EstimateArrayBytes(int64(anchorCount*anchorBytes))
}

// NewTable returns a table with address space for maxSlots codes. Its only anchor is the origin.
func NewTable(budget *memory.Budget, metric vector.Metric, dimensions, maxSlots int) (*Table, error) {
	if dimensions < 1 || dimensions > vector.MaxDimensions {
		return nil, fmt.Errorf("dimensions is %d, expected 1 to %d", dimensions, vector.MaxDimensions)
	}
	length := vector.GetPaddedLength(dimensions)
	t := &Table{metric: metric, dimensions: dimensions, length: length, rotation: vector.NewRotation(length, 1)}
	t.roundingFactor = float64(dimensions) / 12
	var errs [4]error
	t.levels, errs[0] = memory.NewArray[byte](budget, maxSlots*length/2)
	t.factors, errs[1] = memory.NewArray[factors](budget, maxSlots)
	t.anchors.components, errs[2] = memory.NewArray[byte](budget, maxAnchors*length)
	t.anchors.factors, errs[3] = memory.NewArray[anchor](budget, maxAnchors)
	err := errors.Join(errs[:]...)
	if err == nil {
		err = t.addAnchor(originID, make([]byte, length), 0)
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

func (t *Table) getLevels(slot uint32) []byte {
	return t.levels.Items[int(slot)*t.length/2:][:t.length/2]
}

// GetCode returns the code of slot, which aliases the table's memory.
func (t *Table) GetCode(slot uint32) Code {
	return Code{levels: t.getLevels(slot), factors: t.factors.Items[slot]}
}

// SetCode copies code into slot.
func (t *Table) SetCode(slot uint32, code *Code) {
	copy(t.getLevels(slot), code.levels)
	t.factors.Items[slot] = code.factors
}

// GetSlotHash returns the Point.Hash that the code of slot was computed with.
func (t *Table) GetSlotHash(slot uint32) uint32 { return t.factors.Items[slot].hash }

// GetSlotNorm returns the length of the point that the code of slot was computed from.
func (t *Table) GetSlotNorm(slot uint32) float64 { return t.factors.Items[slot].norm }

// GetSlotAnchor returns the anchor that the code of slot is relative to.
func (t *Table) GetSlotAnchor(slot uint32) AnchorID { return t.factors.Items[slot].anchorID }

// IsSlotDense reports whether the point of slot is so near its anchor that a code relative to the origin could hardly
// tell it from its neighbors.
func (t *Table) IsSlotDense(slot uint32) bool {
	const maxDenseError = 0.022
	f := &t.factors.Items[slot]
	return f.norm > 0 && f.errorNorm < maxDenseError
}

// Prefetch starts loading what the distances from prefixLength components of slots read. 0 selects only the values
// that the methods above return.
func (t *Table) Prefetch(slots []uint32, prefixLength int) {
	vector.PrefetchRows(t.factors.Items, 1, slots)
	if prefixLength > 0 {
		vector.PrefetchRowPrefixes(t.levels.Items, t.length/2, prefixLength/2, slots)
	}
}
