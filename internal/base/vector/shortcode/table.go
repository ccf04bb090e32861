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
	"unsafe"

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
	// A row has the factors of a code, and then its levels. So a prefix takes one access to memory.
	rows          *memory.Array[byte]
	rowBytes      int
	anchors       anchorTable
	linkSources   sync.Pool // of *linkSourceCache
	decodeBuffers sync.Pool // of *[]float32
}

// GetSlotBytes returns the memory of one code.
func GetSlotBytes(dimensions int) int { return vector.GetPaddedLength(dimensions)/2 + factorBytes }

// EstimateTableBytes returns the most bytes that a table with anchorCount anchors charges up to slotCount codes.
func EstimateTableBytes(dimensions, slotCount, anchorCount int) int64 {
	length := vector.GetPaddedLength(dimensions)
	anchorCount = max(anchorCount, computeAnchorLimit(slotCount))
	return memory.EstimateArrayBytes(int64(slotCount)*int64(GetSlotBytes(dimensions))) +
		memory.EstimateArrayBytes(int64(anchorCount*length)) + memory.EstimateArrayBytes(int64(anchorCount*anchorBytes))
}

// NewTable returns a table with address space for maxSlots codes. Its only anchor is the origin.
func NewTable(budget *memory.Budget, metric vector.Metric, dimensions, maxSlots int) (*Table, error) {
	if dimensions < 1 || dimensions > vector.MaxDimensions {
		return nil, fmt.Errorf("dimensions is %d, expected 1 to %d", dimensions, vector.MaxDimensions)
	}
	length := vector.GetPaddedLength(dimensions)
	t := &Table{metric: metric, dimensions: dimensions, length: length, rotation: vector.NewRotation(length, 1)}
	t.roundingFactor, t.rowBytes = float64(dimensions)/12, GetSlotBytes(dimensions)
	var errs [3]error
	t.rows, errs[0] = memory.NewArray[byte](budget, maxSlots*t.rowBytes)
	t.anchors.components, errs[1] = memory.NewArray[byte](budget, maxAnchors*length)
	t.anchors.factors, errs[2] = memory.NewArray[anchor](budget, maxAnchors)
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
func (t *Table) Grow(slotCount int) error { return t.rows.Grow(slotCount * t.rowBytes) }

// Shrink releases the memory of the slots from slotCount on.
func (t *Table) Shrink(slotCount int) { t.rows.Shrink(slotCount * t.rowBytes) }

// Close releases the table's memory.
func (t *Table) Close() {
	t.rows.Close()
	t.anchors.components.Close()
	t.anchors.factors.Close()
}

func (t *Table) getFactors(slot uint32) *factors {
	return (*factors)(unsafe.Pointer(&t.rows.Items[int(slot)*t.rowBytes]))
}

func (t *Table) getLevels(slot uint32) []byte {
	return t.rows.Items[int(slot)*t.rowBytes+factorBytes:][:t.length/2]
}

// GetCode returns the code of slot, which aliases the table's memory.
func (t *Table) GetCode(slot uint32) Code {
	return Code{levels: t.getLevels(slot), factors: *t.getFactors(slot)}
}

// SetCode copies code into slot.
func (t *Table) SetCode(slot uint32, code *Code) {
	copy(t.getLevels(slot), code.levels)
	*t.getFactors(slot) = code.factors
}

// GetSlotHash returns the Point.Hash that the code of slot was computed with.
func (t *Table) GetSlotHash(slot uint32) uint32 { return t.getFactors(slot).hash }

// GetSlotNorm returns the length of the point that the code of slot was computed from.
func (t *Table) GetSlotNorm(slot uint32) float64 { return t.getFactors(slot).norm }

// GetSlotAnchor returns the anchor that the code of slot is relative to.
func (t *Table) GetSlotAnchor(slot uint32) AnchorID { return t.getFactors(slot).anchorID }

// GetSlotError returns the length of the error of the code of slot, in multiples of GetSlotNorm.
func (t *Table) GetSlotError(slot uint32) float32 { return t.getFactors(slot).errorNorm }

// GetSlotErrorLength returns the distance between the point of slot and its approximation.
func (t *Table) GetSlotErrorLength(slot uint32) float32 {
	f := t.getFactors(slot)
	return float32(f.norm * float64(f.errorNorm))
}

// IsSlotDense reports whether the point of slot is so near its anchor that a code relative to the origin could hardly
// tell it from its neighbors.
func (t *Table) IsSlotDense(slot uint32) bool {
	const maxDenseError = 0.022
	f := t.getFactors(slot)
	return f.norm > 0 && f.errorNorm < maxDenseError
}

// Prefetch starts loading what the distances from prefixLength components of slots read. 0 selects only the values
// that the methods above return.
func (t *Table) Prefetch(slots []uint32, prefixLength int) {
	// A row starts at a multiple of 32 bytes, so its last byte may be in a further cache line.
	vector.PrefetchRowPrefixes(t.rows.Items, t.rowBytes,
		factorBytes+prefixLength/2+factorBytes*convertToInt(prefixLength > 0), slots)
}
