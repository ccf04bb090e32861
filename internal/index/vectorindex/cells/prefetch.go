package cells

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// PrefetchRows loads what UpdateTags accesses into the CPU cache. It overwrites rows.
func (p *Partition) PrefetchRows(rows []uint32) {
	blocks := p.findBlocks(rows)
	vector.PrefetchRows(p.owners.Items, 1, blocks)
	for _, c := range p.columns {
		vector.PrefetchRows(c.tags.Items, blockRows, blocks)
	}
}

// PrefetchRemovals loads what Remove accesses for rows, one level of dependent cache misses at a time.
func (p *Partition) PrefetchRemovals(rows []uint32) {
	var buffer [rowsPerSlice]uint32
	for group := range slices.Chunk(rows, len(buffer)) {
		positions := p.findPositions(append(buffer[:0], group...))
		p.prefetchPositions(positions)
		for i, position := range positions {
			c := &p.cells[p.owners.Items[position/blockRows]]
			positions[i] = c.getPosition(c.rowCount - 1)
		}
		p.prefetchPositions(positions)
		p.rows.Gather(positions, positions)
		p.positions.Prefetch(positions)
	}
}

// prefetchCellEnds loads the positions that the next rows of up to rowsPerSlice cells will have.
func (p *Partition) prefetchCellEnds(ids []uint32) {
	var buffer [rowsPerSlice]uint32
	positions := buffer[:0]
	for _, id := range ids {
		if c := &p.cells[id]; c.rowCount%blockRows != 0 {
			positions = append(positions, c.getPosition(c.rowCount))
		}
	}
	p.prefetchPositions(positions)
}

func (p *Partition) prefetchPositions(positions []uint32) {
	p.records.prefetchRecords(positions)
	for _, c := range p.columns {
		vector.PrefetchRows(c.tags.Items, 1, positions)
	}
	p.rows.Prefetch(positions)
}

// findPositions replaces rows with the positions of those that are in a cell.
func (p *Partition) findPositions(rows []uint32) []uint32 {
	return p.positions.FollowLinks(rows, p.rowLimit)
}

// findBlocks replaces rows with the blocks of those that are in a cell.
func (p *Partition) findBlocks(rows []uint32) []uint32 {
	blocks := p.findPositions(rows)
	for i := range blocks {
		blocks[i] /= blockRows
	}
	return blocks
}
