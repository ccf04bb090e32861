package vectorindex

import (
	"math"
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

// Grouping limits the candidates of a search that share a value.
type Grouping = rowtable.Grouping

// groupSelector applies a Grouping to the results of a search.
type groupSelector struct {
	*rowtable.GroupSelector[Candidate]
	// The cells' candidates were last screened at screenedCellCount cells and screenedGroupCount full groups.
	screenedCellCount, screenedGroupCount int
	groups                                []record.Group
}

// startGrouping runs in the first slice of a search.
func (s *search) startGrouping() error {
	if s.request.Grouping == nil {
		return nil
	}
	filter := s.request.Filter
	if tier := s.request.tier; tier != nil {
		filter = tier.requestFilter
	}
	selector, err := rowtable.NewGroupSelector(s.Reader, filter, s.request.Grouping, &s.results,
		func(candidate Candidate) record.Group { return candidate.Group })
	if err == nil {
		s.groups = &groupSelector{GroupSelector: selector}
	}
	return err
}

// getMaxDistance returns a distance beyond which group has no room for a row.
func (g *groupSelector) getMaxDistance(group record.Group) float32 {
	if last, isFull := g.LastItems[group]; isFull {
		return last.Distance
	}
	return math.MaxFloat32
}

// assignGroup gives candidate the group of row, and reports whether that may have room for it.
func (g *groupSelector) assignGroup(row uint32, candidate *Candidate) bool {
	g.groups = g.Reader.AppendGroups(g.groups[:0], []uint32{row})
	candidate.Group = g.groups[0]
	return candidate.Distance <= g.getMaxDistance(candidate.Group)
}

// offerGroupedBeam offers the rows of matches, and makes beam count only those that are within their group's limit.
// It reports false if the graph cannot answer.
func (s *search) offerGroupedBeam(beam *planner.Beam, neighbors, matches []hnsw.Neighbor) bool {
	rows := s.listFirstRows(matches[:min(len(matches), 2*s.request.Limit)])
	s.index.table.PrefetchKeys(rows)
	s.groups.groups = s.groups.Reader.AppendGroups(s.groups.groups[:0], rows) // This fills the reader's cache.
	remainingRows := s.getMaxSharedRows() + len(matches)
	for _, match := range matches {
		if match.Distance > s.getMaxDistance() {
			break
		}
		isExhaustive := s.visitSharedRows(s.index.links.getFirstRow(match.Slot), &remainingRows, func(row uint32) bool {
			return s.offerRow(row, match.Slot, match.Distance)
		})
		if !isExhaustive {
			return false
		}
	}
	s.results.Compact()
	beam.MatchCount, beam.ResultEnd = len(s.groups.CountedItems), 0
	if s.results.GetLast() == nil {
		return beam.Length == beam.Width
	}
	maxDistance := s.getMaxDistance()
	beam.MatchCount = s.request.Limit
	beam.ResultEnd = sort.Search(len(neighbors), func(i int) bool { return neighbors[i].Distance > maxDistance })
	return true
}

// dropCandidatesOfFullGroups saves measuring the proposed rows that cannot improve on their group.
func (c *cellSearch) dropCandidatesOfFullGroups() {
	g := c.groups
	if g == nil {
		return
	}
	cellCount, groupCount := c.cursor.GetProgress().CellCount, len(g.LastItems)
	if groupCount == 0 || cellCount == g.screenedCellCount && groupCount <= g.screenedGroupCount {
		return
	}
	g.screenedCellCount, g.screenedGroupCount = cellCount, groupCount
	*c.Rows = c.cursor.AppendCandidateRows((*c.Rows)[:0])
	g.groups = g.Reader.AppendGroups(g.groups[:0], *c.Rows)
	c.distances = c.distances[:0]
	for _, group := range g.groups {
		c.distances = append(c.distances, g.getMaxDistance(group))
	}
	c.cursor.DropCandidates(c.distances)
}

// dropSpareFindings removes the sorted findings that exceed their group's limit, and so say nothing about missed results.
func (c *cellSearch) dropSpareFindings() {
	if c.groups == nil {
		return
	}
	maxDistance, counted, kept := c.getMaxDistance(), c.groups.CountedItems, c.findings[:0]
	for _, finding := range c.findings {
		for len(counted) > 0 && counted[0].Distance < finding.Distance {
			counted = counted[1:]
		}
		if finding.Distance >= maxDistance || len(counted) > 0 && counted[0].Distance == finding.Distance {
			kept = append(kept, finding)
		}
	}
	c.findings = kept
}
