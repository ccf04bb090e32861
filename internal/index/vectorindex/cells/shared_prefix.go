package cells

import "slices"

// A prefix of at least minSharedRows keeps its code, and a Cursor may skip it.
const minSharedRows = 8

// sharedPrefix describes the first rows of a cell, which have one code. The copies of a stock photo can fill hundreds
// of cells, each with a few other rows that a search must not miss.
type sharedPrefix struct {
	// codeID is Host.GetCodeID of the rowCount rows.
	codeID   uint32
	rowCount int32
	// lastCodeID is that of the row that was added last.
	lastCodeID uint32
}

// addPosition adds a position for row to c, which has the block for it.
func (p *Partition) addPosition(c *cell, row uint32) uint32 {
	position, last := c.extend(p.config.Host.GetCodeID(row))
	if p.rowCount++; position != last {
		p.copyPosition(position, last)
	}
	return position
}

// extend returns the position for a new row with codeID, and the cell's new last position. If they differ,
// the caller moves the row at position to last.
func (c *cell) extend(codeID uint32) (position, last uint32) {
	last, shared := c.getPosition(c.rowCount), &c.shared
	c.rowCount++
	if codeID == shared.lastCodeID && codeID != shared.codeID && shared.rowCount < minSharedRows {
		shared.codeID, shared.rowCount = codeID, 0
	}
	if shared.lastCodeID = codeID; codeID != shared.codeID {
		return last, last
	}
	shared.rowCount++
	return c.getPosition(shared.rowCount - 1), last
}

func (c *cell) isInPrefix(position uint32) bool {
	blockIndex := slices.Index(c.blocks[:(c.shared.rowCount+blockRows-1)/blockRows], position/blockRows)
	return blockIndex >= 0 && blockIndex*blockRows+int(position%blockRows) < int(c.shared.rowCount)
}

// removeFromPrefix takes the position of a row that leaves c, and returns the position that is vacant afterwards.
func (p *Partition) removeFromPrefix(c *cell, position uint32) uint32 {
	if !c.isInPrefix(position) {
		return position
	}
	c.shared.rowCount--
	prefixEnd := c.getPosition(c.shared.rowCount)
	if prefixEnd != position {
		p.copyPosition(prefixEnd, position)
	}
	return prefixEnd
}

// SkipCodes lets the cursor omit the rows for whose Host.GetCodeID isSkipped reports true.
func (c *Cursor) SkipCodes(isSkipped func(codeID uint32) bool) { c.isSkipped = isSkipped }

// countSkippedRows returns the number of rows at the start of selected that the scan omits.
func (c *Cursor) countSkippedRows(selected *cell) int {
	if shared := &selected.shared; shared.rowCount >= minSharedRows && c.isSkipped != nil && c.isSkipped(shared.codeID) {
		return int(shared.rowCount)
	}
	return 0
}
