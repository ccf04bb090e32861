// Package planner chooses how an index answers a search. Its functions are pure: the index describes the search and
// what it has seen so far, and gets the next step. journal/cells.md and journal/search-cost.md have the
// measurements behind the constants, and test/recall shows what each rule prevents.
package planner

import "math"

// MaxBeamWidth bounds the duration and the memory of a traversal.
const MaxBeamWidth = 2048

// In a query with one nonzero component in sparseDivisor or fewer, each has its own neighbors, which neither
// the graph nor the cells keep together.
const sparseDivisor = 16

// NegligibleShare of a query's largest magnitude is about two steps of its code.
const NegligibleShare = 1.0 / 64

// A widened beam is often widened again or given up, so in data of referenceDimension its expected cost is this
// multiple of one step.
const wideningFactor = 2

// Measuring every match is worth this multiple of a traversal's cost. It also finds an outlier that was inserted early,
// and that none of its later neighbors links to.
const collectionPreference = 2

// A probe has the width that IsInGap needs. It precedes only the narrow beams whose upper layers it searches as widely.
const probeWidth, maxProbedLimit = GapRank + 2, 16

// Method is a way to find candidates.
type Method uint8

// The methods.
const (
	// Done means that the last traversal has found the results.
	Done Method = iota
	// Collect measures every match.
	Collect
	// Traverse searches the graph without regard to the filter, and keeps the matches in its beam.
	Traverse
	// ScanCells visits cells, nearest first, until IsCellWorkSufficient.
	ScanCells
	// CheckCells is Done if the nearest CheckedCellCount cells outside the beam have no result, and otherwise ScanCells.
	CheckCells
)

// Step is what a search does next.
type Step struct {
	Method    Method
	BeamWidth int
	// IsRestart starts a traversal at the top layer, instead of widening the last beam.
	IsRestart bool
	// IsProbe marks a beam that only shows whether the neighborhood matches, and where a scan of cells starts.
	IsProbe bool
}

// Search describes one search of one index.
type Search struct {
	// NonzeroCount of the query's Dimensions are neither 0 nor negligible.
	Dimensions, NonzeroCount int
	RowCount                 int
	// MatchCount is an estimate, and ListingNanoseconds the cost of enumerating the matches.
	MatchCount, ListingNanoseconds int
	// Limit is the number of results. Ef, unless it is 0, sets all efforts.
	Limit, Ef int
	// Efforts applies if Ef is 0.
	Efforts Efforts
	// SkippedShare of the results are on earlier pages.
	SkippedShare float64
	HasCells     bool
}

// The costs are in nanoseconds, for an index that exceeds the CPU cache.

func (s *Search) estimateCollection() float64 {
	return float64(s.ListingNanoseconds) + float64(s.MatchCount)*(10+float64(s.Dimensions)/12)
}

func (s *Search) estimateTraversal(width float64) float64 {
	if width > MaxBeamWidth {
		return math.Inf(1)
	}
	return (400 + 14*width) * s.estimateVisit()
}

// ComputeCellWork returns the cost of scanning cellCount cells with rowCount rows, of which matchCount match.
func (s *Search) ComputeCellWork(cellCount, rowCount, matchCount int) float64 {
	dimensions := float64(s.Dimensions)
	return float64(cellCount)*(300+0.7*dimensions) + float64(rowCount)/2 + float64(matchCount)*(3+dimensions/300)
}

// estimateCellScan assumes a typical search, which reads rows in proportion to the square root of their number,
// and more until it has seen matchesPerResult matches for each result.
func (s *Search) estimateCellScan() float64 {
	const matchesPerResult, measurementsPerResult = 50, 16
	if !s.HasCells {
		return math.Inf(1)
	}
	usualRows := int(24 * math.Sqrt(float64(s.RowCount)))
	rowCount := min(s.RowCount, max(usualRows, int(matchesPerResult*float64(s.Limit)/s.getSelectivity())))
	work := s.ComputeCellWork(80*rowCount/max(1, usualRows), rowCount, min(usualRows, s.MatchCount))
	return s.getCellEffort() * (work + measurementsPerResult*float64(s.Limit)*s.estimateVisit())
}

func (s *Search) estimateVisit() float64 { return 45 + float64(s.Dimensions)/10 }

func (s *Search) getSelectivity() float64 {
	return float64(max(1, s.MatchCount)) / float64(max(1, s.RowCount))
}

// chooseStep takes the beam width that a traversal would need, the cost that it has paid already, and the
// intrinsic dimension.
func (s *Search) chooseStep(width, paidCost, dimension float64) Step {
	collection, traversal, cellScan := s.estimateCollection(), s.estimateTraversal(width)-paidCost, s.estimateCellScan()
	switch {
	case collection <= min(traversal, cellScan):
		return Step{Method: Collect}
	case max(1, wideningFactor*computeDifficulty(dimension))*traversal <= cellScan:
		return Step{Method: Traverse, BeamWidth: int(math.Ceil(width))}
	default:
		return Step{Method: ScanCells}
	}
}

// IsSparse reports whether a query with nonzeroCount components must measure every match.
func IsSparse(nonzeroCount, dimensions int) bool {
	return nonzeroCount > 0 && nonzeroCount*sparseDivisor <= dimensions
}

// PlanFirstStep starts with a traversal, unless the matches are few. A filter may correlate with the embeddings,
// so only the query's neighborhood shows what share of it matches. It also shows the cells where to start.
func (s *Search) PlanFirstStep() Step {
	if IsSparse(s.NonzeroCount, s.Dimensions) && s.getClientEffort() >= 1 {
		return Step{Method: Collect}
	}
	width := s.computeWidth(float64(s.Limit), referenceDimension)
	if width > MaxBeamWidth {
		return s.PlanWithoutGraph()
	}
	cost := s.estimateTraversal(width)
	if uncorrelatedCount := float64(s.Limit) / s.getSelectivity(); uncorrelatedCount > width {
		cost += min(s.estimateCellScan(), s.estimateTraversal(s.computeWidth(uncorrelatedCount, referenceDimension)))
	}
	cost = max(cost, collectionPreference*s.estimateTraversal(width))
	// A wasted traversal is worth its cost if a correlation may save far more.
	if collection := s.estimateCollection(); collection <= min(cost, 4*s.estimateTraversal(width)) {
		return Step{Method: Collect}
	}
	if s.Limit <= maxProbedLimit && width > 2*probeWidth && s.Ef <= DefaultEf &&
		s.planAfterProbe(s.getSelectivity()).Method == ScanCells {
		return Step{Method: Traverse, BeamWidth: probeWidth, IsProbe: true}
	}
	return Step{Method: Traverse, BeamWidth: int(width)}
}

// planAfterProbe takes the share of the query's neighbors that match.
func (s *Search) planAfterProbe(matchShare float64) Step {
	const maxScannedShare = 0.25
	step := s.chooseStep(s.computeWidth(float64(s.Limit)/matchShare, referenceDimension), 0, referenceDimension)
	if step.Method == Traverse || matchShare > maxScannedShare {
		return Step{Method: Traverse, BeamWidth: int(s.computeWidth(float64(s.Limit), referenceDimension))}
	}
	return step
}

// PlanWithoutGraph follows a traversal that failed.
func (s *Search) PlanWithoutGraph() Step { return s.chooseStep(math.Inf(1), 0, referenceDimension) }
