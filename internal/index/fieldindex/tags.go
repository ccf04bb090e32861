package fieldindex

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// A tag is a lossy 16-bit copy of a value, for structures that store their rows in another order. Tag 0 is that of an
// absent value. A keyword's tag is its ID modulo 65,535. An integer's tag is a floating-point number that keeps
// the order: its distance from a round number near the column's first value, to 1 part in 512.
const (
	tagMantissaBits = 9
	tagOriginUnit   = 1 << 20
	// maxAliasTests bounds the work of proving that the tags of excluded keywords belong to no others.
	maxAliasTests = 1024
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

func computeKeywordTag(id uint32) uint16 { return uint16((id-1)%math.MaxUint16+1) * uint16(min(id, 1)) }

// tagSource is one of the tags of a column.
type tagSource struct {
	column   *column
	tagIndex int
}

func countTags(field record.Field) int {
	if field.Type == record.KeywordList {
		return listTagCount
	}
	return 1
}

func listTagSources(columns []*column) (sources []tagSource) {
	for _, c := range columns {
		for tagIndex := range countTags(c.field) {
			sources = append(sources, tagSource{c, tagIndex})
		}
	}
	return sources
}

// getTagColumnID returns a number that is field modulo record.MaxFieldCount.
func getTagColumnID(field record.FieldID, tagIndex int) uint32 {
	return uint32(tagIndex)<<16 | uint32(field)
}

// ListTagColumns returns the columns of tags for a result of GetFields.
func ListTagColumns(fields []record.Field) (columns []tags.Column) {
	for _, field := range fields {
		for tagIndex := range countTags(field) {
			isSummarized := field.Type != record.Int64 && tagIndex == 0
			columns = append(columns, tags.Column{
				ID: getTagColumnID(field.ID, tagIndex), IsSummarized: isSummarized,
				HasElements: isSummarized && field.Type == record.KeywordList,
			})
		}
	}
	return columns
}

// GatherTags stores the tag of each of rows in the column at columnIndex of ListTagColumns. It changes the table
// if it meets the first value of that field.
func (t *Table) GatherTags(columnIndex int, rows []uint32, tags []uint16) {
	c := t.tagSources[columnIndex].column
	if c.lists != nil {
		c.lists.gatherTags(t.tagSources[columnIndex].tagIndex, rows, tags)
		return
	}
	c.prefetchValues(rows)
	for i, row := range rows {
		if c.dictionary != nil {
			tags[i] = computeKeywordTag(c.keywordIDs.Items[row])
			continue
		}
		code := c.codes.Items[row]
		c.proposeTagOrigin(code)
		tags[i] = c.computeIntegerTag(code)
	}
}

// proposeTagOrigin derives the column's tag origin from the first code that is not 0.
func (c *column) proposeTagOrigin(code uint64) {
	if !c.hasTagOrigin && code != 0 {
		c.tagOrigin, c.hasTagOrigin = (code+tagOriginUnit/2)/tagOriginUnit*tagOriginUnit, true
	}
}

// AppendElementTags appends the tag of each keyword in the list of row, for the column at columnIndex of ListTagColumns.
func (t *Table) AppendElementTags(tags []uint16, columnIndex int, row uint32) []uint16 {
	lists := t.tagSources[columnIndex].column.lists
	for _, id := range lists.iterateElements(lists.firstBlocks.Items[row]) {
		tags = append(tags, computeKeywordTag(id))
	}
	return tags
}

// ListTagConditions returns conditions that the tags of every present match satisfy, apart from AppendNamedRows.
func (m *Matcher) ListTagConditions() []tags.Condition { return m.predicates.appendTagConditions(nil) }

func (p *valuePredicate) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	c := p.column
	condition := tags.Condition{ColumnID: getTagColumnID(c.field.ID, 0)}
	addRange := func(first, last uint16) {
		condition.Ranges = append(condition.Ranges, tags.Range{First: first, Span: last - first})
	}
	switch {
	case c.dictionary == nil:
		for _, r := range p.getScanPlan().ranges {
			addRange(c.computeIntegerTag(r.first), c.computeIntegerTag(r.last))
		}
		// The lowest integer has the code of an absent value.
		if p.matchesMinimum && c.usesMinimumRows {
			addRange(0, 0)
		}
	case p.listsMatches:
		for _, r := range p.getScanPlan().ranges {
			addRange(computeKeywordTag(uint32(r.first)), computeKeywordTag(uint32(r.last)))
		}
	default:
		excluded := p.listExcludedTags()
		if len(excluded) == 0 {
			return conditions
		}
		for i, tag := range excluded {
			if next := excluded[(i+1)%len(excluded)]; next != tag+1 {
				addRange(tag+1, next-1)
			}
		}
	}
	return append(conditions, condition)
}

// listExcludedTags returns, in order, tags of keywords that no match has. It requires that members do not match.
func (p *valuePredicate) listExcludedTags() (tags []uint16) {
	d := p.column.dictionary
	if !p.matchesAbsent && p.column.countAbsentRows() > 0 {
		tags = append(tags, 0)
	}
	if len(p.members)*(d.cells.GetLimit()/math.MaxUint16) > maxAliasTests {
		return tags
	}
	for _, member := range p.members {
		tag := computeKeywordTag(d.find(member.Keyword))
		isExcluded := tag != 0
		for id := int(tag); isExcluded && id < d.cells.GetLimit(); id += math.MaxUint16 {
			isExcluded = p.memberCodes.contains(uint64(id)) || !d.isValid(uint32(id))
		}
		if isExcluded {
			tags = append(tags, tag)
		}
	}
	slices.Sort(tags)
	return slices.Compact(tags)
}
