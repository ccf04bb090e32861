package cells

import (
	"bytes"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/index/tags"
)

// checkScratch is one worker's memory for IsRowValid.
type checkScratch struct {
	positions   [1]uint32
	tags        [1]uint16
	summaryTags []uint16
	records     []byte
}

// IsRowValid reports whether row is at a used position of an open cell, with the code of its embedding and with
// its tags apart from those in staleColumnMask, which is like the mask of UpdateTags.
// Only the writer's workers may call it.
func (p *Partition) IsRowValid(workerIndex int, row uint32, staleColumnMask uint64) bool {
	position, exists := p.findPosition(row)
	if !exists || int(position) >= p.blocks.GetLimit()*blockRows || p.rows.Get(position) != row {
		return false
	}
	id := p.owners.Items[position/blockRows]
	if int(id) >= len(p.cells) || !p.cells[id].isOpen || !p.cells[id].hasPosition(position) {
		return false
	}
	w := p.workers[workerIndex]
	b := &w.check
	b.positions[0] = row
	p.prefetchPositions([]uint32{position})
	for i, c := range p.columns {
		if c.isInMask(staleColumnMask) {
			continue
		}
		p.config.Host.GatherTags(i, b.positions[:1], b.tags[:1])
		isMissing := func(tag uint16) bool { return c.selectCells(id, 1<<(id%cellsPerWord), []tags.Range{{First: tag}}) == 0 }
		if c.tags.Items[position] != b.tags[0] || slices.ContainsFunc(p.listSummaryTags(&b.summaryTags, i, position), isMissing) {
			return false
		}
	}
	b.records = p.records.appendRecord(append(b.records[:0], make([]byte, p.recordBytes)...), position)
	expected, stored := b.records[:p.recordBytes], b.records[p.recordBytes:]
	w.loadPoint(row, w.point)
	w.point.encode(expected, p.cells[id].centroid, p.getCentroidComponents(id))
	return bytes.Equal(expected, stored) ||
		w.point.matchesWithinRounding(stored, expected, p.cells[id].centroid, p.getCentroidComponents(id))
}

// matchesWithinRounding reports whether another processor, whose kernels sum in another order or fuse other
// operations, may have encoded p as stored. It overwrites expected, which is the result of encode.
// See journal/bugs/W201-verify-on-another-processor.md.
func (p *point) matchesWithinRounding(stored, expected []byte, c centroid, components []byte) bool {
	const (
		// factorTolerance is one unit in the last place of a factor, which has 8 significant bits.
		factorTolerance = 0x1p-7
		// sumTolerance is the worst relative error of a float32 sum of 4,096 terms.
		sumTolerance = 0x1p-12
	)
	// This is 16 units in the last place of the centroid's largest component, which is 127 steps.
	residualTolerance := float64(c.step) * 0x1p-12
	var squareSum float64
	for i, value := range p.values {
		residual := float64(value) - float64(c.step)*float64(int8(components[i]))
		if (stored[i/8]^expected[i/8])>>(i%8)&1 != 0 && math.Abs(residual) > residualTolerance {
			return false
		}
		squareSum += residual * residual
	}
	isNear := func(actual, expected float32, tolerance float64) bool {
		smaller := min(math.Abs(float64(actual)), math.Abs(float64(expected)))
		return actual == expected || math.Abs(float64(actual-expected)) <= factorTolerance*smaller+tolerance
	}
	codeBytes := len(stored) - factorBytes
	offset, scale := readFactors(stored[codeBytes:])
	_, expectedScale := readFactors(expected[codeBytes:])
	// The offset depends on the code and the rounded scale, so it is computed from the stored ones.
	copy(expected, stored)
	p.encodeFactors(expected, c, components, scale, float32(squareSum))
	expectedOffset, _ := readFactors(expected[codeBytes:])
	offsetTolerance := sumTolerance*squareSum + float64(len(p.values))*residualTolerance*(2*float64(scale)+residualTolerance)
	return isNear(scale, expectedScale, residualTolerance) && isNear(offset, expectedOffset, offsetTolerance)
}

func (c *cell) hasPosition(position uint32) bool {
	index := slices.Index(c.blocks, position/blockRows)
	return index >= 0 && index*blockRows+int(position%blockRows) < int(c.rowCount)
}
