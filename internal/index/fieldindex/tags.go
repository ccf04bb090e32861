package fieldindex

import (
	"math"
	"math/bits"

	"github.com/lagbound/lagbound/internal/base/record"
)

// A tag is a lossy 16-bit copy of a value, for structures that store their rows in another order. Tag 0 is that of an
// absent value. A keyword's tag is the low half of its ID. An integer's tag is a floating-point number that keeps
// the order: its distance from a round number near the column's first value, to 1 part in 512.
const (
	tagMantissaBits = 9
	tagOriginUnit   = 1 << 20
	// A condition with more ranges than maxTagRanges is left to Filter.
	maxTagRanges = 256
)

func (c *column) computeIntegerTag(code uint64) uint16 {
	const middle = 1 << 15
	if code == 0 {
		return 0
	}
	distance := max(code, c.tagOrigin) - min(code, c.tagOrigin)
	exponent := max(0, bits.Len64(distance)-tagMantissaBits-1)
	magnitude := uint16(exponent<<tagMantissaBits) + uint16(distance>>exponent)
	if code < c.tagOrigin {
		return middle - magnitude
	}
	return middle + magnitude
}

// GatherTags stores the tag of each of rows for the field at columnIndex of GetFields. It changes the table
// if it meets the first value of that field.
func (t *Table) GatherTags(columnIndex int, rows []uint32, tags []uint16) {
	c := t.columns[columnIndex]
	for i, row := range rows {
		if c.dictionary != nil {
			tags[i] = uint16(c.keywordIDs.Items[row])
			continue
		}
		code := c.codes.Items[row]
		if !c.hasTagOrigin && code != 0 {
			c.tagOrigin, c.hasTagOrigin = (code+tagOriginUnit/2)/tagOriginUnit*tagOriginUnit, true
		}
		tags[i] = c.computeIntegerTag(code)
	}
}

// VisitTagRanges calls visit for each condition that tags can test. Every present match has a tag in one of its
// ranges, each of which is a first and a last tag, modulo 65,536.
func (m *Matcher) VisitTagRanges(visit func(field record.FieldID, ranges [][2]uint16)) {
	for _, p := range m.predicates {
		c := p.column
		if p.hasBounds && c.dictionary != nil || len(p.getScanPlan().ranges) > maxTagRanges {
			continue
		}
		ranges := make([][2]uint16, len(p.getScanPlan().ranges))
		for i, r := range p.getScanPlan().ranges {
			if c.dictionary == nil {
				ranges[i] = [2]uint16{c.computeIntegerTag(r.first), c.computeIntegerTag(r.last)}
			} else {
				ranges[i] = [2]uint16{uint16(r.first), uint16(min(r.last, r.first+math.MaxUint16))}
			}
		}
		// The lowest integer has the code of an absent value.
		if p.matchesMinimum {
			ranges = append(ranges, [2]uint16{})
		}
		visit(c.field.ID, ranges)
	}
}
