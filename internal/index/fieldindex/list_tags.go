package fieldindex

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/index/tags"
)

// A list has several tags. The first exactTagCount hold a bit for each of its bitmaps. The others are a blocked
// Bloom filter of its remaining keywords, each of which sets bloomBitCount bits of one tag.
const (
	tagBits                      = 16
	exactTagCount, bloomTagCount = bitmapCount / tagBits, 4
	listTagCount                 = exactTagCount + bloomTagCount
	bloomBitCount                = 3
	// Most lists would pass a test for any of more than maxTestedKeywords.
	maxTestedKeywords = 128
)

// getTagMask returns the index of the tag in which the keyword with id sets bits, and those bits.
func (s *listStore) getTagMask(id uint32) (tagIndex int, mask uint16) {
	if bitmap := s.bitmaps.findBitmap(id); bitmap != noBitmap {
		return bitmap / tagBits, 1 << (bitmap % tagBits)
	}
	// These are steps of a linear congruential generator with a full period.
	const multiplier, increment = 0x9e3779b97f4a7c15, 1
	state := uint64(id)*multiplier + increment
	tagIndex = exactTagCount + int(state>>32*bloomTagCount>>32)
	for bits.OnesCount16(mask) < bloomBitCount {
		state = state*multiplier + increment
		mask |= 1 << (state >> 60)
	}
	return tagIndex, mask
}

func (s *listStore) computeTags(firstBlock uint32) (tags [listTagCount]uint16) {
	for _, id := range s.iterateElements(firstBlock) {
		tagIndex, mask := s.getTagMask(id)
		tags[tagIndex] |= mask
		tags[presenceBitmap/tagBits] |= 1 << (presenceBitmap % tagBits)
	}
	return tags
}

func (s *listStore) gatherTags(tagIndex int, rows []uint32, tags []uint16) {
	var blocks [MaxPrefetchCount]uint32
	for batch := range slices.Chunk(rows, len(blocks)) {
		for i, firstBlock := range s.gatherFirstBlocks(batch, blocks[:]) {
			tags[i] = s.computeTags(firstBlock)[tagIndex]
		}
		tags = tags[len(batch):]
	}
}

func (p *listPredicate) newTagCondition(tagIndex int, ranges ...tags.Range) tags.Condition {
	return tags.Condition{ColumnID: getTagColumnID(p.column.field.ID, tagIndex), Ranges: ranges}
}

func (p *listPredicate) appendTagConditions(conditions []tags.Condition) []tags.Condition {
	if p.matchesNothing() {
		return append(conditions, p.newTagCondition(0))
	}
	if p.condition.HasIn {
		conditions = p.appendKeywordConditions(conditions, p.in.ids)
	}
	for i := range p.all.ids {
		conditions = p.appendKeywordConditions(conditions, p.all.ids[i:i+1])
	}
	required := p.requiredBitmaps
	if len(p.in.ids)+len(p.all.ids) > 0 {
		required = 0 // The conditions above imply them.
	}
	for tagIndex := range exactTagCount {
		shift := tagIndex * tagBits
		if tested := uint16((required | p.excludedBitmaps) >> shift); tested != 0 {
			expected := tags.Range{First: uint16(required >> shift), IgnoredBits: ^tested}
			conditions = append(conditions, p.newTagCondition(tagIndex, expected))
		}
	}
	return conditions
}

// appendKeywordConditions appends conditions that admit the lists with any of ids.
func (p *listPredicate) appendKeywordConditions(conditions []tags.Condition, ids []uint32) []tags.Condition {
	var ranges [listTagCount][]tags.Range
	summary := p.newTagCondition(0)
	summary.IsForElements = true
	for _, id := range ids {
		summary.Ranges = append(summary.Ranges, tags.Range{First: computeKeywordTag(id)})
		switch tagIndex, mask := p.lists.getTagMask(id); {
		case tagIndex >= exactTagCount:
			ranges[tagIndex] = append(ranges[tagIndex], tags.Range{First: mask, IgnoredBits: ^mask})
		case ranges[tagIndex] == nil:
			ranges[tagIndex] = []tags.Range{{First: 1, Span: math.MaxUint16 - 1, IgnoredBits: ^mask}}
		default:
			ranges[tagIndex][0].IgnoredBits &^= mask
		}
	}
	if len(ids) > maxTestedKeywords {
		return append(conditions, summary)
	}
	var anyTag tags.Condition
	for tagIndex := range ranges {
		if ranges[tagIndex] != nil {
			anyTag.Alternatives = append(anyTag.Alternatives, []tags.Condition{p.newTagCondition(tagIndex, ranges[tagIndex]...)})
		}
	}
	return append(conditions, summary, anyTag)
}
