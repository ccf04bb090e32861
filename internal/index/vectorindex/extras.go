package vectorindex

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// boundSelector describes a search whose distances are statistical lower bounds. The rows whose bounds are below the
// expected distance of the last result may still be nearer, so the search returns them too, and spares its caller
// a second one.
type boundSelector struct {
	// margin is by how much the distance of a row near the last result is expected to exceed its bound.
	margin float32
	// hasDenseResults says that such a row has had a 4-bit code within a dense group, at any time of the search.
	hasDenseResults bool
	// maxCompleteDistance is the lowest distance beyond which the search has skipped rows.
	maxCompleteDistance float32
	// candidates holds the results and the extra ones. Its Limit is 0 without SearchRequest.ExtraLimit.
	candidates rowtable.TopN[Candidate]
}

// ComputeExtraLimit returns a sufficient SearchRequest.ExtraLimit. A short limit is that of one node of many, which
// already exceeds its expected share.
func ComputeExtraLimit(limit int) int { return max(0, min(2*(limit-5), limit/2+24)) }

func (s *search) startBounds() {
	if r := s.request; r.Exact || r.IsExhaustive || s.boosting != nil || !s.index.HasBoundDistances() {
		return
	}
	s.bounds = &boundSelector{maxCompleteDistance: math.MaxFloat32, candidates: s.results}
	if s.bounds.candidates.Limit += s.request.ExtraLimit; s.request.ExtraLimit == 0 || s.groups != nil {
		s.bounds.candidates.Limit = 0
	}
}

func (s *search) hasExtras() bool { return s.bounds != nil && s.bounds.candidates.Limit > 0 }

// getOfferLimit returns the number of rows that a beam should offer.
func (s *search) getOfferLimit() int {
	if s.hasExtras() {
		return s.bounds.candidates.Limit
	}
	return s.request.Limit
}

// getMaxExpectedDistance is getMaxDistance for distances that are not lowered, such as those of the cells.
func (s *search) getMaxExpectedDistance() float32 {
	if s.bounds == nil || s.results.GetLast() == nil {
		return s.getMaxDistance()
	}
	distance := s.getMaxDistance() + s.bounds.margin
	s.bounds.maxCompleteDistance = min(s.bounds.maxCompleteDistance, distance)
	return distance
}

// getMaxOfferedDistance returns a distance beyond which a row is not returned.
func (s *search) getMaxOfferedDistance() float32 {
	if !s.hasExtras() {
		return s.getMaxDistance()
	}
	if last := s.bounds.candidates.GetLast(); last != nil {
		return min(last.Distance, s.getMaxExpectedDistance())
	}
	return s.getMaxExpectedDistance()
}

// updateMargin takes the result of computeDistances, after it was offered.
func (s *search) updateMargin(searcher *hnsw.Searcher) {
	maxDistance, farthest := s.getMaxDistance(), -1
	for i, distance := range s.distances {
		if distance <= maxDistance && (farthest < 0 || distance > s.distances[farthest]) {
			farthest = i
		}
	}
	if farthest >= 0 {
		s.setLastResult(searcher, s.slots[farthest], s.distances[farthest])
	}
}

// setLastResult takes a slot near the last result.
func (s *search) setLastResult(searcher *hnsw.Searcher, slot uint32, distance float32) {
	codes := s.index.graph.GetCodes()
	s.bounds.margin = searcher.EstimateErrorMargin(slot, distance)
	s.bounds.hasDenseResults = s.bounds.hasDenseResults || codes.IsConverted() && codes.CountExtendedCodes([]uint32{slot}) > 0
}

func (s *search) offerExtra(candidate Candidate) {
	if s.hasExtras() && s.bounds.candidates.Accepts(candidate) {
		s.bounds.candidates.Add(candidate)
	}
}

// appendExtras takes the results. It adds nothing after an omission of copies, which may precede the extra rows.
func (s *search) appendExtras(results []Candidate) []Candidate {
	if !s.hasExtras() || len(results) < s.request.Limit || len(s.copies.omittedDistances) > 0 {
		return results
	}
	last, maxDistance := results[len(results)-1], min(s.getMaxExpectedDistance(), s.bounds.maxCompleteDistance)
	results = slices.Clip(results)
	for _, candidate := range s.bounds.candidates.Compact() {
		if candidate.Distance <= maxDistance && CompareCandidates(candidate, last) > 0 {
			candidate.CopySet = 0
			results = append(results, candidate)
		}
	}
	return results
}

// countExtras returns the length of boundSelector.candidates.
func (r *SearchRequest) countExtras() int {
	if r.ExtraLimit == 0 {
		return 0
	}
	return r.Limit + r.ExtraLimit
}

// mergeExtras takes the search of another goroutine.
func (s *search) mergeExtras(part *search) {
	if s.hasExtras() && !part.hasExtras() {
		s.bounds.candidates.Limit = 0
	} else if s.hasExtras() {
		s.bounds.margin = max(s.bounds.margin, part.bounds.margin)
		s.bounds.maxCompleteDistance = min(s.bounds.maxCompleteDistance, part.bounds.maxCompleteDistance)
		for _, candidate := range part.bounds.candidates.Compact() {
			s.offerExtra(candidate)
		}
	}
}
