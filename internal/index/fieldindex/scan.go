package fieldindex

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// ScanBatchSize is the number of rows that AppendMatches tests. Their codes fit in the L1 cache.
	ScanBatchSize = 2048
	wordsPerBatch = ScanBatchSize / rowsPerWord
	// Picoseconds per row: see journal/filter-planner.md.
	columnReadCost, rowFilterCost = 150, 2000
	// maxMemberBits bounds the bitmap of keyword IDs, at 64 KiB.
	maxMemberBits = 1 << 19
	// maxMemberBitmaps bounds those bitmaps for a whole filter.
	maxMemberBitmaps = 16
)

// rowSelection has a bit for each row of a batch.
type rowSelection [wordsPerBatch]uint64

func (s *rowSelection) intersect(other *rowSelection) {
	for i, word := range other {
		s[i] &= word
	}
}

func (s *rowSelection) subtract(other *rowSelection) {
	for i, word := range other {
		s[i] &^= word
	}
}

func (s *rowSelection) unite(other *rowSelection) {
	for i, word := range other {
		s[i] |= word
	}
}

// scanCost holds the picoseconds that a scan spends on a predicate: pass for every row, and perRow for each
// that the passes of all predicates have left. If perRow is 0, the pass decides.
type scanCost struct {
	pass, perRow int
	// columns each add columnReadCost, however many passes read them.
	columns record.FieldSet
}

// codeRange holds the codes from first to last, inclusive.
type codeRange struct{ first, last uint64 }

// scanPlan is how a scan tests a predicate.
type scanPlan struct {
	// ranges holds the matching codes, of which 0 stands for absent values.
	ranges []codeRange
	// members, if not nil, is ranges as a bitmap for markMembers.
	members []uint32
	// cost is in picoseconds per row.
	cost int
	// isPerRow means that the predicate must be tested one row at a time.
	isPerRow bool
}

func (p *valuePredicate) getScanPlan() *scanPlan {
	if p.scanPlan == nil {
		p.scanPlan = p.buildScanPlan()
	}
	return p.scanPlan
}

func (p *valuePredicate) buildScanPlan() *scanPlan {
	isKeyword := p.column.dictionary != nil
	if p.hasBounds && isKeyword {
		return &scanPlan{isPerRow: true}
	}
	plan, costs := &scanPlan{ranges: p.buildCodeRanges()}, getKernelCosts()
	plan.cost = len(plan.ranges) * costs.rangePass
	if isKeyword && plan.cost > costs.memberPass && *p.memberBitmapCount < maxMemberBitmaps {
		if plan.members = buildMemberBitmap(plan.ranges); plan.members != nil {
			plan.cost = costs.memberPass
			*p.memberBitmapCount++
		}
	}
	plan.isPerRow = plan.cost > rowFilterCost
	return plan
}

// buildMemberBitmap returns the bitmap of sorted ranges of keyword IDs, or nil if
// it would exceed maxMemberBits.
func buildMemberBitmap(ranges []codeRange) []uint32 {
	// All IDs from uniformFrom on match, or none does.
	final := ranges[len(ranges)-1]
	uniformFrom := final.last + 1
	if final.last == math.MaxUint32 {
		uniformFrom = final.first
	}
	if uniformFrom >= maxMemberBits {
		return nil
	}
	members := make([]uint32, uniformFrom/32+1)
	for _, r := range ranges {
		for id, end := r.first, min(r.last+1, uint64(32*len(members))); id < end; {
			count := min(32-id%32, end-id)
			members[id/32] |= uint32(1<<count-1) << (id % 32)
			id += count
		}
	}
	return members
}

func (p *valuePredicate) buildCodeRanges() []codeRange {
	members := slices.DeleteFunc(slices.Clone(p.memberCodes.buckets), func(code uint64) bool { return code == 0 })
	slices.Sort(members)
	ranges := []codeRange{}
	addRange := func(first, last uint64) {
		if count := len(ranges); count > 0 && ranges[count-1].last+1 == first {
			ranges[count-1].last = last
		} else {
			ranges = append(ranges, codeRange{first, last})
		}
	}
	if p.matchesAbsent {
		addRange(0, 0)
	}
	if p.listsMatches {
		for _, code := range members {
			addRange(code, code)
		}
		return ranges
	}
	first, last := uint64(1), uint64(math.MaxUint32)
	if p.column.dictionary == nil {
		low, width := p.getInt64Bounds()
		if first, last = max(1, low), low+width-1; width == 0 || last == 0 {
			return ranges
		}
	}
	for _, code := range members {
		if code > first {
			addRange(first, code-1)
		}
		if code == last {
			return ranges
		}
		first = code + 1
	}
	addRange(first, last)
	return ranges
}

func (p *valuePredicate) getScanCost() scanCost {
	if plan := p.getScanPlan(); !plan.isPerRow {
		return scanCost{pass: plan.cost, columns: record.NewFieldSet(p.column.field.ID)}
	}
	return scanCost{perRow: rowFilterCost}
}

func (p *valuePredicate) narrowSelection(selected *rowSelection, start int) {
	if plan := p.getScanPlan(); !plan.isPerRow {
		var marked rowSelection
		p.markMatches(marked[:], start/rowsPerWord, plan)
		selected.intersect(&marked)
	}
}

// markMatches sets the bits of the rows that match plan. words starts at firstWord.
func (p *valuePredicate) markMatches(words []uint64, firstWord int, plan *scanPlan) {
	c, start := p.column, firstWord*rowsPerWord
	if plan.members != nil {
		markMembers(words, c.keywordIDs.Items[start:], plan.members)
		return
	}
	if c.dictionary != nil {
		for _, r := range plan.ranges {
			markRange32(words, c.keywordIDs.Items[start:], uint32(r.first), uint32(r.last-r.first))
		}
		return
	}
	for _, r := range plan.ranges {
		markRange64(words, c.codes.Items[start:], r.first, r.last-r.first)
	}
	if p.matchesMinimum != p.matchesAbsent {
		for i := range words {
			words[i] ^= c.minimumRows.array.Items[firstWord+i]
		}
	}
}

// AppendMatches appends, in order, the matches among the ScanBatchSize rows from
// start, which is a multiple of ScanBatchSize.
func (m *Matcher) AppendMatches(rows []uint32, start int) []uint32 {
	t, first := m.table, len(rows)
	if start+ScanBatchSize > t.GetRowLimit() {
		rows = t.AppendLiveRows(rows, start, start+ScanBatchSize)
		return rows[:first+len(m.Filter(rows[first:]))]
	}
	selected := rowSelection(t.liveRows.array.Items[start/rowsPerWord:])
	m.predicates.narrowSelection(&selected, start)
	rows = appendSetBits(rows, &selected, start)
	matches := m.sample.filterRows(rows[first:])
	for i, p := range m.predicates {
		if p.getScanCost().perRow > 0 {
			matches = matches[:m.predicates[i:i+1].compactRows(matches, nil)]
		}
	}
	if m.excludesRows {
		matches = m.filterByRanges(matches)
	}
	return rows[:first+len(m.filterByRestrictions(matches, nil))]
}

// appendSetBits appends start plus the index of each set bit.
func appendSetBits(rows []uint32, words *rowSelection, start int) []uint32 {
	rows = slices.Grow(rows, ScanBatchSize)
	return rows[:len(rows)+listSetBits(rows[len(rows):cap(rows)], words[:], uint32(start))]
}

// EstimateScanNanoseconds returns the cost of AppendMatches for all rows. It
// requires a preceding Estimate.
func (m *Matcher) EstimateScanNanoseconds() int {
	rowLimit := m.table.GetRowLimit()
	total, remainingCount := scanCost{perRow: rowFilterCost}, rowLimit
	for _, t := range m.terms {
		if t.predicate == nil {
			continue
		}
		cost := t.predicate.getScanCost()
		total.pass, total.perRow = total.pass+cost.pass, max(total.perRow, cost.perRow)
		total.columns |= cost.columns
		if cost.perRow == 0 {
			remainingCount = min(remainingCount, t.rowCount)
		}
	}
	total.perRow += 1000 * restrictionNanoseconds * len(m.restrictions)
	total.pass += columnReadCost * bits.OnesCount64(uint64(total.columns))
	return (rowLimit*total.pass + remainingCount*total.perRow) / 1000
}
