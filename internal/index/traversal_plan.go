package index

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/hnsw"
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
		// A filter may accept the query's whole neighborhood, so its selectivity must not narrow the beam.
		ef = max(hnsw.DefaultEf, ef+min(ef/2, hnsw.DefaultEf), ef)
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

// isScanCheaper projects the rest of a traversal from the share of the slots that
// the filter has accepted so far, which a correlated filter makes far lower than
// its selectivity. A pseudocount of two accepted slots keeps a small sample from ending it.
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
