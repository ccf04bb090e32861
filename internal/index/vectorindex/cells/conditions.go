package cells

import "github.com/lagbound/lagbound/internal/index/tags"

// selectCells returns those of candidates, a set of the cells from firstID on, whose summaries admit conditions.
func (p *Partition) selectCells(firstID uint32, candidates uint64, conditions []tags.Condition) uint64 {
	for i := range conditions {
		if condition := &conditions[i]; condition.Alternatives != nil {
			var admitted uint64
			for _, alternative := range condition.Alternatives {
				admitted |= p.selectCells(firstID, candidates&^admitted, alternative)
			}
			candidates = admitted
		} else if c := p.findColumn(condition.ColumnID); c.HasElements == condition.IsForElements {
			candidates = c.selectCells(firstID, candidates, condition.Ranges)
		}
	}
	return candidates
}

// matchConditions clears the bits of masks[i] whose row in c.blocks[i] is not admitted. depth is the number
// of enclosing alternatives.
func (c *Cursor) matchConditions(conditions []tags.Condition, masks []uint32, depth int) {
	for i := range conditions {
		switch condition := &conditions[i]; {
		case condition.Alternatives != nil:
			c.matchAlternatives(condition.Alternatives, masks, depth)
		case condition.IsForElements:
		case condition.GetSet() != nil:
			matchTagSet(c.partition.findColumn(condition.ColumnID).tags.Items, condition.GetSet()[:], c.blocks, masks)
		default:
			matchTags(c.partition.findColumn(condition.ColumnID).tags.Items, condition.Ranges, c.blocks, masks)
		}
	}
}

func (c *Cursor) matchAlternatives(alternatives [][]tags.Condition, masks []uint32, depth int) {
	if len(alternatives) == 1 {
		c.matchConditions(alternatives[0], masks, depth)
		return
	}
	if depth == len(c.nestedMasks) {
		c.nestedMasks = append(c.nestedMasks, nil)
	}
	c.nestedMasks[depth] = append(append(c.nestedMasks[depth][:0], masks...), masks...)
	unmatched, matches := c.nestedMasks[depth][:len(masks)], c.nestedMasks[depth][len(masks):]
	for _, alternative := range alternatives {
		c.matchConditions(alternative, matches, depth+1)
		for i, mask := range matches {
			unmatched[i] &^= mask
			matches[i] = unmatched[i]
		}
	}
	for i, mask := range unmatched {
		masks[i] &^= mask
	}
}
