package fieldindex

import (
	"math"
	"math/bits"
	"slices"
)

const (
	// ScanBatchSize is the number of rows that AppendMatches tests. Their codes fit in the L1 cache.
	ScanBatchSize = 2048
	wordsPerBatch = ScanBatchSize / rowsPerWord
	// Beyond maxVectorRanges code ranges, a hash lookup per row is faster than a pass per range.
	maxVectorRanges = 64
	// Picoseconds per row: see journal/filter-planner.md.
	columnReadCost, rangePassCost, portablePassCost, rowFilterCost = 150, 25, 700, 2000
)

// codeRange holds the codes from first to last, inclusive.
type codeRange struct{ first, last uint64 }

// getCodeRanges returns the matching codes, of which 0 stands for absent values,
// or false if the predicate must be tested one row at a time.
func (p *predicate) getCodeRanges() ([]codeRange, bool) {
	maxRangeCount := 2
	if hasAVX512 {
		maxRangeCount = maxVectorRanges
	}
	if p.hasBounds && p.column.dictionary != nil {
		return nil, false
	}
	if p.codeRanges == nil {
		p.codeRanges = p.buildCodeRanges()
	}
	return p.codeRanges, len(p.codeRanges) <= maxRangeCount
}

func (p *predicate) buildCodeRanges() []codeRange {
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
	if p.condition.HasIn {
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

// markMatches sets the bits of the rows whose code is in ranges. words starts at firstWord.
func (p *predicate) markMatches(words []uint64, firstWord int, ranges []codeRange) {
	c, start := p.column, firstWord*rowsPerWord
	if c.dictionary != nil {
		for _, r := range ranges {
			markRange32(words, c.keywordIDs.Items[start:], uint32(r.first), uint32(r.last-r.first))
		}
		return
	}
	for _, r := range ranges {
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
	firstWord := start / rowsPerWord
	selected := [wordsPerBatch]uint64(t.liveRows.array.Items[firstWord:])
	for _, p := range m.predicates {
		if ranges, ok := p.getCodeRanges(); ok {
			var marked [wordsPerBatch]uint64
			p.markMatches(marked[:], firstWord, ranges)
			for i, word := range marked {
				selected[i] &= word
			}
		}
	}
	rows = appendSetBits(rows, &selected, start)
	matches := rows[first:]
	for _, p := range m.predicates {
		if _, ok := p.getCodeRanges(); !ok {
			matches = p.filter(matches)
		}
	}
	if m.excludesRows {
		matches = m.filterByRanges(matches)
	}
	return rows[:first+len(matches)]
}

// appendSetBits appends start plus the index of each set bit. It decodes eight
// bits at a time and discards the excess, so that few branches depend on the data.
func appendSetBits(rows []uint32, words *[wordsPerBatch]uint64, start int) []uint32 {
	const groupSize = 8
	count := len(rows)
	rows = slices.Grow(rows, ScanBatchSize+groupSize)[:count+ScanBatchSize+groupSize]
	for i, word := range words {
		base, end := uint32(start+i*rowsPerWord), count+bits.OnesCount64(word)
		for ; count < end; count += groupSize {
			group := (*[groupSize]uint32)(rows[count:])
			for j := range group {
				group[j] = base + uint32(bits.TrailingZeros64(word))
				word &= word - 1
			}
		}
		count = end
	}
	return rows[:count]
}

// EstimateScanNanoseconds returns the cost of AppendMatches for all rows. It
// requires a preceding Estimate.
func (m *Matcher) EstimateScanNanoseconds() int {
	passCost := portablePassCost
	if hasAVX512 {
		passCost = rangePassCost
	}
	rowLimit := m.table.GetRowLimit()
	picoseconds, remainingCount := 0, rowLimit
	for _, t := range m.terms {
		if t.predicate == nil {
			continue
		}
		if ranges, ok := t.predicate.getCodeRanges(); ok {
			picoseconds += rowLimit * (columnReadCost + len(ranges)*passCost)
			remainingCount = min(remainingCount, t.rowCount)
		}
	}
	return (picoseconds + remainingCount*rowFilterCost) / 1000
}
