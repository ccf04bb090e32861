package vector

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/memory"
)

// rotationLength is the size of the blocks that a 4-bit code rotates separately.
const rotationLength = 256

// ShortCodes is an experiment: see journal/short-codes.md. It measures a cosine table
// with sketches by rotated codes of 1 or 4 bits per component, for one query at a time.
type ShortCodes struct {
	table *CodeTable
	// nibbles is nil for 1-bit codes, which are the table's sketches.
	nibbles  *memory.Array[byte]
	rowBytes int
	// factors holds the inverse of the product of each 4-bit code and its own unit vector.
	factors  []float32
	probe    Probe
	products []int32
}

// NewShortCodes encodes the first slotCount slots of table.
func NewShortCodes(budget *memory.Budget, table *CodeTable, slotCount, bitCount int) (*ShortCodes, error) {
	c := &ShortCodes{table: table}
	if bitCount == 1 {
		return c, nil
	}
	length := (table.stride + rotationLength - 1) / rotationLength * rotationLength
	c.rowBytes, c.factors = length/2, make([]float32, slotCount)
	c.probe.components, c.probe.rotated = make([]byte, length), make([]float32, length)
	var err error
	if c.nibbles, err = memory.NewArray[byte](budget, slotCount*c.rowBytes); err != nil {
		return nil, err
	}
	if err := c.nibbles.Grow(slotCount * c.rowBytes); err != nil {
		c.Close()
		return nil, err
	}
	for slot := range uint32(slotCount) {
		c.encodeNibbles(slot)
	}
	return c, nil
}

// Close releases the memory of the codes.
func (c *ShortCodes) Close() { c.nibbles.Close() }

func (c *ShortCodes) encodeNibbles(slot uint32) {
	// This step, in standard deviations, is the best for 16 levels of a normal distribution.
	const step = 0.335
	code := c.table.GetCode(slot)
	c.SetQuery(&code)
	multiplier, product := float64(code.scale)*math.Sqrt(float64(len(c.probe.rotated))/rotationLength)/step, 0.0
	row := c.nibbles.Items[int(slot)*c.rowBytes:]
	for i, value := range c.probe.rotated {
		level := max(0, min(15, math.Floor(float64(value)*multiplier+8)))
		row[i/(2*blockBytes)*blockBytes+i%blockBytes] |= byte(level) << (i / blockBytes % 2 * 4)
		product += (level - 7.5) * float64(value)
	}
	c.factors[slot] = float32(math.Sqrt(rotationLength) / (product * float64(code.scale)))
}

// SetQuery rotates query for ComputeDistances.
func (c *ShortCodes) SetQuery(query *Code) {
	p := &c.probe
	if c.nibbles == nil {
		c.table.PrepareProbe(p, query)
		return
	}
	clear(p.rotated)
	for start := 0; start < len(query.components); start += rotationLength {
		block := query.components[start:min(start+rotationLength, len(query.components))]
		rotateCodeAVX512(block, &rotationSigns, p.rotated[start:][:rotationLength])
	}
	largest := max(1, float64(math.Float32frombits(findLargestBits(p.rotated))))
	quantizeSIMD(p.rotated, maxComponent/largest, p.components)
	p.sum, p.step = sumComponents(p.components), largest/maxComponent/math.Sqrt(rotationLength)*float64(query.scale)
}

// Prefetch starts loading the codes of slots into the CPU cache.
func (c *ShortCodes) Prefetch(slots []uint32) {
	if c.nibbles == nil {
		c.table.PrefetchSketches(slots)
		return
	}
	PrefetchRows(c.nibbles.Items, c.rowBytes, slots)
	PrefetchRows(c.factors, 1, slots)
}

// ComputeDistances stores the estimated cosine distance from the query to each of slots.
func (c *ShortCodes) ComputeDistances(slots []uint32, distances []float32) {
	p, t := &c.probe, c.table
	c.products = slices.Grow(c.products[:0], len(slots))[:len(slots)]
	if c.nibbles == nil {
		multiplySketchesVNNI(p.components, t.sketches.Items, slots, c.products)
		for i, slot := range slots {
			factor := math.Float32frombits(binary.LittleEndian.Uint32(t.sketches.Items[(int(slot)+1)*t.sketchBytes-trailerBytes:]))
			distances[i] = 1 - float32(p.multiplySigns(c.products[i]))*factor
		}
		return
	}
	multiplyNibblesVNNI(p.components, c.nibbles.Items, slots, c.products)
	for i, slot := range slots {
		distances[i] = 1 - (float32(c.products[i])-7.5*float32(p.sum))*float32(p.step)*c.factors[slot]
	}
}
