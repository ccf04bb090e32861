package cells

import "slices"

// RenumberRow follows a move of a row to a lower number that is in no cell. The caller excludes the readers.
func (p *Partition) RenumberRow(from, to uint32) {
	if position, exists := p.findPosition(from); exists {
		p.setRow(position, to)
		p.positions.Set(from, 0)
		p.changedRows.Add(from)
		p.changedRows.Add(to)
	}
}

// MarkRowChanged makes the next checkpoint save row, whose code has a new ID. All rows with that code follow it.
func (p *Partition) MarkRowChanged(row uint32) {
	if position, exists := p.findPosition(row); exists {
		p.changedRows.Add(row)
		if c := &p.cells[p.owners.Items[position/blockRows]]; c.isInPrefix(position) {
			c.shared.codeID = p.config.Host.GetCodeID(row)
		}
	}
}

// Compact releases the memory of the rows from rowLimit on, which are in no cell, and moves up to maxMoveCount of
// the highest blocks. It reports false if no block was free. The caller excludes the readers.
func (p *Partition) Compact(rowLimit, maxMoveCount int) bool {
	if rowLimit < p.rowLimit {
		p.positions.Shrink(rowLimit)
		p.changedRows.Truncate(rowLimit, p.rowLimit)
		p.rowLimit = rowLimit
	}
	if !p.blocks.Compact(maxMoveCount, p.moveBlock) {
		return false
	}
	positionCount := p.blocks.GetLimit() * blockRows
	p.owners.Shrink(p.blocks.GetLimit())
	p.rows.Shrink(positionCount)
	p.records.shrink(positionCount)
	for _, c := range p.columns {
		c.tags.Shrink(positionCount)
	}
	return true
}

func (p *Partition) moveBlock(from, to uint32) {
	id := p.owners.Items[from]
	c := &p.cells[id]
	blockIndex := slices.Index(c.blocks, from)
	c.blocks[blockIndex], p.owners.Items[to] = to, id
	for i := range uint32(min(blockRows, int(c.rowCount)-blockIndex*blockRows)) {
		p.copyPosition(from*blockRows+i, to*blockRows+i)
	}
}
