package cells

import "slices"

// Above maxComparedRanges, a lookup of each tag in a tagSet costs less than a comparison per range.
const maxComparedRanges = 16

// TagRange holds the tags that are, without IgnoredBits, from First to First+Span, inclusive and modulo 65,536.
type TagRange struct{ First, Span, IgnoredBits uint16 }

// tagSet has a bit for each tag.
type tagSet [1 << 16 / 32]uint32

// Condition admits the rows whose tag in one column is in one of Ranges.
type Condition struct {
	ColumnID uint32
	Ranges   []TagRange
	// IsForElements makes Ranges apply to the element tags of a column that has them. It excludes only whole cells.
	IsForElements bool
	// Alternatives, if not nil, replaces the other fields. It admits the rows that all conditions of any one admit.
	Alternatives [][]Condition

	// set caches many Ranges.
	set *tagSet
}

// getSet returns nil if the ranges must be compared.
func (c *Condition) getSet() *tagSet {
	ignoresBits := func(r TagRange) bool { return r.IgnoredBits != 0 }
	if c.set != nil || len(c.Ranges) <= maxComparedRanges || slices.ContainsFunc(c.Ranges, ignoresBits) {
		return c.set
	}
	c.set = new(tagSet)
	for _, r := range c.Ranges {
		for tag, remaining := r.First, int(r.Span)+1; remaining > 0; {
			count := min(32-int(tag%32), remaining)
			c.set[tag/32] |= uint32(1<<count-1) << (tag % 32)
			tag, remaining = tag+uint16(count), remaining-count
		}
	}
	return c.set
}

// selectCells returns those of candidates, a set of the cells from firstID on, whose summaries admit conditions.
func (p *Partition) selectCells(firstID uint32, candidates uint64, conditions []Condition) uint64 {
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
func (c *Cursor) matchConditions(conditions []Condition, masks []uint32, depth int) {
	for i := range conditions {
		switch condition := &conditions[i]; {
		case condition.Alternatives != nil:
			c.matchAlternatives(condition.Alternatives, masks, depth)
		case condition.IsForElements:
		case condition.getSet() != nil:
			matchTagSet(c.partition.findColumn(condition.ColumnID).tags.Items, condition.set[:], c.blocks, masks)
		default:
			matchTags(c.partition.findColumn(condition.ColumnID).tags.Items, condition.Ranges, c.blocks, masks)
		}
	}
}

func (c *Cursor) matchAlternatives(alternatives [][]Condition, masks []uint32, depth int) {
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
