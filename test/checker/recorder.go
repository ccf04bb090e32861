package checker

import (
	"sync"
	"time"
)

// Recorder builds a History. It is safe for concurrent use.
type Recorder struct {
	origin  time.Time
	mutex   sync.Mutex
	history History
}

// NewRecorder starts the clock of a history.
func NewRecorder(seed uint64, lagBound time.Duration, memoryLimit int64) *Recorder {
	return &Recorder{
		origin: time.Now(),
		history: History{
			Seed: seed, LagBound: lagBound, MemoryLimit: memoryLimit,
			PeakMemory: map[string]int64{}, ChildRanges: map[uint64]HashRange{},
		},
	}
}

// ReadClock returns the time since the start of the history.
func (r *Recorder) ReadClock() time.Duration { return time.Since(r.origin) }

// GetHistory returns the history. Every Client must be idle while it is in use.
func (r *Recorder) GetHistory() *History { return &r.history }

func (r *Recorder) update(change func(*History)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change(&r.history)
}

// RecordEvent notes a step of the fault schedule.
func (r *Recorder) RecordEvent(description string) {
	r.update(func(h *History) { h.Events = append(h.Events, Event{r.ReadClock(), description}) })
}

// RecordOutdatedRun calls run, which starts and ends node on a release that its cluster no longer allows.
func (r *Recorder) RecordOutdatedRun(node string, run func()) {
	start := r.ReadClock()
	defer r.update(func(h *History) { h.OutdatedRuns = append(h.OutdatedRuns, OutdatedRun{node, start, r.ReadClock()}) })
	run()
}

// RecordMemory notes a sample of a node's peak resident set size in bytes.
func (r *Recorder) RecordMemory(node string, peak int64) {
	r.update(func(h *History) { h.PeakMemory[node] = max(h.PeakMemory[node], peak) })
}

// RecordConvergence notes the final state.
func (r *Recorder) RecordConvergence(state Convergence) {
	r.update(func(h *History) { h.Convergence = &state })
}
