package slowness

import "time"

const (
	// A sample is slow if it exceeds the reference by the limit, which is the larger of twice the reference,
	// and the reference plus minExcess.
	minExcess = 10 * time.Millisecond
	// A sample adds its duration to the score for each multiple of the limit beyond the first. So a long stall
	// outweighs many healthy samples, each of which takes its duration off.
	slowScore, maxScore = 1750 * time.Millisecond, 20 * time.Second
	// Against what a peer shows now, a sample counts with at most this multiple of the limit, so a node must be slow
	// for most of the time. Among nodes that all stall now and then, each would otherwise be slow in turn.
	maxRecentExcess = 2.5
	// One stall shows in up to two samples, and makes no node slow by itself.
	minSlowSampleCount = 3

	// A node recovers after a healthy time. Relief from its load may be all that made it healthy,
	// so each relapse doubles that time.
	minRecoveryTime = 10 * time.Second
	maxRecoveryTime = 16 * minRecoveryTime
	// The slowness is current until the healthy time reaches maxCurrentTime.
	maxCurrentTime = 2 * time.Second

	// A machine may be slow only under load. Each slow sample therefore retains the verdict for retentionFactor times
	// its duration, unless the node does well at minLoadShare of the load of those samples.
	retentionFactor = 20
	maxRetention    = 10 * time.Minute
	minLoadShare    = 0.25
	// idleLoad covers the entries of a cluster without writes.
	idleLoad = 1000
)

// Retained is the part of a verdict that outlasts a restart.
type Retained struct {
	Cause Cause
	// Duration is how long the verdict lasts, unless the node does well at a part of Load.
	Duration time.Duration
	Load     float64
}

// sample compares this node's delay with a reference.
type sample struct {
	// relativeExcess is the excess over the reference, as a multiple of the limit.
	relativeExcess float64
	duration       time.Duration
	// load is in bytes of log entries per second.
	load float64
}

func computeRelativeExcess(own, reference time.Duration) float64 {
	const maxResult = 1e6 // Its product with a duration must not overflow.
	return min(float64(own-reference)/float64(reference+max(reference, minExcess)), maxResult)
}

// computeSustainedExcess finds a delay that lasts, whatever the peer's earlier delays were.
func computeSustainedExcess(own, recentReference time.Duration) float64 {
	return min(computeRelativeExcess(own, recentReference), maxRecentExcess)
}

// computeExcess also finds bursts that the peer has not had for a long time.
func computeExcess(own, recentReference, longReference time.Duration) float64 {
	return max(computeSustainedExcess(own, recentReference), computeRelativeExcess(own, max(recentReference, longReference)))
}

// verdict turns noisy samples into a state that seldom changes.
type verdict struct {
	isSlow bool
	// age is that of the state.
	age time.Duration

	// score and slowSampleCount count toward isSlow.
	score           time.Duration
	slowSampleCount int

	// healthyTime counts toward recoveryTime.
	healthyTime, recoveryTime time.Duration
	// retention is how long the verdict lasts without load. slowLoad is the mean load of the slow samples.
	retention time.Duration
	slowLoad  float64
}

// addSample reports whether the sample has made the node slow.
func (v *verdict) addSample(s sample) bool {
	v.age += s.duration
	if v.isSlow {
		v.updateRecovery(s)
		return false
	}
	v.score = min(max(v.score+time.Duration((s.relativeExcess-1)*float64(s.duration)), 0), maxScore)
	if v.score == 0 {
		v.slowSampleCount = 0
	}
	if s.relativeExcess <= 1 {
		return false
	}
	if v.slowSampleCount++; v.slowSampleCount < minSlowSampleCount || v.score < slowScore {
		return false
	}
	// Only what follows a recovery closely is a relapse.
	if v.age > 2*v.recoveryTime {
		v.recoveryTime = 0
	}
	*v = verdict{isSlow: true, recoveryTime: min(max(2*v.recoveryTime, minRecoveryTime), maxRecoveryTime), slowLoad: s.load}
	return true
}

// updateRecovery keeps the healthy time level while the mean excess is half of the limit.
func (v *verdict) updateRecovery(s sample) {
	gain := min(1-2*s.relativeExcess, 1) * float64(s.duration)
	v.healthyTime = min(max(v.healthyTime+time.Duration(max(gain, -float64(minRecoveryTime))), 0), v.recoveryTime)
	if s.relativeExcess > 1 {
		v.retention = min(v.retention+retentionFactor*s.duration, maxRetention)
		v.slowLoad += (s.load - v.slowLoad) * float64(s.duration) / float64(longHorizon)
	} else {
		v.retention = max(v.retention-time.Duration(v.computeRetentionRate(s.load)*float64(s.duration)), 0)
	}
	if v.healthyTime == v.recoveryTime && v.retention == 0 {
		*v = verdict{recoveryTime: v.recoveryTime}
	}
}

// isCurrent reports whether the node has been slow in its latest samples, and not only earlier.
func (v *verdict) isCurrent() bool { return v.isSlow && v.healthyTime < maxCurrentTime }

// computeRetentionRate returns how much faster than time a healthy sample at load ends the retention. A lower load counts
// in proportion, because the entries of a catch-up can make slowLoad many times the cluster's load.
func (v *verdict) computeRetentionRate(load float64) float64 {
	if v.isCurrent() {
		return 1
	}
	share := min((load+idleLoad)/max(minLoadShare*v.slowLoad, 1), 1)
	return max(share*float64(maxRetention/minRecoveryTime), 1)
}
