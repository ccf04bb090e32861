package cells

import "slices"

// AppendCandidateRows appends the rows that PopCandidates has yet to return, in no particular order.
func (c *Cursor) AppendCandidateRows(rows []uint32) []uint32 {
	first := len(rows)
	rows = slices.Grow(rows, len(c.candidates))
	for _, candidate := range c.candidates {
		rows = append(rows, candidate.getNumber())
	}
	c.partition.rows.Gather(rows[first:], rows[first:])
	return rows
}

// DropCandidates keeps the rows of AppendCandidateRows that may be within their element of maxDistances.
func (c *Cursor) DropCandidates(maxDistances []float32) {
	all := c.candidates
	c.candidates = all[:0]
	for i, candidate := range all {
		if !(candidate.getScore() > c.computeMaxScore(maxDistances[i])) {
			c.candidates.Push(candidate)
		}
	}
}
