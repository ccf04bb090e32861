package admission

import "time"

// initialWindowDivisor gives the part of a work window that is open without recent work of its kind.
const initialWindowDivisor = 4

// slowStart opens the work windows only as fast as the indexes complete work. A rate from a light load says little
// about a burst, which takes the idle processors, and whose values may cost more. See journal/admission-queue.md.
type slowStart struct {
	// recent is the work that a majority has indexed, with a decay over the time that a backlog may take.
	recent    [workKindCount]float64
	indexed   Work
	updatedAt time.Time
}

// update takes the cumulative work that a majority has indexed, and lowers the work windows of serving.
func (s *slowStart) update(now time.Time, lagBound time.Duration, indexed Work, serving []Report) {
	decay := computeDecay(now.Sub(s.updatedAt), max(time.Duration(targetLagFraction*float64(lagBound)), 1))
	s.updatedAt = now
	for kind, amount := range indexed {
		// The sum falls if a slower replica becomes part of the majority.
		s.recent[kind] = decay*s.recent[kind] + float64(amount-min(amount, s.indexed[kind]))
		s.indexed[kind] = max(s.indexed[kind], amount)
		for i := range serving {
			window := &serving[i].WorkWindow[kind]
			*window = min(*window, (*window+initialWindowDivisor-1)/initialWindowDivisor+uint64(s.recent[kind]))
		}
	}
}
