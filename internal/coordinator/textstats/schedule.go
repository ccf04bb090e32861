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
	builtAt                     time.Time
	buildDuration               time.Duration
}

// recordPoll reports whether a build is due.
func (s *schedule) recordPoll(now time.Time, version uint64) (isDue bool) {
	interval := max(minBusyInterval, busyCostFactor*s.buildDuration)
	if version == s.polledVersion {
		interval = min(maxQuietInterval, quietCostFactor*s.buildDuration)
	}
	s.polledVersion = version
	return version != s.builtVersion && now.Sub(s.builtAt) >= interval
}

// recordBuild follows each build of the last polled version, also a failed or inexact one.
func (s *schedule) recordBuild(start, end time.Time, isExact bool) {
	s.builtAt, s.buildDuration, s.builtVersion = end, end.Sub(start), 0
	if isExact {
		s.builtVersion = s.polledVersion
	}
}
