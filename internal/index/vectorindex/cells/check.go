package cells

import (
	"bytes"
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
	return bytes.Equal(expected, stored)
}

func (c *cell) hasPosition(position uint32) bool {
	index := slices.Index(c.blocks, position/blockRows)
	return index >= 0 && index*blockRows+int(position%blockRows) < int(c.rowCount)
}
