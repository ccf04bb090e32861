package bench

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"
)

// The request types. A probe's latency is the index lag that it observed.
const (
	writeRequest       = "write"
	searchRequest      = "search"
	textRequest        = "text-search"
	pageRequest        = "page"
	queryRequest       = "query"
	readRequest        = "read"
	purgeDeleteRequest = "purge-delete"
	queryProbe         = "lag-query"
	searchProbe        = "lag-search"
)

var (
	foregroundTypes = []string{writeRequest, searchRequest, textRequest, pageRequest, queryRequest, readRequest}
	requestTypes    = append(slices.Clone(foregroundTypes), purgeDeleteRequest, queryProbe, searchProbe)
)

const totalPeriod = "all"

// recorder collects the measurements of one phase. It is safe for concurrent use.
// Events (a burst, a purge, a kill) divide the phase into periods.
type recorder struct {
	phase string

	mutex        sync.Mutex
	requests     phaseRequests
	current      *period
	currentStart time.Time
	activeEvents map[string]bool
	// outageStart is the earliest send time of the writes that were refused or
	// failed since the last acknowledgement, or zero.
	outageStart time.Time
}

func newRecorder(phase string) *recorder {
	r := &recorder{phase: phase, requests: phaseRequests{Total: newPeriod(totalPeriod)}, activeEvents: map[string]bool{}}
	r.switchPeriod("before")
	return r
}

func (r *recorder) switchPeriod(name string) {
	if r.current != nil {
		elapsed := time.Since(r.currentStart)
		r.current.Duration += elapsed
		r.requests.Total.Duration += elapsed
	}
	r.current, r.currentStart = r.requests.getPeriod(name), time.Now()
}

// restartClock excludes the time so far from the first period.
func (r *recorder) restartClock() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.currentStart = time.Now()
}

// setEvent starts or ends an event. A period is named after its active events.
func (r *recorder) setEvent(event string, isActive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isActive {
		r.activeEvents[event] = true
	} else {
		delete(r.activeEvents, event)
	}
	if len(r.activeEvents) == 0 {
		r.switchPeriod("after")
	} else {
		r.switchPeriod(strings.Join(slices.Sorted(maps.Keys(r.activeEvents)), "+"))
	}
}

// getLabel returns the phase, followed by the period once there is more than one.
func (r *recorder) getLabel() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.requests.Periods) == 1 {
		return r.phase
	}
	return r.phase + "/" + r.current.Name
}

func (r *recorder) recordServerLag(lagMs uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requests.Total.MaxServerLagMs = max(r.requests.Total.MaxServerLagMs, lagMs)
	r.current.MaxServerLagMs = max(r.current.MaxServerLagMs, lagMs)
}

// recordOutage extends the longest write outage, given a finished batch.
func (r *recorder) recordOutage(sent time.Time, isAcknowledged bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.outageStart.IsZero() || sent.Before(r.outageStart) {
		r.outageStart = sent
	}
	r.requests.LongestOutage = max(r.requests.LongestOutage, time.Since(r.outageStart))
	if isAcknowledged {
		r.outageStart = time.Time{}
	}
}

// computeStats summarizes the phase's requests of one type.
func (r *recorder) computeStats(requestType string) RequestStats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if requests := r.requests.Total.Requests[requestType]; requests != nil {
		return requests.computeStats()
	}
	return RequestStats{}
}

// encodeRequests returns the phaseRequests so far.
func (r *recorder) encodeRequests() (json.RawMessage, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.switchPeriod(r.current.Name)
	return json.Marshal(r.requests)
}

// request is a measurement in progress.
type request struct {
	runner      *runner
	recorder    *recorder
	period      *period
	requestType string
	scheduled   time.Time
}

// beginRequest assigns a request to the current phase and period.
func (r *runner) beginRequest(requestType string, scheduled time.Time) request {
	recorder := r.recorder.Load()
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	return request{r, recorder, recorder.current, requestType, scheduled}
}

// finish records the outcome, with the latency from the scheduled send time.
func (q request) finish(counts Counts) {
	latency := time.Since(q.scheduled)
	q.runner.monitor.countRequest(q.requestType, counts, latency)
	q.runner.windows.Load().recordRequest(q.requestType, counts, latency)
	q.recorder.mutex.Lock()
	defer q.recorder.mutex.Unlock()
	q.recorder.requests.Total.getDistribution(q.requestType).addRequest(counts, latency)
	q.period.getDistribution(q.requestType).addRequest(counts, latency)
}
