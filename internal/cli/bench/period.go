package bench

import (
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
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
	return RequestStats{
		Counts: d.counts, P50Ms: getMs(50),
		P99Ms: getMs(99), P999Ms: getMs(99.9), MaxMs: float64(d.microseconds.Max()) / 1000,
	}
}

// encodedDistribution is the JSON form of a distribution.
type encodedDistribution struct {
	Counts       Counts
	Microseconds string
}

func (d *distribution) MarshalJSON() ([]byte, error) {
	encoded, err := d.microseconds.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(encodedDistribution{d.counts, string(encoded)})
}

func (d *distribution) UnmarshalJSON(data []byte) (err error) {
	var encoded encodedDistribution
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	d.counts = encoded.Counts
	d.microseconds, err = hdrhistogram.Decode([]byte(encoded.Microseconds))
	return err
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
	Name           string
	Duration       time.Duration
	Requests       map[string]*distribution
	MaxServerLagMs uint64
}

func newPeriod(name string) *period { return &period{Name: name, Requests: map[string]*distribution{}} }

func (p *period) getDistribution(requestType string) *distribution {
	if p.Requests[requestType] == nil {
		p.Requests[requestType] = newDistribution()
	}
	return p.Requests[requestType]
}

func (p *period) mergePeriod(other *period) {
	p.Duration += other.Duration
	p.MaxServerLagMs = max(p.MaxServerLagMs, other.MaxServerLagMs)
	for requestType, requests := range other.Requests {
		merged := p.getDistribution(requestType)
		merged.counts.addCounts(requests.counts)
		merged.microseconds.Merge(requests.microseconds)
	}
}

// computeSummary takes the number of drivers whose periods were merged into p.
func (p *period) computeSummary(driverCount int) Period {
	summary := Period{
		Name: p.Name, Seconds: p.Duration.Seconds() / float64(driverCount),
		Requests: map[string]RequestStats{}, MaxServerLagMs: p.MaxServerLagMs,
	}
	for requestType, requests := range p.Requests {
		summary.Requests[requestType] = requests.computeStats()
	}
	return summary
}

// phaseRequests holds the requests of one phase, in the form that drivers exchange.
type phaseRequests struct {
	Total         *period
	Periods       []*period
	LongestOutage time.Duration
}

func (p *phaseRequests) getPeriod(name string) *period {
	index := slices.IndexFunc(p.Periods, func(candidate *period) bool { return candidate.Name == name })
	if index < 0 {
		index = len(p.Periods)
		p.Periods = append(p.Periods, newPeriod(name))
	}
	return p.Periods[index]
}

// RequestSummary describes the requests of all drivers in one phase.
type RequestSummary struct {
	LongestWriteOutageMs float64 `json:"longest_write_outage_ms"`
	Total                Period  `json:"total"`
	// Periods is empty for a phase without events.
	Periods []Period `json:"periods"`
}

// summarizeRequests is a barrier that merges the recorders of all drivers.
func (r *runner) summarizeRequests(ctx context.Context, recorder *recorder) (RequestSummary, error) {
	own, err := recorder.encodeRequests()
	if err != nil {
		return RequestSummary{}, err
	}
	encodedByDriver, err := exchangeValues(ctx, r, recorder.phase+"-requests", own)
	if err != nil {
		return RequestSummary{}, err
	}
	merged := phaseRequests{Total: newPeriod(totalPeriod)}
	for _, encoded := range encodedByDriver {
		var requests phaseRequests
		if err := json.Unmarshal(encoded, &requests); err != nil {
			return RequestSummary{}, err
		}
		merged.Total.mergePeriod(requests.Total)
		merged.LongestOutage = max(merged.LongestOutage, requests.LongestOutage)
		for _, p := range requests.Periods {
			merged.getPeriod(p.Name).mergePeriod(p)
		}
	}
	summary := RequestSummary{
		LongestWriteOutageMs: float64(merged.LongestOutage.Microseconds()) / 1000,
		Total:                merged.Total.computeSummary(len(encodedByDriver)),
	}
	for _, p := range merged.Periods {
		if len(merged.Periods) > 1 && len(p.Requests) > 0 {
			summary.Periods = append(summary.Periods, p.computeSummary(len(encodedByDriver)))
		}
	}
	return summary, nil
}
