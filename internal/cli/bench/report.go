package bench

import (
	"cmp"
	"context"
	"fmt"
	"slices"
)

// The limits within which a run counts.
const (
	minRecall        = 0.95
	maxUnservedShare = 0.001
	maxSearchP99Ms   = 150
)

// Report is the result of a benchmark. A phase that did not run is nil.
type Report struct {
	Config      Config      `json:"config"`
	Environment Environment `json:"environment"`

	Load            *WritePhase     `json:"load"`
	RecallAfterLoad []RecallResult  `json:"recall_after_load"`
	Run             *WritePhase     `json:"run"`
	Purges          []PurgeResult   `json:"purges"`
	Faults          []FaultResult   `json:"kills"`
	Windows         []Window        `json:"windows,omitempty"`
	SearchOnly      *SearchPhase    `json:"search_only"`
	SearchMixOnly   *SearchPhase    `json:"search_mix_only"`
	QueryOnly       *SearchPhase    `json:"query_only"`
	TextOnly        []TextResult    `json:"text_only,omitempty"`
	SearchSteps     []StepResult    `json:"search_steps"`
	RecallUnderLoad []RecallResult  `json:"recall_under_load"`
	Recall          []RecallResult  `json:"recall"`
	Pages           *PagesPhase     `json:"pages"`
	Matrix          *Matrix         `json:"matrix"`
	ReadBack        *ReadBackResult `json:"read_back"`
	Verify          *VerifyResult   `json:"verify"`
	Nodes           []NodeUsage     `json:"nodes"`

	// FirstErrors maps a request type and error code to its first message.
	FirstErrors map[string]string `json:"first_errors"`
	// Error is why the benchmark stopped early.
	Error string `json:"error,omitempty"`
	// The two counts cover all drivers, unless the benchmark stopped early. Violations are this driver's.
	ViolationCount  int64    `json:"violation_count"`
	UnresolvedCount int64    `json:"unresolved_count"`
	Violations      []string `json:"violations"`
	// IsValid means that the run counts: every condition is met.
	IsValid    bool        `json:"valid"`
	Conditions []Condition `json:"conditions"`
	Timeline   []Sample    `json:"timeline"`
}

// Environment describes the cluster and the driver's machine.
type Environment struct {
	NodeCount  int    `json:"node_count"`
	ShardCount int    `json:"shard_count"`
	Dimensions int    `json:"dimensions"`
	Metric     string `json:"metric"`
	LagBoundMs uint64 `json:"lag_bound_ms"`
	Driver     string `json:"driver"`
}

// WritePhase describes the load or the run, over all drivers.
type WritePhase struct {
	// ChangeCount counts acknowledged foreground changes.
	ChangeCount            int64   `json:"change_count"`
	PurgedCount            int64   `json:"purged_count"`
	SecondsUntilSearchable float64 `json:"seconds_until_searchable"`
	ChangesPerSecond       float64 `json:"searchable_changes_per_second"`
	// CPUSeconds is summed over nodes, until tombstones are reclaimed.
	CPUSeconds float64 `json:"cpu_seconds"`
	// CPUMicrosecondsPerChange divides CPUSeconds by ChangeCount + PurgedCount.
	CPUMicrosecondsPerChange float64 `json:"cpu_us_per_change"`
	// WrittenBytes is what all nodes wrote to disk in the same time.
	WrittenBytes            uint64  `json:"written_bytes"`
	WrittenBytesPerChange   float64 `json:"written_bytes_per_change"`
	SettleSeconds           float64 `json:"settle_seconds"`
	RemainingTombstoneCount uint64  `json:"remaining_tombstone_count"`
	RequestSummary
}

// SearchPhase describes closed-loop searches or field queries on an otherwise idle cluster.
type SearchPhase struct {
	SearchCount              int64        `json:"search_count"`
	SearchesPerSecond        float64      `json:"searches_per_second"`
	CPUMicrosecondsPerSearch float64      `json:"cpu_us_per_search"`
	Requests                 RequestStats `json:"requests"`
}

// Condition is one requirement for a run to count.
type Condition struct {
	Name   string `json:"name"`
	IsMet  bool   `json:"met"`
	Actual string `json:"actual"`
}

// finishReport adds what the monitor and the other drivers collected, and evaluates the conditions.
// It takes the error that stopped the benchmark, or nil, and returns that or its own.
func (r *runner) finishReport(ctx context.Context, err error) error {
	report := &r.report
	report.Nodes, report.Timeline = r.monitor.listNodes(), r.monitor.timeline
	report.UnresolvedCount = r.model.GetUnresolvedCount()
	r.beginPhase("report")
	if err == nil {
		err = r.sumFindings(ctx)
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		report.Error = err.Error()
	}
	for _, node := range report.Nodes {
		if node.PeakMemoryBytes > node.MemoryLimitBytes {
			r.reportViolation(fmt.Errorf("the peak RSS of node %s is %d bytes; the limit is %d",
				node.Name, node.PeakMemoryBytes, node.MemoryLimitBytes))
		}
	}
	report.Conditions = report.evaluateConditions()
	report.IsValid = err == nil && areAllMet(report.Conditions)
	return err
}

// sumFindings is a barrier that adds the violations and unresolved writes of the other drivers.
func (r *runner) sumFindings(ctx context.Context) error {
	type findings struct{ ViolationCount, UnresolvedCount int64 }
	all, err := exchangeValues(ctx, r, "findings", findings{r.report.ViolationCount, r.report.UnresolvedCount})
	for partition, other := range all {
		if partition != r.config.Partition {
			r.report.ViolationCount += other.ViolationCount
			r.report.UnresolvedCount += other.UnresolvedCount
		}
	}
	return err
}

func areAllMet(conditions []Condition) bool {
	return !slices.ContainsFunc(conditions, func(c Condition) bool { return !c.IsMet })
}

const notMeasured = "not measured"

// newCondition treats a condition that was not measured as not met.
func newCondition(name string, isMeasured, isMet bool, actual string) Condition {
	if !isMeasured {
		actual = notMeasured
	}
	return Condition{name, isMeasured && isMet, actual}
}

func (r *Report) evaluateConditions() []Condition {
	conditions := []Condition{
		{"no violation", r.ViolationCount == 0, fmt.Sprint(r.ViolationCount)},
		{"no unresolved write", r.UnresolvedCount == 0, fmt.Sprint(r.UnresolvedCount)},
	}
	if r.Config.MatrixCellDuration > 0 {
		return conditions
	}

	conditions = append(conditions, r.evaluateRecall())
	run := cmp.Or(r.Run, &WritePhase{})
	conditions = append(conditions, r.evaluateTraffic(run.Total)...)
	if r.Config.WindowLength > 0 {
		conditions = append(conditions, newWindowCondition(r.Windows))
	}
	return append(conditions, newCondition("tombstones return to 0", run.Total.Requests != nil,
		run.RemainingTombstoneCount == 0, fmt.Sprintf("%d after %.1f s", run.RemainingTombstoneCount, run.SettleSeconds)))
}

// evaluateRecall names the worst class if it fails, and otherwise one that was not measured.
func (r *Report) evaluateRecall() Condition {
	name := fmt.Sprintf("recall@10 >= %g in each class", minRecall)
	results := slices.Concat(r.RecallAfterLoad, r.RecallUnderLoad, r.Recall)
	worstRecall, worstClass := 1.0, "every class"
	for _, result := range results {
		if result.Recall != nil && *result.Recall < worstRecall {
			worstRecall, worstClass = *result.Recall, result.Class
		}
	}
	index := slices.IndexFunc(results, func(result RecallResult) bool { return result.Recall == nil })
	if index >= 0 && worstRecall >= minRecall {
		return Condition{name, false, fmt.Sprintf("%s (%s)", notMeasured, results[index].Class)}
	}
	return newCondition(name, len(r.Recall) > 0, worstRecall >= minRecall, fmt.Sprintf("%.4f (%s)", worstRecall, worstClass))
}

// evaluateTraffic returns the conditions on the requests of a phase.
func (r *Report) evaluateTraffic(total Period) []Condition {
	worstShare, worstType := 0.0, "every type"
	for _, requestType := range foregroundTypes {
		if share := total.Requests[requestType].computeUnservedShare(); share > worstShare {
			worstShare, worstType = share, requestType
		}
	}
	isMeasured, searches, lagBoundMs := total.Requests != nil, total.Requests[searchRequest], r.Environment.LagBoundMs
	searches.P99Ms = max(searches.P99Ms, total.Requests[textRequest].P99Ms, total.Requests[pageRequest].P99Ms)
	return []Condition{
		newCondition(fmt.Sprintf("refused, failed or unsent <= %g%%", 100*maxUnservedShare),
			isMeasured, worstShare <= maxUnservedShare, fmt.Sprintf("%.3f%% (%s)", 100*worstShare, worstType)),
		newCondition(fmt.Sprintf("search p99 <= %d ms", maxSearchP99Ms),
			searches.Succeeded > 0, searches.P99Ms <= maxSearchP99Ms, fmt.Sprintf("%.1f ms", searches.P99Ms)),
		newCondition(fmt.Sprintf("max_index_lag_ms <= %d", lagBoundMs),
			isMeasured, total.MaxServerLagMs <= lagBoundMs, fmt.Sprint(total.MaxServerLagMs)),
	}
}
