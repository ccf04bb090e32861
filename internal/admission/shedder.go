package admission

import (
	"cmp"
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
	// recoveryWeight lets the passed rate grow about ninefold in a horizon, once nothing is refused.
	recoveryWeight = 3
	// ShedRetryDelay is the retry delay of a write that a Shedder refuses.
	ShedRetryDelay = 100 * time.Millisecond
)

type shedPolicy struct {
	passFactor, graceCount float64
	horizon                time.Duration
	// After recoveryDelay without a refusal, each accepted request counts recoveryWeight times. With 0, none does.
	recoveryDelay time.Duration
}

var writeShedPolicy = shedPolicy{passFactor: passFactor, graceCount: graceCount, horizon: shedHorizon}

// NewQueryShedder returns a Shedder of the index queries that a saturated replica would refuse. Such a query
// wastes a scan on all its other nodes, so few more pass than are accepted. The horizon spans a coordinator's turns.
func NewQueryShedder() *Shedder {
	return &Shedder{policy: &shedPolicy{passFactor: 1.1, graceCount: 3, horizon: time.Second, recoveryDelay: time.Second / 2}}
}

// Shedder refuses, before they are even read, the writes that shard leaders
// would refuse anyway. Decoding a tenfold burst would otherwise take the CPU that
// the index needs. Its zero value is ready for concurrent use.
type Shedder struct {
	// policy is nil for writes.
	policy *shedPolicy

	mutex                sync.Mutex
	updatedAt, refusedAt time.Time
	offered, accepted    float64
	// credit spreads the passed requests evenly.
	credit float64
}

func (s *Shedder) decay(now time.Time) {
	if elapsed := now.Sub(s.updatedAt); elapsed >= time.Millisecond {
		factor := computeDecay(elapsed, cmp.Or(s.policy, &writeShedPolicy).horizon)
		s.offered, s.accepted, s.updatedAt = s.offered*factor, s.accepted*factor, now
	}
}

// Admit reports whether a write should go on to its leaders.
func (s *Shedder) Admit(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decay(now)
	policy := cmp.Or(s.policy, &writeShedPolicy)
	if s.credit += min((policy.passFactor*s.accepted+policy.graceCount)/(s.offered+1), 1); s.credit >= 1 {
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
	if acceptedShare < 1 {
		s.refusedAt = now
	} else if delay := cmp.Or(s.policy, &writeShedPolicy).recoveryDelay; delay > 0 && now.Sub(s.refusedAt) >= delay {
		acceptedShare = min(recoveryWeight, s.offered-s.accepted)
	}
	s.accepted += acceptedShare
}

// HasExcessRefusals replaces Admit for requests that are refused promptly, and reports whether more have lately been than
// Admit would cause. It turns false as soon as they end, however few were accepted.
func (s *Shedder) HasExcessRefusals(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decay(now)
	policy := cmp.Or(s.policy, &writeShedPolicy)
	return s.offered > policy.passFactor*s.accepted+policy.graceCount
}

// HasRecentRefusals reports whether at least one request, and a tenth of those accepted, have lately been refused.
func (s *Shedder) HasRecentRefusals(now time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.decay(now)
	return s.offered-s.accepted > max(s.accepted/10, 1)
}
