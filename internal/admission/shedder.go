package admission

import (
	"sync"
	"time"
)

const (
	// A Shedder passes passFactor times what leaders accept, so that they never
	// run short of work and more capacity is found quickly.
	passFactor = 1.5
	// shedHorizon is the time constant of a Shedder's averages.
	shedHorizon = 150 * time.Millisecond
	// graceCount recent requests pass whatever happened to them.
	graceCount = 16
	// ShedRetryDelay is the retry delay of a write that a Shedder refuses.
	ShedRetryDelay = 100 * time.Millisecond
)

// Shedder refuses, before they are even read, the writes that shard leaders
// would refuse anyway. Decoding a tenfold burst would otherwise take the CPU that
// the index needs. Its zero value is ready for concurrent use.
type Shedder struct {
	mutex             sync.Mutex
	updatedAt         time.Time
	offered, accepted float64
	// credit spreads the passed requests evenly.
	credit float64
}

func (s *Shedder) decay(now time.Time) {
	if elapsed := now.Sub(s.updatedAt); elapsed >= time.Millisecond {
		factor := computeDecay(elapsed, shedHorizon)
		s.offered, s.accepted, s.updatedAt = s.offered*factor, s.accepted*factor, now
	}
}

// Admit reports whether a write should go on to its leaders.
func (s *Shedder) Admit(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decay(now)
	if s.credit += min((passFactor*s.accepted+graceCount)/(s.offered+1), 1); s.credit >= 1 {
		s.credit--
		return true
	}
	s.offered++
	return false
}

// Record adds an admitted write, of which acceptedShare was not OVERLOADED.
func (s *Shedder) Record(now time.Time, acceptedShare float64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decay(now)
	s.offered++
	s.accepted += acceptedShare
}
