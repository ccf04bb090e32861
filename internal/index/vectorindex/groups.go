package vectorindex

import (
	"encoding/binary"
	"fmt"
	"math"
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

// groupSelectorBytes covers a groupSelector's buffers, and groupBytes its state for each group.
const groupSelectorBytes, groupBytes = 256 << 10, 96

// Grouping limits the candidates of a search that share a value. journal/groups.md explains the design.
type Grouping struct {
	record.Grouping
	// SpareLimit further candidates of each group are returned, in case the first are stale or misordered.
	// They do not count toward SearchRequest.Limit.
	SpareLimit int
	// MaxCandidateCount bounds all candidates together.
	MaxCandidateCount int
}

func (r *SearchRequest) estimateGroupingBytes() int {
	g := r.Grouping
	if g == nil {
		return 0
	}
	return groupSelectorBytes + r.Limit*groupBytes + min(g.MaxCandidateCount, r.Limit/max(1, g.Limit)*g.SpareLimit)*candidateBytes
}

// groupSelector applies a Grouping to the results of a search.
type groupSelector struct {
	*Grouping
	resultLimit int
	// maxGroupCount is the filter's bound on the groups of the matches.
	maxGroupCount int
	reader        *fieldindex.GroupReader

	// The next fields describe the results as of the last selectCandidates.
	counts map[record.Group]int
	// maxDistances holds the last distance of each full group, which has all of its spares.
	maxDistances map[record.Group]float32
	// countedDistances holds, in order, the distances of the results that are not spares.
	countedDistances []float32

	// The cells' candidates were last screened at screenedCellCount cells and screenedGroupCount full groups.
	screenedCellCount, screenedGroupCount int
	groups                                []record.Group
}

// startGrouping runs in the first slice of a search.
func (s *search) startGrouping() error {
	grouping := s.request.Grouping
	if grouping == nil {
		return nil
	}
	if grouping.Limit < 1 || grouping.SpareLimit < 0 || s.request.After != nil {
		return fmt.Errorf("grouping is %+v, expected a limit of at least 1, a spare limit of at least 0, and no After", *grouping)
	}
	reader, err := s.Matcher.NewGroupReader(grouping.Field, grouping.Seed)
	if err != nil {
		return err
	}
	maxGroupCount := math.MaxInt
	for i := range s.request.Filter {
		if condition := &s.request.Filter[i]; condition.Field == grouping.Field && condition.HasIn {
			maxGroupCount = min(maxGroupCount, len(condition.In))
		}
	}
	s.groups = &groupSelector{
		Grouping: grouping, resultLimit: s.request.Limit, maxGroupCount: maxGroupCount, reader: reader,
		counts: make(map[record.Group]int, s.request.Limit), maxDistances: map[record.Group]float32{},
	}
	s.results.SelectItems = s.groups.selectCandidates
	// A row that changes its group stays in both, so a group that has rejected a row remains full.
	s.results.GetKey = func(candidate Candidate) record.Key {
		binary.BigEndian.PutUint64(candidate.Key[:], candidate.Key.Hash()^uint64(candidate.Group))
		return candidate.Key
	}
	return nil
}

// selectCandidates is rowtable.TopN.SelectItems.
func (g *groupSelector) selectCandidates(candidates []Candidate) (_ []Candidate, isFull bool) {
	clear(g.counts)
	clear(g.maxDistances)
	kept := candidates[:0]
	// Once every possible group is full, no further row is a result.
	maxGroupCount := max(1, min(g.maxGroupCount, g.reader.GetMaxGroupCount()))
	g.countedDistances = g.countedDistances[:0]
	for _, candidate := range candidates {
		count := 1
		if candidate.Group != record.NoGroup {
			count += g.counts[candidate.Group]
			g.counts[candidate.Group] = count
			if count == g.Limit+g.SpareLimit {
				g.maxDistances[candidate.Group] = candidate.Distance
			}
		}
		if count <= g.Limit {
			g.countedDistances = append(g.countedDistances, candidate.Distance)
		}
		if count <= g.Limit+g.SpareLimit {
			kept = append(kept, candidate)
		}
		if len(g.countedDistances) == g.resultLimit || len(kept) == g.MaxCandidateCount || len(g.maxDistances) == maxGroupCount {
			return kept, true
		}
	}
	return kept, false
}

// getMaxDistance returns a distance beyond which group has no room for a row.
func (g *groupSelector) getMaxDistance(group record.Group) float32 {
	if distance, isFull := g.maxDistances[group]; isFull {
		return distance
	}
	return math.MaxFloat32
}

// assignGroup gives candidate the group of row, and reports whether that may have room for it.
func (g *groupSelector) assignGroup(row uint32, candidate *Candidate) bool {
	g.groups = g.reader.AppendGroups(g.groups[:0], []uint32{row})
	candidate.Group = g.groups[0]
	return candidate.Distance <= g.getMaxDistance(candidate.Group)
}

// offerGroupedBeam offers the rows of matches, and makes beam count only those that are within their group's limit.
// It reports false if the graph cannot answer.
func (s *search) offerGroupedBeam(beam *planner.Beam, neighbors, matches []hnsw.Neighbor) bool {
	rows := s.listFirstRows(matches[:min(len(matches), 2*s.request.Limit)])
	s.index.table.PrefetchKeys(rows)
	s.groups.groups = s.groups.reader.AppendGroups(s.groups.groups[:0], rows) // This fills the reader's cache.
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
	beam.MatchCount, beam.ResultEnd = len(s.groups.countedDistances), 0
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
	cellCount, groupCount := c.cursor.GetProgress().CellCount, len(g.maxDistances)
	if groupCount == 0 || cellCount == g.screenedCellCount && groupCount <= g.screenedGroupCount {
		return
	}
	g.screenedCellCount, g.screenedGroupCount = cellCount, groupCount
	*c.Rows = c.cursor.AppendCandidateRows((*c.Rows)[:0])
	g.groups = g.reader.AppendGroups(g.groups[:0], *c.Rows)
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
	maxDistance, counted, kept := c.getMaxDistance(), c.groups.countedDistances, c.findings[:0]
	for _, finding := range c.findings {
		for len(counted) > 0 && counted[0] < finding.Distance {
			counted = counted[1:]
		}
		if finding.Distance >= maxDistance || len(counted) > 0 && counted[0] == finding.Distance {
			kept = append(kept, finding)
		}
	}
	c.findings = kept
}
