package bench

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The request types. A probe's latency is the index lag that it observed.
const (
	writeRequest       = "write"
	searchRequest      = "search"
	queryRequest       = "query"
	readRequest        = "read"
	purgeDeleteRequest = "purge-delete"
	queryProbe         = "lag-query"
	searchProbe        = "lag-search"
)

var (
	foregroundTypes = []string{writeRequest, searchRequest, queryRequest, readRequest}
	requestTypes    = append(slices.Clone(foregroundTypes), purgeDeleteRequest, queryProbe, searchProbe)
)

// Counts classifies operations. A batch of writes counts once per change.
type Counts struct {
	Succeeded int64 `json:"succeeded"`
	// Refused operations got OVERLOADED.
	Refused int64 `json:"refused"`
	// Failed operations got another error, or timed out.
	Failed int64 `json:"failed"`
	// Unsent operations were scheduled while the in-flight limit was reached.
	Unsent int64 `json:"unsent"`
}

func (c *Counts) addCounts(other Counts) {
	c.Succeeded += other.Succeeded
	c.Refused += other.Refused
	c.Failed += other.Failed
	c.Unsent += other.Unsent
}

// computeUnservedShare returns the share of the operations that did not succeed.
func (c Counts) computeUnservedShare() float64 {
	unservedCount := c.Refused + c.Failed + c.Unsent
	return divide(float64(unservedCount), float64(unservedCount+c.Succeeded))
}

// divide returns 0 for a zero denominator, because JSON has no NaN or infinity.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

// RequestStats summarizes the requests of one type.
type RequestStats struct {
	Counts
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// distribution accumulates RequestStats.
type distribution struct {
	counts       Counts
	microseconds *hdrhistogram.Histogram
}

func newDistribution() *distribution {
	return &distribution{microseconds: hdrhistogram.New(1, time.Hour.Microseconds(), 3)}
}

// addRequest omits the latency of a refusal, whose quick reply would lower the percentiles.
func (d *distribution) addRequest(counts Counts, latency time.Duration) {
	d.counts.addCounts(counts)
	if counts.Succeeded+counts.Failed > 0 {
		// RecordValue fails only outside the histogram's range.
		_ = d.microseconds.RecordValue(min(max(latency, 0), time.Hour).Microseconds())
	}
}

func (d *distribution) computeStats() RequestStats {
	getMs := func(percentile float64) float64 { return float64(d.microseconds.ValueAtPercentile(percentile)) / 1000 }
	return RequestStats{Counts: d.counts, P50Ms: getMs(50), P99Ms: getMs(99), P999Ms: getMs(99.9), MaxMs: float64(d.microseconds.Max()) / 1000}
}

// Period summarizes the requests that were scheduled in a part of a phase.
type Period struct {
	Name           string                  `json:"name"`
	Seconds        float64                 `json:"seconds"`
	Requests       map[string]RequestStats `json:"requests"`
	MaxServerLagMs uint64                  `json:"max_server_lag_ms"`
}

// period accumulates a Period.
type period struct {
	name           string
	duration       time.Duration
	requests       map[string]*distribution
	maxServerLagMs uint64
}

func (p *period) addRequest(requestType string, counts Counts, latency time.Duration) {
	if p.requests[requestType] == nil {
		p.requests[requestType] = newDistribution()
	}
	p.requests[requestType].addRequest(counts, latency)
}

func (p *period) computeSummary() Period {
	summary := Period{Name: p.name, Seconds: p.duration.Seconds(), Requests: map[string]RequestStats{}, MaxServerLagMs: p.maxServerLagMs}
	for requestType, requests := range p.requests {
		summary.Requests[requestType] = requests.computeStats()
	}
	return summary
}

// recorder collects the measurements of one phase. It is safe for concurrent use.
// Events (a burst, a purge, a kill) divide the phase into periods.
type recorder struct {
	phase string

	mutex        sync.Mutex
	total        *period
	periods      []*period
	current      *period
	currentStart time.Time
	activeEvents map[string]bool
	// outageStart is the earliest send time of the writes that were refused or
	// failed since the last acknowledgement, or zero.
	outageStart   time.Time
	longestOutage time.Duration
}

func newRecorder(phase string) *recorder {
	r := &recorder{phase: phase, total: &period{name: "all", requests: map[string]*distribution{}}, activeEvents: map[string]bool{}}
	r.switchPeriod("before")
	return r
}

func (r *recorder) switchPeriod(name string) {
	if r.current != nil {
		r.current.duration += time.Since(r.currentStart)
	}
	index := slices.IndexFunc(r.periods, func(p *period) bool { return p.name == name })
	if index < 0 {
		index = len(r.periods)
		r.periods = append(r.periods, &period{name: name, requests: map[string]*distribution{}})
	}
	r.current, r.currentStart = r.periods[index], time.Now()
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
	if r.activeEvents[event] = true; !isActive {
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
	if len(r.periods) == 1 {
		return r.phase
	}
	return r.phase + "/" + r.current.name
}

func (r *recorder) recordServerLag(lagMs uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.total.maxServerLagMs = max(r.total.maxServerLagMs, lagMs)
	r.current.maxServerLagMs = max(r.current.maxServerLagMs, lagMs)
}

// recordOutage extends the longest write outage, given a finished batch.
func (r *recorder) recordOutage(sent time.Time, isAcknowledged bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.outageStart.IsZero() || sent.Before(r.outageStart) {
		r.outageStart = sent
	}
	r.longestOutage = max(r.longestOutage, time.Since(r.outageStart))
	if isAcknowledged {
		r.outageStart = time.Time{}
	}
}

// computeStats summarizes the phase's requests of one type.
func (r *recorder) computeStats(requestType string) RequestStats {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if requests := r.total.requests[requestType]; requests != nil {
		return requests.computeStats()
	}
	return RequestStats{}
}

// computeSummary returns the whole phase, its periods if it has several, and the longest write outage.
func (r *recorder) computeSummary() (total Period, periods []Period, longestOutage time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.switchPeriod(r.current.name)
	total = r.total.computeSummary()
	for _, p := range r.periods {
		total.Seconds += p.duration.Seconds()
		if len(r.periods) > 1 && len(p.requests) > 0 {
			periods = append(periods, p.computeSummary())
		}
	}
	return total, periods, r.longestOutage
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
	q.recorder.mutex.Lock()
	defer q.recorder.mutex.Unlock()
	q.recorder.total.addRequest(q.requestType, counts, latency)
	q.period.addRequest(q.requestType, counts, latency)
}
