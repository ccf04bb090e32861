package vectorindex

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// errCopiesDisplaced ends a search that has omitted copies, of which its results show none.
var errCopiesDisplaced = errors.New("nearer rows of their groups have displaced the copies of an embedding")

// copyLimiter applies SearchRequest.CopyLimit. Its maps are by Candidate.CopySet, and nil until they have an entry.
type copyLimiter struct {
	counts map[uint32]int
	// counted holds what the counts include.
	counted map[countedCopy]struct{}
	// omittedDistances holds the sets of which rows were omitted.
	omittedDistances map[uint32]float32
}

// countedCopy has either a group or a key.
type countedCopy struct {
	set   uint32
	group record.Group
	key   record.Key
}

func (l *copyLimiter) countCandidate(candidate Candidate) {
	if candidate.CopySet == 0 {
		return
	}
	if l.counts == nil {
		l.counts, l.counted = map[uint32]int{}, map[countedCopy]struct{}{}
	}
	entry := countedCopy{set: candidate.CopySet, group: candidate.Group}
	if candidate.Group == record.NoGroup {
		entry.key = candidate.Key
	}
	if _, isCounted := l.counted[entry]; !isCounted {
		l.counted[entry] = struct{}{}
		l.counts[entry.set]++
	}
}

func (l *copyLimiter) addOmission(set uint32, distance float32) {
	if l.omittedDistances == nil {
		l.omittedDistances = map[uint32]float32{}
	}
	l.omittedDistances[set] = distance
}

func (l *copyLimiter) mergeOmissions(other *copyLimiter) {
	for set, distance := range other.omittedDistances {
		l.addOmission(set, distance)
	}
}

func (s *search) isSaturated(slot uint32) bool { return s.copies.counts[slot+1] >= s.request.CopyLimit }

// areRowsOmitted reports whether the search needs no further row of slot.
func (s *search) areRowsOmitted(slot uint32) bool {
	_, isOmitted := s.copies.omittedDistances[slot+1]
	return isOmitted
}

// offerOthers offers, once, the matches of slot that are not copies. It reports false if they are no longer known.
func (s *search) offerOthers(slot uint32, distance float32) bool {
	if s.areRowsOmitted(slot) {
		return true
	}
	rows, isKnown := s.index.links.copies.appendOthers(nil, slot)
	if !isKnown {
		return false
	}
	for _, row := range s.Matcher.Filter(rows) {
		s.addCandidate(row, Candidate{Distance: distance})
	}
	s.copies.addOmission(slot+1, distance)
	return true
}

// admitMergedCopy applies the limit to a candidate of another goroutine.
func (s *search) admitMergedCopy(candidate Candidate) bool {
	if candidate.CopySet != 0 && s.isSaturated(candidate.CopySet-1) {
		s.copies.addOmission(candidate.CopySet, candidate.Distance)
		return false
	}
	s.copies.countCandidate(candidate)
	return true
}

// markOmittedCopies clears the CopySet of the results whose copies were all offered.
func (s *search) markOmittedCopies(results []Candidate) ([]Candidate, error) {
	for i := range results {
		if _, isOmitted := s.copies.omittedDistances[results[i].CopySet]; !isOmitted {
			results[i].CopySet = 0
		}
	}
	for set, distance := range s.copies.omittedDistances {
		if distance < s.getMaxDistance() && !slices.ContainsFunc(results, func(c Candidate) bool { return c.CopySet == set }) {
			return nil, errCopiesDisplaced
		}
	}
	return results, nil
}
