package planner

import "math"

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
// A check of cells costs less than a second traversal, and so follows from maxUncheckedSingleShare on.
const maxCoreSingleShare, maxUncheckedSingleShare = 0.15, 0.1

// Without cells, a high Beam.CoreSingleShare causes a second traversal, whose beam is wide enough on the upper layers
// to enter every nearby cluster. It is restartFactor times as wide as the first, and at least minRestartWidth.
// It answers only if the first had missed at most maxMissedShare of its nearest slots.
const restartFactor, minRestartWidth, maxMissedShare = 4, 1024, 0.1

// A traversal that passes more than about maxDeletedRegion tombstones is unreliable.
const maxDeletedRegion = 2048

// ComputeMaxTombstones returns the number of tombstones after which a traversal of width is given up.
func ComputeMaxTombstones(width int) int { return maxDeletedRegion + 4*width }

// MayMissLongerEmbeddings reports whether a beam cannot answer a search by dot product. The longest embedding of the
// index could gain lengthGain on the beam's nearest, and beamRange is all that one just outside the beam must gain.
// See journal/bugs/W81-dot-search-misses-boosted-embeddings.md.
func MayMissLongerEmbeddings(lengthGain, beamRange float64) bool { return lengthGain > beamRange }

// Beam describes the outcome of a traversal.
type Beam struct {
	// Width is the requested length. A beam is shorter only if it holds the whole graph.
	Width, Length int
	// IsProbe is that of the Step.
	IsProbe bool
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

// computeWidth returns the beam that finds the nearest count slots in data of the given intrinsic dimension.
func (s *Search) computeWidth(count, dimension float64) float64 {
	return count*(1+skippedMargin*s.SkippedShare) + s.getGraphEffort()*beamMargin*computeDifficulty(dimension)
}

func computeDifficulty(dimension float64) float64 {
	return dimension * dimension / (referenceDimension * referenceDimension)
}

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
	// In a gap, the results may be in a cluster without incoming edges, which a second traversal would miss too.
	if s.IsInGap(&beam) {
		return s.PlanWithoutGraph()
	}
	if beam.IsProbe {
		return s.planAfterProbe((float64(beam.MatchCount) + 0.5) / float64(beam.Length))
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
	width = max(width, float64(beam.Width)*s.getGraphEffort()*singleLinkShare/maxSingleLinkShare)
	if beam.MatchCount >= s.Limit && width <= float64(beam.Width) {
		return s.planAfterSufficientBeam(&beam, dimension)
	}
	// The surplus bounds the number of steps.
	return s.chooseStep(1.15*width, s.estimateTraversal(float64(beam.Width)), dimension)
}

// planAfterSufficientBeam looks for another cluster if the beam may lie between two.
func (s *Search) planAfterSufficientBeam(beam *Beam, dimension float64) Step {
	switch share := min(1, s.getClientEffort()) * beam.CoreSingleShare; {
	case s.HasCells && share > maxUncheckedSingleShare:
		return Step{Method: CheckCells}
	case share > maxCoreSingleShare:
		step := s.chooseStep(float64(max(restartFactor*beam.Width, minRestartWidth)), 0, dimension)
		step.IsRestart = step.Method == Traverse
		return step
	default:
		return Step{Method: Done}
	}
}
