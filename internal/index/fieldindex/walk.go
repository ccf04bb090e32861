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
	index *orderedIndex
	// isKeyOrdered means that all rows of the segment have the same value.
	isKeyOrdered bool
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
	satisfied    *predicate
	segments     []segment
	isOrdered    bool
	isDescending bool
	start, end   *record.Position
	// cursorKeyword backs the moving bound of segments[0].
	cursorKeyword keywordBuffer
}

func (w *Walk) addSegments(index *orderedIndex, intervals []interval, isKeyOrdered bool, absentColumn *column) {
	first := len(w.segments)
	w.segments = slices.Grow(w.segments, len(intervals))
	for _, v := range intervals {
		w.segments = append(w.segments, segment{interval: v, index: index, isKeyOrdered: isKeyOrdered, absentColumn: absentColumn})
	}
	if w.isDescending {
		slices.Reverse(w.segments[first:])
	}
}

// NewCandidateWalk returns a walk over the rows of the most selective condition apart from that of
// other, which may be nil. It returns nil if no such index contains all matches and fewer than all rows.
func (m *Matcher) NewCandidateWalk(other *Walk) *Walk {
	var best *term
	for i := range m.terms {
		t := &m.terms[i]
		isEligible := t.countMatchingAbsentRows() == 0 && (other == nil || t.predicate != other.satisfied)
		if isEligible && (best == nil || t.getWalkLength() < best.getWalkLength()) {
			best = t
		}
	}
	if best == nil {
		return nil
	}
	w := &Walk{Length: best.getWalkLength(), satisfied: best.predicate}
	w.addSegments(best.index, best.intervals, false, nil)
	return w
}

// NewOrderedWalk returns a walk over the rows after start (nil for all) that can
// stop early through SetEnd. Its Length is for the first limit of matchCount
// evenly spread matches.
func (m *Matcher) NewOrderedWalk(order *Order, start *record.Position, limit, matchCount int) *Walk {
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
	source := term{intervals: []interval{{upper: maxBound}}, rowCount: m.table.GetRowCount()}
	for _, t := range m.terms {
		if t.index == &c.index {
			source = t
		}
	}
	w.Length = int(share*float64(source.getWalkLength())) + leafCapacity
	w.satisfied = source.predicate
	w.addSegments(&c.index, source.intervals, false, nil)
	if source.predicate == nil || source.predicate.matchesAbsent {
		w.addSegments(&m.table.keyIndex, m.getRangeIntervals(), true, c)
	}
}

// addKeySegments uses the key index, or the index of a condition that lists
// values, because the rows of each value are in key order.
func (m *Matcher) addKeySegments(w *Walk, share float64) {
	rowCount, rangeShare := m.table.GetRowCount(), 1.0
	for _, t := range m.terms {
		if t.predicate == nil {
			rangeShare = float64(t.rowCount) / float64(max(1, rowCount))
		}
	}
	index, intervals := &m.table.keyIndex, m.getRangeIntervals()
	w.Length = int(share*rangeShare*float64(rowCount)) + leafCapacity
	for _, t := range m.terms {
		if t.predicate == nil || !t.predicate.condition.HasIn || len(m.ranges) == 0 {
			continue
		}
		// Each later value is read up to an end that the earlier ones tightened.
		repeatFactor := 1 + math.Log(float64(max(1, len(t.intervals))))
		length := int(min(1, share*repeatFactor)*rangeShare*float64(t.rowCount)) + len(t.intervals)*leafCapacity
		if length < w.Length {
			w.Length, index, intervals = length, t.index, slices.Clone(t.intervals)
			for i, v := range intervals {
				intervals[i] = interval{v.lower.withHash(m.ranges[0].First, false), v.lower.withHash(m.ranges[len(m.ranges)-1].Last, true)}
			}
		}
	}
	w.addSegments(index, intervals, true, nil)
}

// SetEnd lets an ordered walk skip the rows that sort after end.
func (w *Walk) SetEnd(end record.Position) {
	if w.isOrdered {
		w.end = &end
	}
}

// IsDone reports whether the walk has no more rows.
func (w *Walk) IsDone() bool { return len(w.segments) == 0 }

// AppendLeaf appends the rows of the next leaf, or of several unless the walk is ordered, in no particular order.
// It returns the number of entries that it read. The walk must not be done.
func (w *Walk) AppendLeaf(rows []uint32) (_ []uint32, readCount int) {
	s := &w.segments[0]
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
		first = len(rows)
		rows, at = s.appendFollowingLeaves(rows, at)
		readCount += len(rows) - first
	}
	if w.isDescending {
		s.upper = w.newCursor(s.index, s.index.getSeparator(at))
	} else if next := s.index.getNextSeparator(at); next != nil {
		s.lower = w.newCursor(s.index, next)
	} else {
		s.lower = s.upper
	}
	return rows, readCount
}

// appendFollowingLeaves appends some leaves after at that lie wholly in the segment, with overlapping
// cache misses. It returns the location of the last leaf that has been read.
func (s *segment) appendFollowingLeaves(rows []uint32, at location) ([]uint32, location) {
	x, p := s.index, s.index.getPage(at.pageIndex)
	var buffer [16]uint32
	leaves := buffer[:0]
	for next := at.leafIndex + 1; len(leaves) < len(buffer) && next+1 < x.root[at.pageIndex].leafCount; next++ {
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
