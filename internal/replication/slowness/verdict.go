package slowness

import "time"

const (
	// A sample is slow if it exceeds the reference by the reference plus minExcess,
	// and healthy if it does by less than half of that.
	minExcess = 10 * time.Millisecond
	// A slow sample adds 1 to the score, and about 1 for each interval of excess, up to maxSampleScore.
	// Any other subtracts 1. So a node is slow after 10 intervals, or 3 to 5 of a stall.
	slowScore      = 10
	maxSampleScore = 4
	// A node recovers after a number of healthy samples, from which any other takes unhealthyPenalty.
	// Relief from its load may be all that made it healthy, so each relapse doubles that number.
	minRecoverySamples = 50
	maxRecoverySamples = 16 * minRecoverySamples
	unhealthyPenalty   = 3
)

// verdict turns noisy samples into a state that seldom changes.
type verdict struct {
	isSlow bool
	// score counts toward the other state.
	score           int
	recoverySamples int
	// sampleCount is the age of the state.
	sampleCount int
}

// addSample reports whether the sample has made the node slow.
func (v *verdict) addSample(own, reference, interval time.Duration) bool {
	excess, limit := own-reference, reference+minExcess
	switch {
	case v.isSlow && excess < limit/2:
		v.score++
	case v.isSlow:
		v.score -= unhealthyPenalty
	case excess > limit:
		v.score += int(min(1+excess/(interval+limit), maxSampleScore))
	default:
		v.score--
	}
	v.score = max(v.score, 0)
	v.sampleCount++
	switch {
	case v.isSlow && v.score >= v.recoverySamples:
		*v = verdict{recoverySamples: v.recoverySamples}
	case !v.isSlow && v.score >= slowScore:
		// Only what follows a recovery closely is a relapse.
		if v.sampleCount > 2*v.recoverySamples {
			v.recoverySamples = 0
		}
		*v = verdict{isSlow: true, recoverySamples: min(max(2*v.recoverySamples, minRecoverySamples), maxRecoverySamples)}
		return true
	}
	return false
}
