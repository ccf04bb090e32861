package fieldindex

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// A walk reads an element's block to find its row, and so costs as much as one of elementWalkCost rows.
	elementWalkCost = 2
	// Picoseconds per row for a pass over one bitmap, and for a test of the row's blocks.
	bitmapPassCost, listFilterCost = 10, 12000
)

// listPredicate is a condition on a KeywordList column.
type listPredicate struct {
	column    *column
	lists     *listStore
	condition *record.Condition

	// The other fields are derived from the dictionary as of dictionaryEpoch, and from bitmapKeywordIDs.
	dictionaryEpoch  uint64
	bitmapKeywordIDs [bitmapCount]uint32
	in, notIn, all   keywordSet
	// A match is in each of requiredBitmaps, in none of excludedBitmaps, and in one of anyBitmaps unless that is 0.
	requiredBitmaps, excludedBitmaps, anyBitmaps uint64
	// needsBlocks says that the bitmaps do not decide.
	needsBlocks bool
}

// keywordSet holds those keywords of a condition's operator that are in the dictionary.
type keywordSet struct {
	ids   []uint32
	codes codeSet
	// bitmaps has a bit for each of ids that has a bitmap.
	bitmaps uint64
}

func (k *keywordSet) encodeValues(lists *listStore, values []record.Value) {
	k.ids, k.bitmaps = k.ids[:0], 0
	if len(values) > 0 {
		k.codes.reset(len(values))
	}
	for _, value := range values {
		if id := lists.dictionary.find(value.Keyword); id != noKeyword {
			k.ids = append(k.ids, id)
			k.codes.add(uint64(id))
			if bitmap := lists.bitmaps.findBitmap(id); bitmap != noBitmap {
				k.bitmaps |= 1 << bitmap
			}
		}
	}
}

func (k *keywordSet) contains(id uint32) bool { return len(k.ids) > 0 && k.codes.contains(uint64(id)) }

func (k *keywordSet) hasAllBitmaps() bool { return bits.OnesCount64(k.bitmaps) == len(k.ids) }

func newListPredicate(c *column, condition *record.Condition) (*listPredicate, error) {
	isNoKeyword := func(value record.Value) bool { return value.Type != record.Keyword }
	for _, values := range [][]record.Value{condition.In, condition.NotIn, condition.All} {
		if condition.HasBounds() || slices.ContainsFunc(values, isNoKeyword) {
			return nil, fmt.Errorf("a condition on the list %q has a bound, or a value that is no keyword", c.field.Name)
		}
	}
	p := &listPredicate{column: c, lists: c.lists, condition: condition}
	p.encodeKeywords()
	return p, nil
}

func (p *listPredicate) encodeKeywords() {
	const presence = 1 << presenceBitmap
	c := p.condition
	p.dictionaryEpoch, p.bitmapKeywordIDs = p.lists.dictionary.epoch, p.lists.bitmaps.keywordIDs
	p.in.encodeValues(p.lists, c.In)
	p.notIn.encodeValues(p.lists, c.NotIn)
	p.all.encodeValues(p.lists, c.All)
	p.requiredBitmaps, p.excludedBitmaps, p.anyBitmaps = p.all.bitmaps, p.notIn.bitmaps, 0
	if p.in.hasAllBitmaps() {
		p.anyBitmaps = p.in.bitmaps
	}
	if !c.Matches(record.Value{}) && p.requiredBitmaps|p.anyBitmaps == 0 {
		p.requiredBitmaps = presence
	}
	if c.HasExists && !c.Exists {
		p.excludedBitmaps |= presence
	}
	p.needsBlocks = !p.in.hasAllBitmaps() || !p.notIn.hasAllBitmaps() || !p.all.hasAllBitmaps()
	if c.HasIn && len(p.in.ids) == 0 || len(p.all.ids) < len(c.All) {
		p.requiredBitmaps, p.excludedBitmaps = presence, presence
	}
}

func (p *listPredicate) matchesNothing() bool { return p.requiredBitmaps&p.excludedBitmaps != 0 }

func (p *listPredicate) refresh() {
	if p.dictionaryEpoch != p.lists.dictionary.epoch || p.bitmapKeywordIDs != p.lists.bitmaps.keywordIDs {
		p.encodeKeywords()
	}
}

func (p *listPredicate) filter(rows []uint32) []uint32 {
	switch {
	case p.matchesNothing():
		return rows[:0]
	case p.needsBlocks:
		return p.lists.filterByList(rows, p.matchesList)
	}
	count, tested := 0, p.requiredBitmaps|p.excludedBitmaps
	for _, row := range rows {
		var found uint64
		for rest := tested | p.anyBitmaps; rest != 0; rest &= rest - 1 {
			bitmap := bits.TrailingZeros64(rest)
			found |= p.lists.bitmaps.getBit(bitmap, row) << bitmap
		}
		rows[count] = row
		count += convertToInt(found&tested == p.requiredBitmaps) & convertToInt(found&p.anyBitmaps >= min(1, p.anyBitmaps))
	}
	return rows[:count]
}

// filterByList compacts rows to those whose list is accepted.
func (s *listStore) filterByList(rows []uint32, accepts func(firstBlock uint32) bool) []uint32 {
	var blocks [MaxPrefetchCount]uint32
	count := 0
	for start := 0; start < len(rows); start += len(blocks) {
		batch := rows[start:min(len(rows), start+len(blocks))]
		for i, firstBlock := range s.gatherFirstBlocks(batch, blocks[:]) {
			rows[count] = batch[i]
			count += convertToInt(accepts(firstBlock))
		}
	}
	return rows[:count]
}

func (p *listPredicate) matchesList(firstBlock uint32) bool {
	var inCount, notInCount, allCount int
	for _, id := range p.lists.iterateElements(firstBlock) {
		inCount += convertToInt(p.in.contains(id))
		notInCount += convertToInt(p.notIn.contains(id))
		allCount += convertToInt(p.all.contains(id))
	}
	c := p.condition
	return (inCount > 0 || !c.HasIn) && notInCount == 0 && allCount == len(c.All) &&
		(!c.HasExists || c.Exists == (firstBlock != noBlock))
}

func (p *listPredicate) getScanCost() scanCost {
	return scanCost{
		pass:   bitmapPassCost * bits.OnesCount64(p.requiredBitmaps|p.excludedBitmaps|p.anyBitmaps),
		perRow: listFilterCost * convertToInt(p.needsBlocks),
	}
}

func (p *listPredicate) narrowSelection(selected *rowSelection, start int) {
	batch := &p.lists.bitmaps.batches.Items[start/ScanBatchSize]
	for rest := p.requiredBitmaps; rest != 0; rest &= rest - 1 {
		selected.intersect(&batch[bits.TrailingZeros64(rest)])
	}
	for rest := p.excludedBitmaps; rest != 0; rest &= rest - 1 {
		selected.subtract(&batch[bits.TrailingZeros64(rest)])
	}
	if p.anyBitmaps != 0 {
		var union rowSelection
		for rest := p.anyBitmaps; rest != 0; rest &= rest - 1 {
			union.unite(&batch[bits.TrailingZeros64(rest)])
		}
		selected.intersect(&union)
	}
}

// estimateRows counts the separators with the keyword too, which are about 1% of its rows.
func (p *listPredicate) estimateRows(id uint32) int {
	return int(p.lists.dictionary.cells.get(id).referenceCount)
}

// estimateMatches assumes that the keywords of a list are independent.
func (p *listPredicate) estimateMatches() int {
	presentCount, absentCount := p.lists.bitmaps.rowCounts[presenceBitmap], p.countMatchingAbsentRows()
	if p.excludedBitmaps>>presenceBitmap != 0 || presentCount == 0 {
		return absentCount
	}
	multiplyShares := func(set *keywordSet, isMember bool) float64 {
		product := 1.0
		for _, id := range set.ids {
			share := min(1, float64(p.estimateRows(id))/float64(presentCount))
			if !isMember {
				share = 1 - share
			}
			product *= share
		}
		return product
	}
	share := multiplyShares(&p.all, true) * multiplyShares(&p.notIn, false)
	if p.condition.HasIn {
		share *= 1 - multiplyShares(&p.in, false)
	}
	return absentCount + int(share*float64(presentCount)+0.5)
}

func (p *listPredicate) countMatchingAbsentRows() int {
	return p.column.countAbsentRows() * convertToInt(p.condition.Matches(record.Value{}))
}

// buildTerm walks the keywords of In, the rarest keyword of All, or every keyword, whichever has the fewest elements.
func (p *listPredicate) buildTerm() term {
	best := source{index: p.lists.index, intervalCount: 1, length: p.lists.index.entryCount}
	best.getIntervals = func() []interval { return []interval{{upper: maxBound}} }
	// A row is taken from the interval of the last of its keywords for which isWalked holds.
	isWalked := func(uint32) bool { return true }
	consider := func(values []record.Value) bool {
		length := 0
		for _, value := range values {
			length += p.estimateRows(p.lists.dictionary.find(value.Keyword))
		}
		isBetter := !best.isKeyOrdered || length < best.length
		if isBetter {
			best.getIntervals = func() []interval { return getValueIntervals(values) }
			best.intervalCount, best.length, best.isKeyOrdered = len(values), length, true
		}
		return isBetter
	}
	if p.condition.HasIn && consider(p.condition.In) {
		isWalked = p.in.contains
	}
	for i := range p.condition.All {
		consider(p.condition.All[i : i+1])
	}
	if p.excludedBitmaps>>presenceBitmap != 0 {
		consider(nil)
	}
	if best.intervalCount > 1 || !best.isKeyOrdered {
		best.acceptsEntry = func(element uint32) bool { return p.lists.isLastElement(element, isWalked) }
	}
	if c := p.condition; len(c.NotIn) > 0 || len(c.All)+convertToInt(c.HasIn)+convertToInt(c.HasExists) > 1 {
		best.filters = []rowFilter{p.filter}
	}
	best.length *= elementWalkCost
	return term{predicate: p, sources: []source{best}, rowCount: p.estimateMatches(), isPartial: p.countMatchingAbsentRows() > 0}
}

// isLastElement reports whether no element after the given one in its list has a keyword that is selected.
func (s *listStore) isLastElement(element uint32, isSelected func(id uint32) bool) bool {
	isAfter := false
	for other, id := range s.iterateElements(element / elementStride) {
		if isAfter && isSelected(id) {
			return false
		}
		isAfter = isAfter || other == element
	}
	return true
}

func (p *listPredicate) countByRank() (count int, ok bool) {
	c := p.condition
	switch {
	case p.excludedBitmaps>>presenceBitmap != 0:
		return p.countMatchingAbsentRows(), true
	case len(c.In)+len(c.NotIn)+len(c.All) > 1:
		return 0, false
	}
	for _, v := range getValueIntervals(slices.Concat(c.In, c.NotIn, c.All)) {
		count = p.lists.index.countKeywordRows(&v)
	}
	if len(c.In)+len(c.All) == 0 {
		count = p.lists.bitmaps.rowCounts[presenceBitmap] - count
	}
	return count + p.countMatchingAbsentRows(), true
}
