package index

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/hnsw"
	"github.com/lagbound/lagbound/internal/vector"
)

const (
	// dotEfFactor widens a search by dot product, which no graph follows as well as a metric.
	dotEfFactor = 4
	// A traversal computes about baseVisits + visitsPerEf*ef/selectivity^visitExponent distances.
	baseVisits    = 300
	visitsPerEf   = 12
	visitExponent = 0.75
	// A filtered traversal ends after the filter has accepted about acceptedPerEf*ef slots.
	acceptedPerEf = 3
	// maxVisitCount bounds a traversal's duration, and the scratch memory of the one
	// large traversal that the graph allows at a time (up to 40 bytes per visit).
	maxVisitCount = 128 << 10
	// maxExcludedSlots is the size of an excluded neighborhood that a traversal tolerates.
	maxExcludedSlots = 48
	// A traversal around an excluded neighborhood needs a beam of wideEfPerResult per
	// candidate, and at least minWideEf. It replaces a scan that costs wideSpeedup times as much.
	wideEfPerResult, minWideEf, wideSpeedup = 64, 1536, 4
	// maxSharedRows bounds the rows that one slice reads from the lists of shared slots.
	maxSharedRows = 16 << 10
	// sharedRowsPerBatch is the number of a slot's rows that are filtered at a time.
	sharedRowsPerBatch = 16
)

// traversalPlan holds the parameters of a graph traversal. The zero plan means none.
type traversalPlan struct {
	ef, maxVisits int
	// maxWideVisits replaces maxVisits for a query that lies outside the data.
	maxWideVisits int
	selectivity   float64
	isFiltered    bool
	// scanTests is the number of slots that a filtered traversal tests in the time of a scan.
	scanTests float64
	// isWide is set by planWideTraversal.
	isWide bool
}

// planTraversal compares a traversal with a scan of the matches' codes. Costs
// are in nanoseconds: see journal/filter-planner.md.
func (s *search) planTraversal(matchCount int) traversalPlan {
	dimensions := float64(len(s.request.Embedding))
	codeCost, visitCost, testCost := 10+dimensions/12, 45+dimensions/10, 270+dimensions/8
	scanCost := float64(s.collection.cost*walkRowNanoseconds) + float64(matchCount)*codeCost
	scanVisits := scanCost / visitCost

	selectivity := float64(max(1, matchCount)) / float64(max(1, s.index.table.GetRowCount()))
	ef := max(s.request.Ef, s.request.Limit)
	if s.request.Ef == 0 {
		// A selective filter widens the explored region by itself.
		ef = max(int(hnsw.DefaultEf*max(0.5, math.Sqrt(selectivity))), ef+min(ef/2, hnsw.DefaultEf), ef)
	}
	if s.index.config.Schema.Metric == vector.Dot {
		ef += (dotEfFactor - 1) * min(ef, 2*hnsw.DefaultEf)
	}
	expectedVisits := estimateVisits(ef, selectivity)
	isFiltered, scanTests := !s.matcher.MatchesAll(), scanCost/testCost
	if expectedVisits > min(scanVisits, maxVisitCount) || isFiltered && acceptedPerEf*float64(ef)/selectivity > scanTests {
		return traversalPlan{}
	}
	maxVisits := max(scanVisits, 2*expectedVisits)
	return traversalPlan{
		ef: ef, maxVisits: int(min(maxVisits, maxVisitCount)), maxWideVisits: int(min(scanVisits, maxVisitCount)),
		selectivity: selectivity, isFiltered: isFiltered, scanTests: scanTests,
	}
}

func estimateVisits(ef int, selectivity float64) float64 {
	return baseVisits + visitsPerEf*float64(ef)/math.Pow(selectivity, visitExponent)
}

// planWideTraversal follows a traversal that met an excluded neighborhood. It reports
// whether one that is wide enough to enter all near clusters costs far less than a scan.
func (s *search) planWideTraversal(searcher *hnsw.Searcher, neighbors []hnsw.Neighbor, acceptedCount int) bool {
	plan, ef := &s.traversal, max(minWideEf, wideEfPerResult*s.request.Limit)
	// Beyond the nearest match, the filter may accept far less than its selectivity.
	fartherCount := len(s.rejectedSlots) - s.countNearerRejected(neighbors[0].Distance)
	selectivity := min(plan.selectivity, float64(acceptedCount)/float64(acceptedCount+fartherCount))
	testCount := float64(len(s.rejectedSlots)) + acceptedPerEf*float64(ef)/selectivity
	if s.index.config.Schema.Metric == vector.Dot || wideSpeedup*testCount > plan.scanTests || estimateVisits(ef, selectivity) > maxVisitCount {
		return false
	}
	plan.isWide, plan.maxVisits = true, plan.maxWideVisits
	searcher.WidenFully(ef)
	return true
}

// traverseGraph offers the rows of the nearest slots. It reports false if the
// traversal runs long, finds too few rows or is unreliable.
func (s *search) traverseGraph() (complete bool, err error) {
	searcher := s.index.graph.AcquireSearcher(s.request.Embedding)
	defer searcher.Release()
	if s.request.ClientEf > 0 {
		searcher.LimitEffort(s.request.ClientEf)
	}
	acceptedCount := 0
	acceptSlots := func(slots []uint32) (accepted []uint32) {
		if err == nil {
			err = s.runSlice(func() { accepted = s.filterSlots(slots) })
		}
		if acceptedCount += len(accepted); err != nil || s.isScanCheaper(searcher.GetBeamWidth(), acceptedCount) {
			searcher.Stop()
		}
		return accepted
	}
	neighbors := make([]hnsw.Neighbor, 0, s.traversal.ef)
	for {
		// Without a filter, only slots that are gaining or losing their rows can
		// make the result short, so the first attempt tests none.
		var accept func([]uint32) []uint32
		if s.traversal.isFiltered {
			accept = acceptSlots
		}
		s.rejectedSlots, acceptedCount = s.rejectedSlots[:0], 0
		neighbors, complete = searcher.Search(neighbors[:0], s.traversal.ef, accept, s.traversal.maxVisits)
		if err != nil || !complete {
			return false, err
		}
		if !s.traversal.isWide && s.isNeighborhoodExcluded(searcher, neighbors) {
			if !s.planWideTraversal(searcher, neighbors, acceptedCount) {
				return false, nil
			}
			continue
		}
		if searcher.Widen() {
			s.traversal.maxVisits = max(s.traversal.maxVisits, s.traversal.maxWideVisits)
			continue
		}
		err = s.runSlice(func() { complete = s.offerNeighbors(neighbors) })
		if err != nil || complete || s.traversal.isFiltered {
			return complete, err
		}
		s.traversal.isFiltered = true
	}
}

// isScanCheaper projects the rest of a traversal from the share of the slots that
// the filter has accepted so far, which a correlated filter makes far lower than
// its selectivity. Two imaginary accepted slots keep a small sample from ending it.
func (s *search) isScanCheaper(beamWidth, acceptedCount int) bool {
	testCount := float64(len(s.rejectedSlots) + acceptedCount)
	if s.traversal.isWide {
		// It starts in the excluded neighborhood, where the share says nothing.
		return testCount > s.traversal.scanTests
	}
	remainingTests := float64(acceptedPerEf*beamWidth-acceptedCount) * testCount / float64(acceptedCount+2)
	return max(remainingTests, testCount/2) > s.traversal.scanTests
}

// isNeighborhoodExcluded reports whether far more rejected slots are nearer than
// the results than the filter's selectivity explains, and the results are outside
// the query's cluster. The nearest matches are then spread over distant clusters, of
// which a traversal enters only a few.
func (s *search) isNeighborhoodExcluded(searcher *hnsw.Searcher, neighbors []hnsw.Neighbor) bool {
	resultCount := min(s.request.Limit, len(neighbors))
	// Under an uncorrelated filter, this is four standard deviations above the mean.
	maxNearerCount := int((float64(resultCount)+4*math.Sqrt(float64(resultCount)))/s.traversal.selectivity) + maxExcludedSlots
	if resultCount == 0 || len(s.rejectedSlots) <= maxNearerCount {
		return false
	}
	s.distances = slices.Grow(s.distances[:0], len(s.rejectedSlots))[:len(s.rejectedSlots)]
	searcher.ComputeDistances(s.rejectedSlots, s.distances)
	return s.countNearerRejected(neighbors[resultCount-1].Distance) > maxNearerCount && !searcher.IsAdjacent(neighbors[:resultCount])
}

// countNearerRejected reads the distances that isNeighborhoodExcluded has computed.
func (s *search) countNearerRejected(limit float32) (count int) {
	for _, distance := range s.distances {
		if distance < limit {
			count++
		}
	}
	return count
}

// filterSlots compacts slots to those that have a matching row. When the lists
// are too long to tell, it keeps a slot.
func (s *search) filterSlots(slots []uint32) []uint32 {
	links := &s.index.links
	rows := (*s.rows)[:0]
	for _, slot := range slots {
		if row := links.getFirstRow(slot); row != noRow {
			rows = append(rows, row)
		}
	}
	s.slots = s.slots[:0]
	for _, row := range rows {
		s.slots = append(s.slots, links.getNextRow(row))
	}
	*s.rows = rows
	matches, accepted, remainingRows := s.matcher.Filter(rows), slots[:0], maxSharedRows
	nextRows := s.slots
	for _, slot := range slots {
		row := links.getFirstRow(slot)
		if row == noRow {
			continue
		}
		isAccepted := len(matches) > 0 && matches[0] == row
		if isAccepted {
			matches = matches[1:]
		} else if nextRows[0] != noRow {
			isExhaustive := s.visitSharedRows(nextRows[0], &remainingRows, func(uint32) bool {
				isAccepted = true
				return false
			})
			isAccepted = isAccepted || !isExhaustive
		}
		if nextRows = nextRows[1:]; isAccepted {
			accepted = append(accepted, slot)
		} else {
			s.rejectedSlots = append(s.rejectedSlots, slot)
		}
	}
	return accepted
}

// visitSharedRows calls visit for the matches in a slot's list from row on, until
// it returns false. It reports false if it used up remainingRows first.
func (s *search) visitSharedRows(row uint32, remainingRows *int, visit func(row uint32) bool) bool {
	var buffer [sharedRowsPerBatch]uint32
	for row != noRow {
		if *remainingRows <= 0 {
			return false
		}
		rows := buffer[:0]
		for ; row != noRow && len(rows) < len(buffer); row = s.index.links.getNextRow(row) {
			rows = append(rows, row)
		}
		*remainingRows -= len(rows)
		for _, match := range s.matcher.Filter(rows) {
			if !visit(match) {
				return true
			}
		}
	}
	return true
}

// offerNeighbors offers the matching rows of the nearest slots, and the rows
// edited since the search began, which may have left a slot that the traversal
// found for one that it had passed. It reports whether the results are complete.
func (s *search) offerNeighbors(neighbors []hnsw.Neighbor) bool {
	limit, matchCount, remainingRows := s.request.Limit, 0, maxSharedRows+s.request.Limit
	s.prefetchNeighbors(neighbors[:min(limit, len(neighbors))])
	for i, neighbor := range neighbors {
		if matchCount >= limit && neighbor.Distance > neighbors[i-1].Distance {
			break
		}
		// Rows of one slot are tied, so any limit of them are as near as the others.
		end := matchCount + limit
		isExhaustive := s.visitSharedRows(s.index.links.getFirstRow(neighbor.Slot), &remainingRows, func(row uint32) bool {
			s.offerRow(row, neighbor.Distance)
			matchCount++
			return matchCount < end
		})
		if !isExhaustive {
			return false
		}
	}
	return matchCount >= limit && s.consumeEdits(s.offerRows)
}

// prefetchNeighbors overlaps the cache misses of offerNeighbors, of which each slot has three.
func (s *search) prefetchNeighbors(neighbors []hnsw.Neighbor) {
	links, rows := &s.index.links, (*s.rows)[:0]
	for _, neighbor := range neighbors {
		if row := links.getFirstRow(neighbor.Slot); row != noRow {
			rows = append(rows, row)
		}
	}
	*s.rows = rows
	s.index.table.PrefetchKeys(rows)
	links.nextRows.Prefetch(rows)
}
