package cells

import "slices"

// Cells grow a block at a time, so their blocks would lie scattered, and a scan would miss the TLB at each. A sweep
// lays the cells out in order. It passes sweptBlocksPerAllocation blocks for each that a cell has gained.
const sweptBlocksPerAllocation = 2

// layoutSweep is the progress of that sweep.
type layoutSweep struct {
	// The block at blockIndex in the cell cellID belongs at nextBlock.
	cellID, blockIndex, nextBlock int
	dueCount                      int
}

// advanceLayout needs no memory, and a Cursor does not notice it.
func (p *Partition) advanceLayout() error {
	const blocksPerSlice = 8
	for ; p.layout.dueCount >= blocksPerSlice && p.rowCount > 0; p.layout.dueCount -= blocksPerSlice {
		err := p.config.Host.RunExclusive(func() error {
			for range blocksPerSlice {
				p.layOutNextBlock()
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *Partition) layOutNextBlock() {
	s := &p.layout
	for {
		switch {
		case s.cellID == len(p.cells) || s.nextBlock >= p.blocks.GetLimit():
			s.cellID, s.blockIndex, s.nextBlock = 0, 0, 0
		case s.blockIndex >= len(p.cells[s.cellID].blocks):
			s.cellID, s.blockIndex = s.cellID+1, 0
		case p.blocks.IsFree(uint32(s.nextBlock)):
			s.nextBlock++
		default:
			p.swapBlocks(p.cells[s.cellID].blocks[s.blockIndex], uint32(s.nextBlock))
			s.blockIndex, s.nextBlock = s.blockIndex+1, s.nextBlock+1
			return
		}
	}
}

// swapBlocks exchanges two blocks that are in use.
func (p *Partition) swapBlocks(a, b uint32) {
	if a == b {
		return
	}
	cellA, cellB := &p.cells[p.owners.Items[a]], &p.cells[p.owners.Items[b]]
	indexA, indexB := slices.Index(cellA.blocks, a), slices.Index(cellB.blocks, b)
	cellA.blocks[indexA], cellB.blocks[indexB] = b, a
	p.owners.Items[a], p.owners.Items[b] = p.owners.Items[b], p.owners.Items[a]
	var rowsA, rowsB [blockRows]uint32
	countA := min(blockRows, int(cellA.rowCount)-indexA*blockRows)
	countB := min(blockRows, int(cellB.rowCount)-indexB*blockRows)
	p.loadBlockRows(a, rowsA[:countA])
	p.loadBlockRows(b, rowsB[:countB])
	swapRanges(p.records.heads.Items, blockRows*p.records.headBytes, a, b)
	swapRanges(p.records.tails.Items, blockRows*p.records.tailBytes, a, b)
	for _, c := range p.columns {
		swapRanges(c.tags.Items, blockRows, a, b)
	}
	p.storeBlockRows(b, rowsA[:countA])
	p.storeBlockRows(a, rowsB[:countB])
}

// loadBlockRows also prefetches what storeBlockRows writes.
func (p *Partition) loadBlockRows(block uint32, rows []uint32) {
	for i := range rows {
		rows[i] = p.rows.Get(block*blockRows + uint32(i))
	}
	p.positions.Prefetch(rows)
}

func (p *Partition) storeBlockRows(block uint32, rows []uint32) {
	for i, row := range rows {
		p.setRow(block*blockRows+uint32(i), row)
	}
}

// swapRanges exchanges the ranges a and b of items, which each have the given length.
func swapRanges[T any](items []T, length int, a, b uint32) {
	var buffer [256]T
	first, second := items[int(a)*length:][:length], items[int(b)*length:][:length]
	for len(first) > 0 {
		count := copy(buffer[:], first)
		copy(first, second[:count])
		copy(second, buffer[:count])
		first, second = first[count:], second[count:]
	}
}
