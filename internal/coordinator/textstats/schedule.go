package textstats

import "time"

const (
	// Once texts have stopped changing, a build follows the last by quietCostFactor times its duration, but within
	// maxQuietInterval. That leaves two builds 20 of the 30 s after which statistics must be current.
	quietCostFactor, maxQuietInterval = 10, 10 * time.Second
	// While texts keep changing, builds take at most 1/busyCostFactor of the time.
	busyCostFactor, minBusyInterval = 100, 5 * time.Second
)

// schedule decides when to build statistics. A version identifies the texts of all shards, and is never 0.
type schedule struct {
	// builtVersion is 0 if the node's statistics are not known to be those of any version.
	polledVersion, builtVersion uint64
	// currentAt is the end of the last build, or the last poll since then without a change.
	builtAt, currentAt time.Time
	buildDuration      time.Duration
}

// recordPoll reports whether a build is due.
func (s *schedule) recordPoll(now time.Time, version uint64) (isDue bool) {
	isQuiet := version == s.polledVersion
	switch s.polledVersion = version; {
	case version == s.builtVersion:
		s.currentAt = now
		return false
	case isQuiet:
		return now.Sub(s.builtAt) >= min(maxQuietInterval, quietCostFactor*s.buildDuration)
	default:
		return now.Sub(s.currentAt) >= max(minBusyInterval, busyCostFactor*s.buildDuration)
	}
}

// recordBuild follows each build of the last polled version, also a failed or inexact one.
func (s *schedule) recordBuild(start, end time.Time, isExact bool) {
	s.builtAt, s.currentAt, s.buildDuration, s.builtVersion = end, end, end.Sub(start), 0
	if isExact {
		s.builtVersion = s.polledVersion
	}
}
