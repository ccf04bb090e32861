package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// The targets that each window must meet, from transitionLength after a change of the cluster.
const (
	transitionLength = 3 * time.Second
	// burstRecoveryLength is the transition after a burst.
	burstRecoveryLength = 5 * time.Second
	maxLatencyFactor    = 2
	// maxLagShare is relative to the lag bound.
	maxLagShare = 0.5
)

const (
	baselineLabel = "before"
	burstLabel    = "burst"
)

// Window describes the requests that were scheduled in a part of the run, and the cluster at that time.
type Window struct {
	// Label names the latest change of the cluster.
	Label       string  `json:"label"`
	StartSecond float64 `json:"start_second"`
	EndSecond   float64 `json:"end_second"`
	// IsTransition marks the time just after a change, and a burst. It has no targets.
	IsTransition bool         `json:"transition"`
	Writes       RequestStats `json:"writes"`
	Searches     RequestStats `json:"searches"`
	// UnservedShare is that of the foreground request type with the highest one.
	UnservedShare float64 `json:"unserved_share"`
	MaxLagMs      uint64  `json:"max_lag_ms"`
	// UnreadyNodeCount is the most healthy nodes that failed /readyz at once.
	UnreadyNodeCount int `json:"unready_node_count"`
	// MissedTargets is empty if the window meets its targets.
	MissedTargets []string `json:"missed_targets"`
}

// span is a part of the run.
type span struct{ start, end time.Duration }

func (s span) contains(offset time.Duration) bool { return s.start <= offset && offset < s.end }

// transition is a change of the cluster or a burst, with the time in which service may be disturbed.
type transition struct {
	label string
	span
}

type requestSample struct {
	requestType        string
	scheduled, latency time.Duration
	counts             Counts
}

type healthSample struct {
	time             time.Duration
	lagMs            uint64
	unreadyNodeCount int
}

// windowLog keeps the samples of the run, because its windows depend on when the changes happen.
// It is safe for concurrent use. A nil log records nothing.
type windowLog struct {
	start time.Time

	mutex       sync.Mutex
	requests    []requestSample
	health      []healthSample
	transitions []transition
}

func (l *windowLog) update(change func(now time.Duration)) {
	if l != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		change(time.Since(l.start))
	}
}

func (l *windowLog) recordRequest(requestType string, counts Counts, latency time.Duration) {
	if slices.Contains(foregroundTypes, requestType) {
		l.update(func(now time.Duration) {
			l.requests = append(l.requests, requestSample{requestType, now - latency, latency, counts})
		})
	}
}

func (l *windowLog) recordHealth(lagMs uint64, unreadyNodeCount int) {
	l.update(func(now time.Duration) { l.health = append(l.health, healthSample{now, lagMs, unreadyNodeCount}) })
}

func (l *windowLog) recordChange(label string) {
	l.update(func(now time.Duration) {
		l.transitions = append(l.transitions, transition{label, span{now, now + transitionLength}})
	})
}

// computeWindows divides the run into its transitions, and windows of the given length between them.
// The last window before a transition overlaps its predecessor, so that it has as many requests.
func (l *windowLog) computeWindows(length, duration time.Duration, burst Burst) (windows []Window) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	transitions := slices.Clone(l.transitions)
	if end := burst.Start + burst.Length; burst.Factor > 0 {
		transitions = append(transitions,
			transition{burstLabel, span{burst.Start, end}}, transition{"burst ends", span{end, end + burstRecoveryLength}})
	}
	slices.SortStableFunc(transitions, func(a, b transition) int { return cmp.Compare(a.start, b.start) })
	label, start := baselineLabel, time.Duration(0)
	addSteadyWindows := func(end time.Duration) {
		for next := start; next+length/10 < end; next += length {
			first := max(start, min(next, end-length))
			windows = append(windows, l.summarize(label, span{first, min(first+length, end)}, false, end))
		}
	}
	for _, next := range transitions {
		addSteadyWindows(min(next.start, duration))
		windows = append(windows, l.summarize(next.label, next.span, true, duration))
		label, start = next.label, max(start, next.end)
	}
	addSteadyWindows(duration)
	return windows
}

// summarize omits the latency of a request that the change at nextChange interrupts, unless it was late already.
func (l *windowLog) summarize(label string, part span, isTransition bool, nextChange time.Duration) Window {
	window := Window{
		Label: label, StartSecond: part.start.Seconds(), EndSecond: part.end.Seconds(), IsTransition: isTransition,
	}
	requests := newPeriod(label)
	for _, sample := range l.requests {
		if !part.contains(sample.scheduled) {
			continue
		}
		if limit := nextChange - sample.scheduled; !isTransition && sample.latency > limit {
			sample.latency = limit
		}
		requests.getDistribution(sample.requestType).addRequest(sample.counts, sample.latency)
	}
	stats := requests.computeSummary(1).Requests
	window.Writes, window.Searches = stats[writeRequest], stats[searchRequest]
	for _, typeStats := range stats {
		window.UnservedShare = max(window.UnservedShare, typeStats.computeUnservedShare())
	}
	for _, sample := range l.health {
		if part.contains(sample.time) {
			window.MaxLagMs = max(window.MaxLagMs, sample.lagMs)
			window.UnreadyNodeCount = max(window.UnreadyNodeCount, sample.unreadyNodeCount)
		}
	}
	return window
}

// evaluateWindows sets MissedTargets. The reference for latencies is the median of the windows before the first change.
func evaluateWindows(windows []Window, lagBoundMs uint64) {
	getLimit := func(getP99Ms func(Window) float64) float64 {
		var values []float64
		for _, window := range windows {
			if window.Label == baselineLabel {
				values = append(values, getP99Ms(window))
			}
		}
		if len(values) == 0 {
			return 0
		}
		slices.Sort(values)
		return maxLatencyFactor * values[len(values)/2]
	}
	writeLimit := getLimit(func(window Window) float64 { return window.Writes.P99Ms })
	searchLimit := getLimit(func(window Window) float64 { return window.Searches.P99Ms })
	for i := range windows {
		window := &windows[i]
		for _, target := range []struct {
			name     string
			isMissed bool
		}{
			{"unserved", window.UnservedShare > maxUnservedShare},
			{"write-p99", window.Writes.P99Ms > writeLimit},
			{"search-p99", window.Searches.P99Ms > searchLimit},
			{"lag", float64(window.MaxLagMs) >= maxLagShare*float64(lagBoundMs)},
			{"ready", window.UnreadyNodeCount > 0},
		} {
			if target.isMissed && !window.IsTransition {
				window.MissedTargets = append(window.MissedTargets, target.name)
			}
		}
	}
}

func newWindowCondition(windows []Window) Condition {
	judgedCount, missedCount := 0, 0
	for _, window := range windows {
		if !window.IsTransition && window.Label != baselineLabel {
			judgedCount++
			missedCount += min(1, len(window.MissedTargets))
		}
	}
	return newCondition("every window meets its targets", judgedCount > 0, missedCount == 0,
		fmt.Sprintf("%d of %d", judgedCount-missedCount, judgedCount))
}

func writeWindows(w io.Writer, windows []Window) {
	if len(windows) > 0 {
		fmt.Fprintln(w, "\nwindow\tseconds\tchanges/s\tunserved\twrite p99 ms\tsearch p99 ms\tlag ms\tunready\tmissed")
	}
	for _, window := range windows {
		verdict := fmt.Sprint(window.MissedTargets)
		if window.IsTransition {
			verdict = "(transition)"
		}
		fmt.Fprintf(w, "%s\t%.0f-%.0f\t%.0f\t%.2f%%\t%.1f\t%.1f\t%d\t%d\t%s\n", window.Label, window.StartSecond,
			window.EndSecond, divide(float64(window.Writes.Succeeded), window.EndSecond-window.StartSecond),
			100*window.UnservedShare, window.Writes.P99Ms, window.Searches.P99Ms, window.MaxLagMs,
			window.UnreadyNodeCount, verdict)
	}
}
