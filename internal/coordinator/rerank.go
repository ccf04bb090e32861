package coordinator

import (
	"cmp"
	"errors"
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

const (
	// distanceTolerance is the relative error that approximate distances are allowed
	// before a search suspects stale embeddings and reads on.
	distanceTolerance = 0.1
	// maxRerankFactor bounds that extra reading, as a multiple of the first batch.
	maxRerankFactor = 8
	// maxReadsPerEf bounds the further reading among candidates that their codes do not resolve.
	maxReadsPerEf = 32
	// A node's error margin grows with the candidates read, up to maxMarginFactor: the more lie within it, the
	// likelier is a larger error among those that follow.
	maxMarginFactor = 2
	// Errors beyond maxMarginFactor indicate aligned rounding if one in maxReadsPerLargeError records has one.
	// Rarer ones are those of stale embeddings.
	maxReadsPerLargeError = 32
	// A distance that exceeds its candidate's by more than maxRoundingMargins is that of an edited embedding.
	maxRoundingMargins = 4
)

// errUnranked ends an approximate search whose codes cannot rank the records. An exact search follows.
var errUnranked = errors.New("approximate distances do not rank the candidates")

// distanceErrors summarizes exact minus approximate distance for the matching records that were read.
type distanceErrors struct {
	count                int
	lowest, secondLowest float64
	// highest omits the errors that are too large for rounding, which are those of stale embeddings.
	highest float64
	// largeErrorCount records were more than maxMarginFactor margins nearer than their candidates.
	largeErrorCount int
	// violationCount records were nearer than their candidates at all.
	violationCount int
}

func newDistanceErrors() distanceErrors {
	return distanceErrors{lowest: math.Inf(1), secondLowest: math.Inf(1), highest: math.Inf(-1)}
}

func (e *distanceErrors) addRecord(candidate rank, distance float64) {
	value := distance - candidate.distance
	e.count, e.lowest, e.secondLowest = e.count+1, min(e.lowest, value), min(e.secondLowest, max(e.lowest, value))
	if value <= maxRoundingMargins*float64(candidate.errorMargin) {
		e.highest = max(e.highest, value)
	}
	if value < 0 {
		e.violationCount++
	}
	if candidate.errorMargin > 0 && value < -maxMarginFactor*float64(candidate.errorMargin) {
		e.largeErrorCount++
	}
}

// isWithinMargin reports whether rounding may have put a record that is nearer than last behind the candidate next.
func isWithinMargin(last, next rank, marginFactor float64) bool {
	return next.errorMargin > 0 && next.distance-last.distance < marginFactor*float64(next.errorMargin)
}

// isResultFinal stops at the first lower bound that excludes a better result. The bounds of an approximate search are
// statistical, and frequent violations show that they do not describe the data.
func (r *searchRanking) isResultFinal(last, frontier rank, progress readProgress) (bool, error) {
	seen := &progress.distanceErrors
	switch {
	case r.Exact:
		return r.compareRanks(last, frontier) <= 0, nil
	case last.distance <= vector.GetMinDistance(r.metric):
		return true, nil
	case !progress.hasBounds || seen.violationCount > 1+seen.count/maxReadsPerLargeError:
		return r.isFinalWithinMargins(last, frontier, progress)
	case last.distance > frontier.distance && seen.count >= r.computeMaxUnresolvedReads():
		return false, errUnranked
	default:
		return last.distance <= frontier.distance, nil
	}
}

func (r *searchRanking) computeMaxUnresolvedReads() int {
	return maxRerankFactor*r.rerankCount + maxReadsPerEf*cmp.Or(r.Ef, planner.DefaultEf)
}

// isFinalWithinMargins is isResultFinal for int8 codes, whose rounding errors may be aligned with the data. It reads
// on while the node's error margin, or the errors seen so far, could put an unread candidate before last, as among
// near-duplicates. The lowest may be a stale embedding's.
func (r *searchRanking) isFinalWithinMargins(last, frontier rank, progress readProgress) (bool, error) {
	maxReadCount, seen := maxRerankFactor*r.rerankCount, &progress.distanceErrors
	excess, lowError := last.distance-frontier.distance, seen.secondLowest
	// The candidates with the lowest errors come last, so a large error needs a margin.
	isUnresolved := last.distance > 0 && lowError < -distanceTolerance*last.distance && excess > 2*lowError
	switch {
	case !isUnresolved && !r.isStillImproving(progress) && !r.mayMisorder(last, frontier, seen):
		return excess <= min(lowError, distanceTolerance*math.Abs(frontier.distance)) ||
			progress.readCount >= maxReadCount, nil
	case seen.count < r.computeMaxUnresolvedReads():
		return false, nil
	case excess <= seen.lowest-max(0, seen.highest-seen.lowest) && !isWithinMargin(last, frontier, 1):
		// So many errors rule out aligned rounding. Within one margin, they say nothing about a rare record whose code
		// has lost a single component.
		return true, nil
	default:
		return false, errUnranked
	}
}

// mayMisorder is isWithinMargin with the factor that the errors seen so far call for.
func (r *searchRanking) mayMisorder(last, next rank, seen *distanceErrors) bool {
	return isWithinMargin(last, next, r.computeMarginFactor(last, next, seen))
}

// computeMarginFactor returns the multiple of the error margin by which frontier must follow last. The margin assumes
// independent errors. They may be aligned instead, as when all components that matter are rounded to 0.
func (r *searchRanking) computeMarginFactor(last, frontier rank, seen *distanceErrors) float64 {
	if float64(frontier.errorMargin) > distanceTolerance*math.Abs(last.distance) ||
		seen.count < maxReadsPerLargeError*seen.largeErrorCount {
		return vector.ComputeAlignedMarginFactor(r.dimensions)
	}
	// One record may be that far ahead by chance, but hardly several.
	minFactor := max(0.5, 1/math.Sqrt(float64(r.K)))
	return min(maxMarginFactor, max(minFactor, float64(seen.count)/float64(2*r.rerankCount)))
}

// isStillImproving reports whether a hit came so late that the codes cannot have
// ordered the candidates. From the last two of the first batch on, each candidate up
// to that hit requires two further reads without one.
func (r *searchRanking) isStillImproving(progress readProgress) bool {
	rejectedCount := progress.readCount - progress.matchCount
	lateCount := progress.usefulCount - rejectedCount - r.rerankCount + 2
	return progress.readCount-progress.usefulCount < 2*lateCount
}
