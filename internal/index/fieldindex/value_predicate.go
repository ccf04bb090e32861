package fieldindex

import (
	"fmt"
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// filterBatchSize is the number of values that are loaded before they are tested.
const filterBatchSize = 256

// valuePredicate is a condition on an Int64 or Keyword column, compiled against its stored codes.
type valuePredicate struct {
	column *column
	// members are the values that match if listsMatches, and otherwise the
	// values within the bounds that do not. They may alias the condition.
	members      []record.Value
	listsMatches bool
	// memberCodes holds the nonzero codes of members as of dictionaryEpoch.
	memberCodes     codeSet
	dictionaryEpoch uint64
	// scanPlan caches the result of buildScanPlan.
	scanPlan *scanPlan
	// memberBitmapCount points to the matcher's number of scan plans with a bitmap.
	memberBitmapCount *int
	// bounds contains the values that the condition's Lower and Upper admit.
	bounds    interval
	hasBounds bool
	// matchesAbsent and matchesMinimum decide code 0.
	matchesAbsent, matchesMinimum bool
}

func newValuePredicate(c *column, condition *record.Condition, memberBitmapCount *int) (*valuePredicate, error) {
	if len(condition.All) > 0 {
		return nil, fmt.Errorf("a condition on field %q has All, which requires a list", c.field.Name)
	}
	for _, values := range [][]record.Value{condition.In, condition.NotIn, {condition.Lower.Value, condition.Upper.Value}} {
		for i := range values {
			if err := c.checkType(&values[i]); err != nil {
				return nil, err
			}
		}
	}
	p := &valuePredicate{column: c, memberBitmapCount: memberBitmapCount, bounds: interval{upper: maxBound}}
	p.listsMatches = condition.HasIn || condition.HasExists && !condition.Exists
	p.matchesAbsent = condition.Matches(record.Value{})
	p.matchesMinimum = c.dictionary == nil && condition.Matches(record.NewInt64(math.MinInt64))
	if lower := condition.Lower; lower.Value.Type != record.Null {
		p.bounds.lower, p.hasBounds = newValueBound(lower.Value, !lower.Inclusive), !p.listsMatches
	}
	if upper := condition.Upper; upper.Value.Type != record.Null {
		p.bounds.upper, p.hasBounds = newValueBound(upper.Value, upper.Inclusive), !p.listsMatches
	}
	listed, membership := condition.In, condition
	if !p.listsMatches {
		listed, membership = condition.NotIn, &record.Condition{Lower: condition.Lower, Upper: condition.Upper}
	}
	isNoMember := func(value record.Value) bool { return value.Type == record.Null || !membership.Matches(value) }
	if p.members = listed; slices.ContainsFunc(listed, isNoMember) {
		p.members = slices.DeleteFunc(slices.Clone(listed), isNoMember)
	}
	p.encodeMembers()
	return p, nil
}

func (p *valuePredicate) encodeMembers() {
	d := p.column.dictionary
	p.memberCodes.reset(len(p.members))
	if p.scanPlan != nil && p.scanPlan.members != nil {
		*p.memberBitmapCount--
	}
	p.scanPlan = nil
	for _, value := range p.members {
		if d == nil {
			p.memberCodes.add(encodeInt64(value.Int64))
		} else {
			p.memberCodes.add(uint64(d.find(value.Keyword)))
		}
	}
	if d != nil {
		p.dictionaryEpoch = d.epoch
	}
}

// refresh follows the keyword IDs that were assigned or freed since the last call.
func (p *valuePredicate) refresh() {
	if d := p.column.dictionary; d != nil && d.epoch != p.dictionaryEpoch {
		p.encodeMembers()
	}
}

// getValueIntervals returns one interval of a column's index per value.
func getValueIntervals(values []record.Value) []interval {
	intervals := make([]interval, len(values))
	for i, value := range values {
		intervals[i] = interval{newValueBound(value, false), newValueBound(value, true)}
	}
	return intervals
}

// getIntervals returns, in order, the intervals of the column's index that hold
// exactly the matching rows that have a value.
func (p *valuePredicate) getIntervals() []interval {
	intervals := getValueIntervals(p.members)
	if p.listsMatches {
		return intervals
	}
	rest := p.bounds
	for i, excluded := range intervals {
		intervals[i], rest.lower = interval{rest.lower, excluded.lower}, excluded.upper
	}
	return append(intervals, rest)
}

func (p *valuePredicate) countMatchingAbsentRows() int {
	return p.column.countAbsentRows() * convertToInt(p.matchesAbsent)
}

func (p *valuePredicate) buildTerm() term {
	t, absentCount := newIntervalTerm(&p.column.index, p.getIntervals), p.countMatchingAbsentRows()
	t.predicate, t.rowCount, t.isPartial = p, t.rowCount+absentCount, absentCount > 0
	t.sources[0].isKeyOrdered = p.listsMatches
	return t
}

func (p *valuePredicate) countByRank() (count int, ok bool) {
	countRows := p.column.index.countRows
	if p.column.dictionary != nil && p.listsMatches {
		countRows = p.column.index.countKeywordRows
	}
	for _, v := range p.getIntervals() {
		count += countRows(&v)
	}
	return count + p.countMatchingAbsentRows(), true
}

// filter compacts rows to those that match.
func (p *valuePredicate) filter(rows []uint32) []uint32 {
	var (
		codes   [filterBatchSize]uint64
		matches [filterBatchSize]bool
		count   int
	)
	for start := 0; start < len(rows); start += filterBatchSize {
		batch := rows[start:min(len(rows), start+filterBatchSize)]
		p.column.gatherCodes(batch, codes[:])
		p.testCodes(codes[:len(batch)], matches[:len(batch)])
		for i, row := range batch {
			isMatch := matches[i]
			if codes[i] == 0 {
				isMatch = p.matchesZeroCode(row)
			}
			rows[count] = row
			count += convertToInt(isMatch)
		}
	}
	return rows[:count]
}

func (p *valuePredicate) matchesZeroCode(row uint32) bool {
	if p.column.dictionary == nil && p.column.minimumRows.contains(row) {
		return p.matchesMinimum
	}
	return p.matchesAbsent
}

// testCodes decides each nonzero code.
func (p *valuePredicate) testCodes(codes []uint64, matches []bool) {
	matches = matches[:len(codes)]
	switch {
	case !p.hasBounds:
		p.memberCodes.testCodes(codes, matches, p.listsMatches)
		return
	case p.column.dictionary != nil:
		p.testKeywordBounds(codes, matches)
	default:
		p.testInt64Bounds(codes, matches)
	}
	if len(p.members) > 0 {
		for i, code := range codes {
			matches[i] = matches[i] && !p.memberCodes.contains(code)
		}
	}
}

// getInt64Bounds returns the width codes from low on that are within the
// bounds. The result is arbitrary for code 0.
func (p *valuePredicate) getInt64Bounds() (low, width uint64) {
	if p.bounds.isEmpty() {
		return 0, 0
	}
	lower, upper := &p.bounds.lower, &p.bounds.upper
	low = lower.key.prefix + uint64(convertToInt(lower.isAfter))
	width = upper.key.prefix + uint64(convertToInt(upper.isAfter)) - low
	// Width 0 is the whole range if both bounds are inclusive, and otherwise no code.
	if width == 0 && !lower.isAfter && upper.isAfter {
		return 1, math.MaxUint64
	}
	return low, width
}

func (p *valuePredicate) testInt64Bounds(codes []uint64, matches []bool) {
	low, width := p.getInt64Bounds()
	for i, code := range codes {
		matches[i] = code-low < width
	}
}

func (p *valuePredicate) testKeywordBounds(codes []uint64, matches []bool) {
	index := &p.column.index
	for i, code := range codes {
		// Any row key gives the same result, because the bounds are between values.
		key := sortKey{prefix: index.dictionary.getPrefix(uint32(code)), keywordID: uint32(code)}
		matches[i] = index.compareToBound(&key, &p.bounds.lower) >= 0 && index.compareToBound(&key, &p.bounds.upper) < 0
	}
}
