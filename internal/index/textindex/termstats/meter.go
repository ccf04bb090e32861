package termstats

// The estimated costs of a search's steps: one string that it finds, one byte that an automaton reads, and the patterns
// of one ending.
const stringNanoseconds, transitionNanoseconds, endingNanoseconds = 150, 80, 500

// Meter receives the work of the searches for corrections and completions. It may delay them.
type Meter interface {
	// AddWork returns false to end the search. It does so for all later calls too.
	AddWork(nanoseconds int) (mayContinue bool)
}

// WithMeter returns a view of s for one goroutine. Its results are incomplete once meter has returned false.
func (s *Statistics) WithMeter(meter Meter) *Statistics {
	view := *s
	view.meter = meter
	return &view
}

func (s *Statistics) addWork(nanoseconds int) (mayContinue bool) {
	return s.meter == nil || s.meter.AddWork(nanoseconds)
}
