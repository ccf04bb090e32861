// Package planner chooses how an index answers a search. Its functions are pure: the index describes the search and
// what it has seen so far, and gets the next step. journal/cells.md has the measurements behind the constants.
package planner

import "math"

// DefaultEf is the effort of a search whose client has chosen none.
const DefaultEf = 64

// MaxBeamWidth bounds the duration and the memory of a traversal.
const MaxBeamWidth = 2048

// The error model of a traversal: it misses about 2% of its nearest slots if its beam exceeds their number by
// beamMargin, in data of referenceDimension. The margin grows with the square of the local intrinsic dimension.
const beamMargin, referenceDimension, maxLocalRatio = 30, 17, 0.6

// A later page lacks every slot that was missed before it, so its beam grows by skippedMargin for each skipped slot.
// See journal/search-pages.md.
const skippedMargin = 1.5

// The share of its results that a traversal reached by a single edge grows with the share that it missed,
// as in the Good-Turing estimate.
const maxSingleLinkShare = 0.13

// GapRank selects the slot of a beam whose distance shows whether the query lies in a gap between clusters.
// A traversal then stays in the first cluster that it enters, which need not hold the nearest slots.
const GapRank = 10

// Outside a gap, Beam.GapRatio is rarely above maxGapRatio, times a term for few dimensions: the sphere up to GapRank
// has about gapVolumeRatio times the volume of that which defines the spacing.
const maxGapRatio, gapVolumeRatio = 1.8, 3

// CoreLength is the number of nearest slots that define Beam.CoreSingleShare.
const CoreLength = 44

// Between wide clusters, the slots are too far apart for a high GapRatio. Their edges point into their clusters
// instead of at each other, so Beam.CoreSingleShare exceeds maxCoreSingleShare. It also does at the edge of a
// single cluster. See journal/bugs/W82-query-between-wide-clusters.md.
const maxCoreSingleShare = 0.15

// Without cells, a high Beam.CoreSingleShare causes a second traversal, whose beam is wide enough on the upper layers
// to enter every nearby cluster. It is restartFactor times as wide as the first, and at least minRestartWidth.
// It answers only if the first had missed at most maxMissedShare of its nearest slots.
const restartFactor, minRestartWidth, maxMissedShare = 4, 1024, 0.1

// In a query with one nonzero component in sparseDivisor or fewer, each has its own neighbors, which neither
// the graph nor the cells keep together.
const sparseDivisor = 16

// The error model of a scan of cells: it misses about as many if at most toleratedShare of its nearest rows came
// from the second half of its work. minCellWork, in nanoseconds, precedes both halves.
const toleratedShare, minCellWork = 0.06, 130_000

// That test takes findingsPerResult rows per result, and at least minFindings.
const findingsPerResult, minFindings = 4, 32

// A widened beam is often widened again or given up, so in data of referenceDimension its expected cost is this
// multiple of one step.
const wideningFactor = 2

// Measuring every match is worth this multiple of a traversal's cost. It also finds an outlier that was inserted early,
// and that none of its later neighbors links to.
const collectionPreference = 2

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
)

// Step is what a search does next.
type Step struct {
	Method    Method
	BeamWidth int
	// IsRestart starts a traversal at the top layer, instead of widening the last beam.
	IsRestart bool
}

// Search describes one search of one index.
type Search struct {
	// NonzeroCount of the query's Dimensions are neither 0 nor negligible.
	Dimensions, NonzeroCount int
	RowCount                 int
	// MatchCount is an estimate, and ListingNanoseconds the cost of enumerating the matches.
	MatchCount, ListingNanoseconds int
	// Limit is the number of results. Ef scales the effort, and 0 means DefaultEf.
	Limit, Ef int
	// SkippedShare of the results are on earlier pages.
	SkippedShare float64
	HasCells     bool
}

// Beam describes the outcome of a traversal.
type Beam struct {
	// Width is the requested length. A beam is shorter only if it holds the whole graph.
	Width, Length int
	// IsRestart is that of the Step. If it is set, the previous beam lacked MissedShare of the nearest slots.
	IsRestart   bool
	MissedShare float64
	// LastDistance and EighthDistance are the Euclidean distances of the last slot, and of that at Length/8.
	// FarDistance is the largest in a sample of all slots.
	LastDistance, EighthDistance, FarDistance float64
	// GapRatio is the squared distance of the slot at GapRank, over the squared spacing of the slots.
	GapRatio float64
	// CoreSingleShare of the nearest CoreLength slots are the target of at most one edge from those slots.
	CoreSingleShare float64
	// MatchCount slots are known to match. If those are at least Limit, the nearest Limit are among the first ResultEnd slots.
	// Of the first CountCheckedSlots, SingleLinkCount are the target of at most one edge from the beam.
	MatchCount, ResultEnd, SingleLinkCount int
}

// CountCheckedSlots grows with the beam, so that repeated checks of a few slots do not pass by chance.
func (b *Beam) CountCheckedSlots() int { return max(1, b.ResultEnd, b.Length/4) }

func (s *Search) getEffort() float64 {
	if s.Ef == 0 {
		return 1
	}
	return float64(s.Ef) / DefaultEf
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
	return s.getEffort() * (work + measurementsPerResult*float64(s.Limit)*s.estimateVisit())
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

// computeWidth returns the beam that finds the nearest count slots in data of the given intrinsic dimension.
func (s *Search) computeWidth(count, dimension float64) float64 {
	return count*(1+skippedMargin*s.SkippedShare) + s.getEffort()*beamMargin*computeDifficulty(dimension)
}

func computeDifficulty(dimension float64) float64 {
	return dimension * dimension / (referenceDimension * referenceDimension)
}

// IsSparse reports whether a query with nonzeroCount components must measure every match.
func IsSparse(nonzeroCount, dimensions int) bool {
	return nonzeroCount > 0 && nonzeroCount*sparseDivisor <= dimensions
}

// PlanFirstStep starts with a traversal, unless the matches are few. A filter may correlate with the embeddings,
// so only the query's neighborhood shows what share of it matches. It also shows the cells where to start.
func (s *Search) PlanFirstStep() Step {
	if IsSparse(s.NonzeroCount, s.Dimensions) && s.getEffort() >= 1 {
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
	return Step{Method: Traverse, BeamWidth: int(width)}
}

// PlanWithoutGraph follows a traversal that failed.
func (s *Search) PlanWithoutGraph() Step { return s.chooseStep(math.Inf(1), 0, referenceDimension) }

// IsInGap reports whether the query is far from the slots of beam, relative to their spacing.
func (s *Search) IsInGap(beam *Beam) bool {
	return beam.GapRatio > maxGapRatio*math.Pow(gapVolumeRatio, 2/float64(s.Dimensions))
}

// PlanAfterTraversal accepts a beam that is as wide as the error model demands.
func (s *Search) PlanAfterTraversal(beam Beam) Step {
	if beam.Length < beam.Width {
		return Step{Method: Done}
	}
	if beam.IsRestart {
		// This beam may span several clusters, so its distances say nothing about the dimension.
		if beam.MatchCount >= s.Limit && beam.MissedShare <= maxMissedShare {
			return Step{Method: Done}
		}
		return s.PlanWithoutGraph()
	}
	mayBeInGap := min(1, s.getEffort())*beam.CoreSingleShare > maxCoreSingleShare
	// In a gap, the results may be in a cluster without incoming edges, which a second traversal would miss too.
	if s.IsInGap(&beam) || mayBeInGap && s.HasCells {
		return s.PlanWithoutGraph()
	}
	count := float64(beam.ResultEnd)
	if beam.MatchCount < s.Limit {
		count = float64(s.Limit*beam.Length) / (float64(beam.MatchCount) + 0.5)
		count = max(count, float64(beam.Length))
	}
	// The number of slots within a distance grows as its power of the intrinsic dimension. A query that lies outside
	// the data, or whose cluster the traversal missed, sees nearly equal distances, and so a high dimension.
	// A beam that reaches most of the way to the far slots is no neighborhood, and says nothing about the dimension.
	dimension := math.Inf(1)
	if beam.LastDistance > beam.EighthDistance && beam.LastDistance < maxLocalRatio*beam.FarDistance {
		dimension = math.Log(float64(beam.Length)/float64(beam.Length/8+1)) / math.Log(beam.LastDistance/beam.EighthDistance)
	}
	width := s.computeWidth(count, dimension)
	singleLinkShare := float64(beam.SingleLinkCount) / float64(beam.CountCheckedSlots())
	width = max(width, float64(beam.Width)*s.getEffort()*singleLinkShare/maxSingleLinkShare)
	if beam.MatchCount >= s.Limit && width <= float64(beam.Width) {
		if mayBeInGap {
			step := s.chooseStep(float64(max(restartFactor*beam.Width, minRestartWidth)), 0, dimension)
			step.IsRestart = step.Method == Traverse
			return step
		}
		return Step{Method: Done}
	}
	// The surplus bounds the number of steps.
	return s.chooseStep(1.15*width, s.estimateTraversal(float64(beam.Width)), dimension)
}

// Finding is a row that a scan of cells has measured, with the work that had been done when it was found.
type Finding struct {
	Distance float32
	Work     float64
}

// CountFindings returns the number of findings that IsCellWorkSufficient needs.
func (s *Search) CountFindings() int { return max(findingsPerResult*s.Limit, minFindings) }

// ComputeMissFactor scales the share of its results that a scan of cells may miss. It falls with the depth of a page,
// which lacks every row that was missed before it.
func (s *Search) ComputeMissFactor() float64 {
	const minPageShare = 0.001
	return min(1, max(minPageShare, 1-s.SkippedShare))
}

// IsCellWorkSufficient reports whether a scan of cells that has Limit results may end. findings are the
// nearest CountFindings rows that it has measured.
func (s *Search) IsCellWorkSufficient(work float64, findings []Finding) bool {
	deadline := (work - s.getEffort()*minCellWork) / (1 + s.getEffort())
	areFewLate := func(sample []Finding) bool {
		lateCount := 0
		for _, finding := range sample {
			if finding.Work > deadline {
				lateCount++
			}
		}
		return float64(lateCount) <= toleratedShare*s.ComputeMissFactor()*float64(len(sample))
	}
	// The results are a small sample. The larger one lacks late rows, which were measured only if they might be results.
	return deadline > 0 && areFewLate(findings[:min(len(findings), s.Limit)]) && areFewLate(findings)
}
