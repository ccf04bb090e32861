package fieldindex

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// segment is the unread part of one interval.
type segment struct {
	interval
	*source
	// absentColumn, if set, restricts the segment to rows without a value in it.
	absentColumn *column
}

// Walk reads intervals of ordered indexes one leaf at a time. It yields a
// superset of a matcher's matches. A row that does not change during the walk is
// yielded at most once, but an edited row may be skipped or repeated.
type Walk struct {
	// Length is the estimated number of rows that the walk reads.
	Length int

	// satisfied, if not nil, matches every row of the walk.
	satisfied     predicate
	segments      []segment
	isOrdered     bool
	isDescending  bool
	allowsRepeats bool
	start, end    *record.Position
	// cursorKeyword backs the moving bound of segments[0].
	cursorKeyword keywordBuffer
}

func (w *Walk) addSegments(sources []source, absentColumn *column) {
	first := len(w.segments)
	for i := range sources {
		s := &sources[i]
		if s.intervalCount > 0 {
			w.segments = slices.Grow(w.segments, s.intervalCount)
			for _, v := range s.getIntervals() {
				w.segments = append(w.segments, segment{interval: v, source: s, absentColumn: absentColumn})
			}
		}
		if len(s.keys) > 0 {
			w.segments = append(w.segments, segment{source: s})
		}
	}
	if w.isDescending {
		slices.Reverse(w.segments[first:])
	}
}

// NewCandidateWalk returns a walk over the rows of the most selective condition apart from that of
// other, which may be nil. It returns nil if no such index contains all matches and fewer than all rows.
func (m *Matcher) NewCandidateWalk(other *Walk) *Walk {
	best := findShortestTerm(m.terms, func(t *term) bool { return other == nil || t.predicate != other.satisfied })
	if best == nil {
		return nil
	}
	w := &Walk{Length: best.getWalkLength(1), satisfied: best.predicate}
	w.addSegments(best.sources, nil)
	return w
}

// NewOrderedWalk returns a walk over the rows after start (nil for all) that can
// stop early through SetEnd. Its Length is for the first limit of matchCount
// evenly spread matches. It returns nil for an order by distance, which no index has.
// order has no TieBreakers.
func (m *Matcher) NewOrderedWalk(order *Order, start *record.Position, limit, matchCount int) *Walk {
	if order.Near != nil {
		return nil
	}
	w := &Walk{isOrdered: true, isDescending: order.Descending, start: start}
	share := min(1, float64(limit)/float64(max(1, matchCount)))
	if order.column != nil {
		m.addFieldSegments(w, order.column, share)
	} else {
		m.addKeySegments(w, share)
	}
	return w
}

func (m *Matcher) addFieldSegments(w *Walk, c *column, share float64) {
	intervals, matchesAbsent := []interval{{upper: maxBound}}, true
	for _, p := range m.predicates {
		if d, isDisjunction := p.(*disjunction); isDisjunction {
			if union, ok := d.getIntervals(c); ok {
				intervals, matchesAbsent = union, false
			}
		}
	}
	if p := m.predicates.findValuePredicate(c); p != nil {
		intervals, matchesAbsent, w.satisfied = p.getIntervals(), matchesAbsent && p.matchesAbsent, p
	}
	t := newIntervalTerm(&c.index, func() []interval { return intervals })
	w.addSegments(t.sources, nil)
	length := t.getWalkLength(1)
	if matchesAbsent {
		w.addSegments(m.getRangeSources(), c)
		length += c.countAbsentRows()
	}
	w.Length = int(share*float64(length)) + leafCapacity
}

func (m *Matcher) getRangeSources() []source {
	return []source{{
		index: &m.table.keyIndex, getIntervals: m.getRangeIntervals, intervalCount: len(m.ranges), isKeyOrdered: true,
	}}
}

// addKeySegments uses the key index, or the indexes of a condition that lists
// values, because the rows of each value are in key order.
func (m *Matcher) addKeySegments(w *Walk, share float64) {
	rowCount, rangeShare := m.table.GetRowCount(), 1.0
	for _, t := range m.terms {
		if t.predicate == nil {
			rangeShare = float64(t.rowCount) / float64(max(1, rowCount))
		}
	}
	sources := m.getRangeSources()
	w.Length = int(share*rangeShare*float64(rowCount)) + leafCapacity
	for _, t := range m.terms {
		intervalCount, isUsable := 0, !t.isPartial && len(m.ranges) > 0
		for i := range t.sources {
			intervalCount, isUsable = intervalCount+t.sources[i].intervalCount, isUsable && t.sources[i].isKeyOrdered
		}
		// Each later value is read up to an end that the earlier ones tightened.
		repeatFactor := 1 + math.Log(float64(max(1, intervalCount)))
		if length := t.getWalkLength(min(1, share*repeatFactor) * rangeShare); isUsable && length < w.Length {
			w.Length, sources = length, m.clipToRanges(t.sources)
		}
	}
	w.addSegments(sources, nil)
}

// clipToRanges returns copies of key-ordered sources without the keys before the first range and after the last.
func (m *Matcher) clipToRanges(sources []source) []source {
	first, last := m.ranges[0].First, m.ranges[len(m.ranges)-1].Last
	sources = slices.Clone(sources)
	for i := range sources {
		getUnclipped := sources[i].getIntervals
		sources[i].getIntervals = func() []interval {
			intervals := slices.Clone(getUnclipped())
			for j, v := range intervals {
				intervals[j] = interval{v.lower.withHash(first, false), v.lower.withHash(last, true)}
			}
			return intervals
		}
	}
	return sources
}

// SetEnd lets an ordered walk skip the rows that sort after end.
func (w *Walk) SetEnd(end record.Position) {
	if w.isOrdered {
		w.end = &end
	}
}

// AllowRepeats lets the walk yield a row once for each of its keywords that it reads, which saves a test of its list.
func (w *Walk) AllowRepeats() { w.allowsRepeats = true }

// IsDone reports whether the walk has no more rows.
func (w *Walk) IsDone() bool { return len(w.segments) == 0 }

// AppendLeaf appends the rows of the next leaf, or of several unless the walk is ordered, in no particular order.
// It returns the number of entries that it read, which exceeds maxCount by at most a leaf. The walk must not be done.
func (w *Walk) AppendLeaf(rows []uint32, maxCount int) (_ []uint32, readCount int) {
	s := &w.segments[0]
	if len(s.keys) > 0 {
		w.segments = w.segments[1:]
		return w.selectRows(s.source, s.index.table.appendRowsOfKeys(rows, s.keys), len(rows)), len(s.keys)
	}
	if !w.clipSegment(s) {
		w.segments = w.segments[1:]
		return rows, 1
	}
	var at location
	if w.isDescending {
		at = s.index.locateUpper(&s.upper)
	} else {
		at = s.index.locateLower(&s.lower)
	}
	first := len(rows)
	rows = s.index.appendRows(rows, at, &s.interval)
	if c := s.absentColumn; c != nil {
		rows = rows[:first+len(slices.DeleteFunc(rows[first:], func(row uint32) bool { return c.get(row).isPresent }))]
	}
	readCount = len(s.index.getEntries(at)) + 1
	if !w.isOrdered {
		readCount -= len(rows)
		rows, at = s.appendFollowingLeaves(rows, at, maxCount/leafCapacity)
		readCount += len(rows)
	}
	if w.isDescending {
		s.upper = w.newCursor(s.index, s.index.getSeparator(at))
	} else if next := s.index.getNextSeparator(at); next != nil {
		s.lower = w.newCursor(s.index, next)
	} else {
		s.lower = s.upper
	}
	return w.selectRows(s.source, rows, first), readCount
}

// selectRows replaces the items from index first on, which are from the index of s, by the rows that it yields.
func (w *Walk) selectRows(s *source, items []uint32, first int) []uint32 {
	rows := items[first:]
	if s.index.lists != nil {
		acceptsEntry := s.acceptsEntry
		if w.allowsRepeats {
			acceptsEntry = nil
		}
		rows = s.index.lists.convertToRows(rows, acceptsEntry)
	}
	for _, filter := range s.filters {
		rows = filter(rows)
	}
	return items[:first+len(rows)]
}

// appendFollowingLeaves appends up to maxCount leaves after at that lie wholly in the segment, with overlapping
// cache misses. It returns the location of the last leaf that has been read.
func (s *segment) appendFollowingLeaves(rows []uint32, at location, maxCount int) ([]uint32, location) {
	x, p := s.index, s.index.getPage(at.pageIndex)
	var buffer [16]uint32
	leaves := buffer[:0]
	for next := at.leafIndex + 1; len(leaves) < min(len(buffer), maxCount) && next+1 < x.root[at.pageIndex].leafCount; next++ {
		if x.compareToBound(&p.separators[next+1], &s.upper) > 0 {
			break
		}
		leaves = append(leaves, p.separators[next].payload)
	}
	vector.PrefetchRows(x.leaves.array.Items, 1, leaves)
	for range leaves {
		at.leafIndex++
		rows = x.appendAllRows(rows, at)
	}
	return rows, at
}

func (w *Walk) newCursor(index *orderedIndex, separator *sortKey) bound {
	cursor := bound{key: *separator}
	if index.dictionary != nil {
		length := copy(w.cursorKeyword[:], index.dictionary.getBytes(separator.keywordID, &w.cursorKeyword))
		cursor.keyword = w.cursorKeyword[:length]
	}
	return cursor
}

// clipSegment restricts s to the positions after the start and up to the end,
// and reports whether any remain.
func (w *Walk) clipSegment(s *segment) bool {
	if c := s.absentColumn; c != nil && c.index.entryCount == c.index.table.GetRowCount() {
		return false
	}
	clipStart, clipEnd := s.raiseLower, s.reduceUpper
	if w.isDescending {
		clipStart, clipEnd = clipEnd, clipStart
	}
	if w.start != nil {
		if b, side := w.convertPosition(s, w.start); side == 0 {
			clipStart(b)
		} else if side > 0 {
			return false
		}
	}
	if w.end != nil {
		if b, side := w.convertPosition(s, w.end); side == 0 {
			clipEnd(b)
		} else if side < 0 {
			return false
		}
	}
	return !s.isEmpty()
}

// convertPosition returns the bound in the index of s that follows position in
// the walk's direction. If there is none, side is negative when position
// precedes the whole segment and positive when it follows.
func (w *Walk) convertPosition(s *segment, position *record.Position) (_ bound, side int) {
	isAbsent := position.Value.Type == record.Null
	switch {
	case s.absentColumn != nil && !isAbsent:
		return bound{}, -1
	case s.isKeyOrdered && w.isDescending:
		return s.lower.withKey(position.Key, false), 0
	case s.isKeyOrdered:
		return s.upper.withKey(position.Key, true), 0
	case isAbsent:
		return bound{}, 1
	default:
		return newValueBound(position.Value, false).withKey(position.Key, !w.isDescending), 0
	}
}
