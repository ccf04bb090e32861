// Package tags describes the lossy 16-bit copies of field values with which a structure filters rows that it
// stores in its own order. The field index computes tags and conditions on them, and the cells store and test them.
package tags

import "slices"

// Column describes the tags of one field.
type Column struct {
	// ID identifies the field. A new column has tag 0 in every row.
	ID uint32
	// IsSummarized lets a search skip the cells that lack a listed tag. It suits keywords.
	IsSummarized bool
	// HasElements makes the summary hold the results of Host.AppendElementTags instead of the tags. It suits lists.
	HasElements bool
}

// MaxComparedRanges is the count above which a lookup of each tag in a Set costs less than a comparison per range.
const MaxComparedRanges = 16

// Range holds the tags that are, without IgnoredBits, from First to First+Span, inclusive and modulo 65,536.
type Range struct{ First, Span, IgnoredBits uint16 }

// Set has a bit for each tag.
type Set [1 << 16 / 32]uint32

// Condition admits the rows whose tag in one column is in one of Ranges.
type Condition struct {
	ColumnID uint32
	Ranges   []Range
	// IsForElements makes Ranges apply to the element tags of a column that has them. It excludes only whole cells.
	IsForElements bool
	// Alternatives, if not nil, replaces the other fields. It admits the rows that all conditions of any one admit.
	Alternatives [][]Condition

	// set caches many Ranges.
	set *Set
}

// GetSet returns nil if the ranges must be compared.
func (c *Condition) GetSet() *Set {
	ignoresBits := func(r Range) bool { return r.IgnoredBits != 0 }
	if c.set != nil || len(c.Ranges) <= MaxComparedRanges || slices.ContainsFunc(c.Ranges, ignoresBits) {
		return c.set
	}
	c.set = new(Set)
	for _, r := range c.Ranges {
		for tag, remaining := r.First, int(r.Span)+1; remaining > 0; {
			count := min(32-int(tag%32), remaining)
			c.set[tag/32] |= uint32(1<<count-1) << (tag % 32)
			tag, remaining = tag+uint16(count), remaining-count
		}
	}
	return c.set
}
