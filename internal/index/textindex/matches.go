package textindex

import (
	"cmp"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

type bitmapWords [(postings.MaxDocuments + 63) / 64]uint64

var bitmaps = sync.Pool{New: func() any { return new(bitmapWords) }}

// noMatches is read-only.
var noMatches bitmapWords

// matchSet holds the matching documents of a segment. Its lists never change, so no delete or move outdates the set.
type matchSet struct {
	segment *segment
	// words is nil if nothing matches.
	words *bitmapWords
	// matchCount was the number of live matches when the segment had liveCount documents.
	matchCount, liveCount int
}

func (m *matchSet) getBitmap() postings.Bitmap { return m.words[:len(m.segment.GetLiveBitmap())] }

func (m *matchSet) countLiveMatches() {
	m.matchCount, m.liveCount = m.getBitmap().CountIntersection(m.segment.GetLiveBitmap()), m.segment.GetLiveCount()
}

func (m *matchSet) release() {
	if m.words != nil {
		bitmaps.Put(m.words)
	}
	*m = matchSet{}
}

func (r *Reader) releaseMatchSets() {
	for i := range r.matchSets {
		r.matchSets[i].release()
	}
	r.matchSets = r.matchSets[:0]
}

func (r *Reader) growMatchSets() {
	r.matchSets = append(r.matchSets, make([]matchSet, len(r.index.slots)-len(r.matchSets))...)
}

// resetMatchSet returns the empty set for current.
func (r *Reader) resetMatchSet(current *segment) *matchSet {
	r.growMatchSets()
	set := &r.matchSets[current.slot]
	set.release()
	set.segment = current
	return set
}

func (r *Reader) findMatches(current plannedSegment) *matchSet {
	set := r.resetMatchSet(current.segment)
	r.fillMatchSet(set, current)
	return set
}

// fillMatchSet requires an empty set.
func (r *Reader) fillMatchSet(set *matchSet, current plannedSegment) {
	set.segment, set.words = current.segment, bitmaps.Get().(*bitmapWords)
	clear(set.getBitmap())
	r.evaluator.FindMatches(current.Segment, current.entries, set.getBitmap())
}

// filterRows compacts rows to those that are in scope.
func (r *Reader) filterRows(source rowtable.Source) []uint32 {
	r.chargeRows(len(r.rows))
	if !source.IsFiltered() || len(r.rows) == 0 {
		return r.rows
	}
	return source.Filter.Filter(r.rows)
}

// VisitMatches passes each row that matches throughout the call to visit at least once, under the lock. A caller that
// needs each row once, as facets do, collects them in a row bitmap.
func (r *Reader) VisitMatches(source rowtable.Source, visit rowtable.RowConsumer) error {
	// The set is not in r.matchSets, which visit changes if it calls FilterRows.
	var set matchSet
	defer set.release()
	nextWord, maxConsumedRows := 0, cmp.Or(source.MaxMatchesPerSlice, postings.MaxDocuments)
	getMaxRowCount := func() int { return min(maxConsumedRows, r.getRemainingRows()) }
	visitRows := func() {
		rows := r.filterRows(source)
		if r.sliceWork += len(rows) * r.index.limits.sliceWork / maxConsumedRows; len(rows) > 0 {
			visit(rows)
		}
	}
	return r.visitSegments(source, segmentVisitor{
		visit: func(current plannedSegment) bool {
			documents, isListed := r.evaluator.ListMatches(current.Segment, current.entries, getMaxRowCount())
			set.release()
			if nextWord = 0; !isListed {
				r.fillMatchSet(&set, current)
				return true
			}
			r.rows = current.AppendDocumentRows(r.rows[:0], documents)
			visitRows()
			return true
		},
		resume: func() (isDone bool) {
			if set.words == nil {
				return true
			}
			r.rows, nextWord = set.segment.AppendNextLiveRows(r.rows[:0], set.getBitmap(), nextWord, getMaxRowCount())
			visitRows()
			if isDone = nextWord == len(set.getBitmap()); isDone {
				set.release()
			}
			return isDone
		},
	})
}

// CountMatches returns the number of rows whose text matches at the end of the call, and that were in scope at some
// time during it. So it counts no record twice, however the index changes.
func (r *Reader) CountMatches(source rowtable.Source) (count int, err error) {
	r.releaseMatchSets()
	defer r.releaseMatchSets()
	var visited *segment
	nextWord := 0
	err = r.visitSegments(source, segmentVisitor{
		visit: func(current plannedSegment) bool {
			r.findMatches(current)
			visited, nextWord = current.segment, 0
			return true
		},
		resume: func() (isDone bool) {
			set := &r.matchSets[visited.slot]
			if set.words == nil {
				return true // addNewCompletions has released it, and the segment will be visited again.
			}
			if source.IsFiltered() {
				if nextWord = r.restrictToScope(set, nextWord, source); nextWord < len(set.getBitmap()) {
					return false
				}
			}
			set.countLiveMatches()
			return true
		},
		finish: func() { count = r.sumMatchCounts() },
	})
	return count, err
}

// restrictToScope tests the words of set from firstWord on, until the slice is full.
func (r *Reader) restrictToScope(set *matchSet, firstWord int, source rowtable.Source) (nextWord int) {
	r.rows, nextWord = set.segment.AppendNextLiveRows(r.rows[:0], set.getBitmap(), firstWord, r.getRemainingRows())
	if keptRows := r.filterRows(source); len(keptRows) < len(r.rows) {
		set.segment.RetainRows(set.getBitmap()[:nextWord], firstWord, keptRows)
	}
	return nextWord
}

// sumMatchCounts omits the segments that were merged since their visit, and the documents that were deleted.
func (r *Reader) sumMatchCounts() (count int) {
	for i := range r.matchSets {
		if set := &r.matchSets[i]; set.matchCount > 0 && set.segment.slot != 0 {
			if set.liveCount != set.segment.GetLiveCount() {
				set.countLiveMatches()
			}
			count += set.matchCount
		}
	}
	return count
}

// FilterRows compacts rows to those whose present text matches. It evaluates the query on a segment when it first meets
// one of its rows. It requires the shared lock.
func (r *Reader) FilterRows(rows []uint32) []uint32 {
	// Each stage has no branch on what it loads, so that its cache misses overlap.
	const batchSize = 256
	var locations [batchSize]struct{ slot, document uint16 }
	count := 0
	r.resolveTerms()
	r.growMatchSets()
	for batch := range slices.Chunk(rows, batchSize) {
		for i, row := range batch {
			entry := &r.index.rows.Items[row]
			locations[i].slot, locations[i].document = entry.slot, entry.document
		}
		for _, location := range locations[:len(batch)] {
			if owner := r.index.slots[location.slot]; r.matchSets[location.slot].segment != owner {
				r.resetMatchSet(owner)
				r.unevaluated = append(r.unevaluated, owner)
			}
		}
		r.evaluateSegments(r.unevaluated)
		r.unevaluated = r.unevaluated[:0]
		for i, location := range locations[:len(batch)] {
			words := cmp.Or(r.matchSets[location.slot].words, &noMatches)
			rows[count] = batch[i]
			count += int(words[location.document/64] >> (location.document % 64) & 1)
		}
	}
	return rows[:count]
}

// evaluateSegments stores the match sets of owners. It looks up their lists together, so that the cache misses overlap.
func (r *Reader) evaluateSegments(owners []*segment) {
	for group := range slices.Chunk(owners, max(1, maxPlannedEntries/max(1, len(r.terms)))) {
		planned := r.planSegments(group...)
		for i, current := range planned {
			if i+1 < len(planned) {
				planned[i+1].PrefetchLists(planned[i+1].entries)
			}
			r.findMatches(current)
		}
	}
}
