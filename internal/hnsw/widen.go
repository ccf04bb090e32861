package hnsw

import (
	"slices"

	"github.com/lagbound/lagbound/internal/vector"
)

// A query that lies outside the data has its nearest slots in many clusters at
// almost the same distance, and a usual search enters only a few of them. See
// journal/filter-planner.md.
const (
	// A query is distant if its squared distance to the nearest slot exceeds that
	// slot's to its spacingRank-th neighbor by the factor maxSpacingRatio.
	maxSpacingRatio = 2
	spacingRank     = 3
)

// searchWidth holds the minimum beams above layer 0 and on it.
type searchWidth struct{ upper, base int }

// searchWidths are a Searcher's successive widths. The second is for a search
// that has only missed the query's own cluster.
var searchWidths = [...]searchWidth{{upper: upperBeamWidth}, {upper: 48}, {upper: 384, base: 1024}}

// Widen reports whether the last Search should be repeated because it found
// nothing near the query. If so, the searcher uses wider beams from now on.
func (s *Searcher) Widen() bool {
	if s.widthIndex == len(searchWidths)-1 || !s.isQueryDistant() {
		return false
	}
	s.widthIndex++
	return true
}

func (s *Searcher) isQueryDistant() bool {
	g, nearest := s.traversal.graph, s.traversal.nearestLive
	if nearest == noCandidate || g.config.Metric == vector.Dot {
		return false
	}
	var buffer edgeBuffer
	targets := g.edges.getRow(nearest.getSlot(), 0).loadTargets(&buffer)
	if len(targets) == 0 {
		return false
	}
	distances := s.traversal.scratch.distances[:len(targets)]
	g.codes.ComputeLinkDistances(nearest.getSlot(), targets, distances)
	slices.Sort(distances)
	ratio := nearest.getDistance() / distances[min(spacingRank, len(distances))-1]
	if g.config.Metric == vector.L2 {
		ratio *= ratio
	}
	return ratio > maxSpacingRatio
}
