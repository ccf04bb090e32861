package textindex

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// A segment keeps the levels of maxLevelSets inputs, which take up to about a byte for each document each.
	maxLevelSets = 8
	// A set is dropped once one of editsPerLevelSet documents has an unknown level.
	editsPerLevelSet = 16
	// The documents of a level are also listed if it has at most one of documentsPerListed.
	documentsPerListed = 16
	// thresholdSampleSize values give the thresholds of a column's levels. Each pair of thresholds encloses
	// 1/levelRatio as many of the values with the highest factors as the previous one.
	thresholdSampleSize, thresholdPairCount, levelRatio = 512, 6, 2.5
	// Evaluating the boosts of one row costs as much as finding the levels of creditPerRow documents.
	creditPerRow = 4
	// maxCredit bounds the documents whose levels a search finds at the expense of earlier ones, to about 5 ms.
	maxCredit = 1 << 19

	absentLevel, levelCount = 0, 16
)

// ValueRange holds the lowest and the highest value of a column among some rows.
type ValueRange struct{ Min, Max int64 }

// EmptyRange is the range of rows that all lack a value.
var EmptyRange = ValueRange{math.MaxInt64, math.MinInt64}

// Unite returns the smallest range that contains both.
func (r ValueRange) Unite(other ValueRange) ValueRange {
	return ValueRange{min(r.Min, other.Min), max(r.Max, other.Max)}
}

// InputKey identifies the values of a BoostInput in all searches.
type InputKey [16]byte

// BoostInput is the column or the filter on which one factor of a Booster depends.
type BoostInput struct {
	Key InputKey
	// Fields has every column whose edit can change a value.
	Fields record.FieldSet
	// IsFilter says that only isPresent matters, which is set for a match.
	IsFilter   bool
	ReadValues func(rows []uint32, values []int64, isPresent []bool)
	// ComputeShare bounds the factor of a value that is absent or in values, as a share of its highest factor.
	ComputeShare func(values ValueRange) float64
}

// levelSet divides the documents of a segment by their value of one input. A search bounds the factor of a document by
// its level, which it reads in the order of the postings, and so skips most reads of rows and columns.
// See journal/boosts.md. Only MarkEdited changes a set.
type levelSet struct {
	key    InputKey
	fields record.FieldSet
	// levels has 1<<shift bits for each document. The highest level is that of an unknown value, or of a filter's match.
	levels []uint8
	shift  uint8
	// ranges has the values of each level of a column, and allValues those of all levels but the highest.
	ranges      [levelCount]ValueRange
	allValues   ValueRange
	editedCount int
	// counts has the number of documents of each level, and lists the ascending documents of the levels that are
	// listed. An edited document may be in two lists. No list but that of the edits is shorter than minListLength.
	counts        [levelCount]int
	lists         [levelCount][]uint16
	isListed      [levelCount]bool
	minListLength int
	// joint caches the last result of getJointList.
	joint atomic.Pointer[jointList]
}

func (l *levelSet) getLevel(document int) uint8 {
	position := document << l.shift
	return l.levels[position/8] >> (position % 8) & l.getHighestLevel()
}

func (l *levelSet) getHighestLevel() uint8 { return 1<<(1<<l.shift) - 1 }

func (l *levelSet) addLevel(document int, level uint8) {
	position := document << l.shift
	l.levels[position/8] |= level << (position % 8)
}

// newLevelSet requires the shared lock.
func newLevelSet(owner *segment, input *BoostInput) *levelSet {
	const batchSize = 256
	l := &levelSet{key: input.Key, fields: input.Fields, allValues: EmptyRange}
	var thresholds []int64
	if !input.IsFilter {
		l.shift, thresholds = 2, chooseThresholds(owner, input)
	}
	l.levels = make([]uint8, len(owner.GetRows())<<l.shift/8+1)
	for level := range l.ranges {
		l.ranges[level] = EmptyRange
	}
	documents, rows := make([]int, 0, batchSize), make([]uint32, 0, batchSize)
	values, isPresent := make([]int64, batchSize), make([]bool, batchSize)
	for document, row := range owner.GetRows() {
		if row != NoRow {
			documents, rows = append(documents, document), append(rows, row)
		}
		if len(rows) < batchSize && document+1 < len(owner.GetRows()) {
			continue
		}
		input.ReadValues(rows, values[:len(rows)], isPresent[:len(rows)])
		for i, document := range documents {
			if isPresent[i] {
				l.addValue(document, values[i], thresholds)
			}
		}
		documents, rows = documents[:0], rows[:0]
	}
	for _, values := range l.ranges {
		l.allValues = l.allValues.Unite(values)
	}
	l.listSmallLevels(owner)
	return l
}

func (l *levelSet) listSmallLevels(owner *segment) {
	l.counts[absentLevel], l.minListLength = owner.GetLiveCount(), owner.GetLiveCount()
	for _, count := range l.counts[absentLevel+1:] {
		l.counts[absentLevel] -= count
	}
	for level, count := range l.counts {
		if l.isListed[level] = documentsPerListed*count <= owner.GetLiveCount(); l.isListed[level] && count > 0 {
			l.lists[level], l.minListLength = make([]uint16, 0, count), min(l.minListLength, count)
		}
	}
	for document, row := range owner.GetRows() {
		if level := l.getLevel(document); l.isListed[level] && row != NoRow {
			l.lists[level] = append(l.lists[level], uint16(document))
		}
	}
}

func (l *levelSet) markEdited(document uint16) {
	level := l.getHighestLevel()
	l.addLevel(int(document), level)
	l.editedCount++
	if index, isFound := slices.BinarySearch(l.lists[level], document); l.isListed[level] && !isFound {
		l.lists[level] = slices.Insert(l.lists[level], index, document)
		l.counts[level]++
	}
}

func (l *levelSet) addValue(document int, value int64, thresholds []int64) {
	level := absentLevel + 1
	for _, threshold := range thresholds {
		level += toInt(value > threshold)
	}
	l.addLevel(document, uint8(level))
	l.counts[level]++
	l.ranges[level] = l.ranges[level].Unite(ValueRange{value, value})
}

// chooseThresholds makes the levels narrow where the factors of this search are highest. Later searches with other
// origins have valid bounds too.
func chooseThresholds(owner *segment, input *BoostInput) (thresholds []int64) {
	type sampledValue struct {
		value int64
		share float64
	}
	var rows []uint32
	for all, i := owner.GetRows(), 0; i < len(all); i += len(all)/thresholdSampleSize + 1 {
		if all[i] != NoRow {
			rows = append(rows, all[i])
		}
	}
	values, isPresent := make([]int64, len(rows)), make([]bool, len(rows))
	input.ReadValues(rows, values, isPresent)
	var sample []sampledValue
	for i, value := range values {
		if isPresent[i] {
			sample = append(sample, sampledValue{value, input.ComputeShare(ValueRange{value, value})})
		}
	}
	slices.SortFunc(sample, func(a, b sampledValue) int {
		return cmp.Or(cmp.Compare(b.share, a.share), cmp.Compare(b.value, a.value))
	})
	for range min(thresholdPairCount, len(sample)) {
		sample = sample[:int(math.Ceil(float64(len(sample))/levelRatio))]
		enclosed := EmptyRange
		for _, sampled := range sample {
			enclosed = enclosed.Unite(ValueRange{sampled.value, sampled.value})
		}
		thresholds = append(thresholds, max(enclosed.Min, math.MinInt64+1)-1, enclosed.Max)
	}
	return thresholds
}

// computeMaxShare bounds the result of ComputeShare for all documents.
func (l *levelSet) computeMaxShare(input *BoostInput) float64 {
	switch {
	case l.editedCount > 0 || input.IsFilter && l.allValues != EmptyRange:
		return 1
	default:
		return input.ComputeShare(l.allValues)
	}
}

// computeShares stores the bound of each level.
func (l *levelSet) computeShares(input *BoostInput, shares *[levelCount]float32) {
	for level := range l.getHighestLevel() {
		if shares[level] = 0; l.counts[level] > 0 {
			shares[level] = float32(input.ComputeShare(l.ranges[level]))
		}
	}
	shares[l.getHighestLevel()] = 1
}

// applyShares multiplies the bound of each document by the share of its level. It has no branch on what it loads, so
// its cache misses overlap.
func (l *levelSet) applyShares(shares *[levelCount]float32, documents []int32, bounds []float32) {
	levels, shift, mask, bounds := l.levels, l.shift%4, l.getHighestLevel()%levelCount, bounds[:len(documents)]
	for i, document := range documents {
		position := uint32(document) << shift
		bounds[i] *= shares[levels[position/8]>>(position%8)&mask]
	}
}

// levelCache holds the level sets of a segment. Its mutex orders the readers, which share the lock.
type levelCache struct {
	mutex sync.Mutex
	sets  []*levelSet
}

// findSet returns nil if the set is not cached.
func (c *levelCache) findSet(key InputKey) *levelSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, set := range c.sets {
		if set.key == key {
			return set
		}
	}
	return nil
}

// addLevelSet builds the set of input, which replaces an equal one or the oldest. It requires the shared lock.
func (x *Index) addLevelSet(owner *segment, input *BoostInput) *levelSet {
	added, cache := newLevelSet(owner, input), &owner.levels
	x.leveledFields.Or(uint64(input.Fields))
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	cache.sets = append(slices.DeleteFunc(cache.sets, func(set *levelSet) bool { return set.key == input.Key }), added)
	cache.sets = slices.Delete(cache.sets, 0, max(0, len(cache.sets)-maxLevelSets))
	return added
}

// MarkEdited must follow each edit of a row's columns, under the same hold of the exclusive lock.
func (x *Index) MarkEdited(row uint32, changedFields record.FieldSet) {
	if uint64(changedFields)&x.leveledFields.Load() == 0 || x.rows.Items[row].slot == 0 {
		return
	}
	entry := &x.rows.Items[row]
	owner := x.slots[entry.slot]
	owner.levels.sets = slices.DeleteFunc(owner.levels.sets, func(set *levelSet) bool {
		if set.fields&changedFields != 0 {
			set.markEdited(entry.document)
		}
		return editsPerLevelSet*set.editedCount > len(owner.GetRows())
	})
}

// creditTable remembers, for recent inputs, the work that searches have done for lack of their levels. A search spends
// it on level sets, so that an input which never recurs at most doubles its cost.
type creditTable struct {
	mutex   sync.Mutex
	entries [256]struct {
		key    InputKey
		credit int
	}
}

// exchangeCredit adds credit to that of key, and withdraws up to maxWithdrawal.
func (t *creditTable) exchangeCredit(key InputKey, credit, maxWithdrawal int) (withdrawal int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := &t.entries[key[0]]
	if entry.key == key {
		credit += entry.credit
	}
	withdrawal = min(credit, maxWithdrawal)
	entry.key, entry.credit = key, min(credit-withdrawal, maxCredit)
	return withdrawal
}

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
