package bench

import (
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
	SearchOnly      *SearchPhase    `json:"search_only"`
	SearchMixOnly   *SearchPhase    `json:"search_mix_only"`
	QueryOnly       *SearchPhase    `json:"query_only"`
	RecallUnderLoad []RecallResult  `json:"recall_under_load"`
	Recall          []RecallResult  `json:"recall"`
	Matrix          *Matrix         `json:"matrix"`
	ReadBack        *ReadBackResult `json:"read_back"`
	Verify          *VerifyResult   `json:"verify"`
	Nodes           []NodeUsage     `json:"nodes"`

	// FirstErrors maps a request type and error code to its first message.
	FirstErrors map[string]string `json:"first_errors"`
	// Error is why the benchmark stopped early.
	Error          string   `json:"error,omitempty"`
	ViolationCount int64    `json:"violation_count"`
	Violations     []string `json:"violations"`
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

// WritePhase describes the load or the run. Changes and CPU time cover all
// drivers; the periods and the outage cover only this one.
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
	WrittenBytes            uint64   `json:"written_bytes"`
	WrittenBytesPerChange   float64  `json:"written_bytes_per_change"`
	SettleSeconds           float64  `json:"settle_seconds"`
	RemainingTombstoneCount uint64   `json:"remaining_tombstone_count"`
	LongestWriteOutageMs    float64  `json:"longest_write_outage_ms"`
	Total                   Period   `json:"total"`
	Periods                 []Period `json:"periods"`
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

// finishReport adds what the monitor collected, and evaluates the conditions.
func (r *runner) finishReport() {
	report := &r.report
	report.Nodes, report.Timeline = r.monitor.listNodes(), r.monitor.timeline
	r.beginPhase("report")
	for _, node := range report.Nodes {
		if node.PeakMemoryBytes > node.MemoryLimitBytes {
			r.reportViolation(fmt.Errorf("the peak RSS of node %s is %d bytes; the limit is %d", node.Name, node.PeakMemoryBytes, node.MemoryLimitBytes))
		}
	}
	report.Conditions = report.evaluateConditions(r.model.GetUnresolvedCount())
	report.IsValid = report.Error == "" && !slices.ContainsFunc(report.Conditions, func(c Condition) bool { return !c.IsMet })
}

// evaluateConditions treats a condition that was not measured as not met.
func (r *Report) evaluateConditions(unresolvedCount int64) []Condition {
	var conditions []Condition
	addCondition := func(name string, isMeasured, isMet bool, actual string) {
		if !isMeasured {
			actual = "not measured"
		}
		conditions = append(conditions, Condition{name, isMeasured && isMet, actual})
	}
	addCondition("no violation", true, r.ViolationCount == 0, fmt.Sprint(r.ViolationCount))
	addCondition("no unresolved write", true, unresolvedCount == 0, fmt.Sprint(unresolvedCount))

	if r.Config.MatrixCellDuration > 0 {
		return conditions
	}

	worst := RecallResult{Class: "every class", Recall: 1}
	for _, result := range slices.Concat(r.RecallAfterLoad, r.RecallUnderLoad, r.Recall) {
		if result.Recall < worst.Recall {
			worst = result
		}
	}
	addCondition(fmt.Sprintf("recall@10 >= %g in each class", minRecall), len(r.Recall) > 0, worst.Recall >= minRecall, fmt.Sprintf("%.4f (%s)", worst.Recall, worst.Class))

	var run WritePhase
	if r.Run != nil {
		run = *r.Run
	}
	hasRun := run.Total.Requests != nil
	worstShare, worstType := 0.0, "every type"
	for _, requestType := range foregroundTypes {
		if share := run.Total.Requests[requestType].computeUnservedShare(); share > worstShare {
			worstShare, worstType = share, requestType
		}
	}
	addCondition(fmt.Sprintf("refused, failed or unsent <= %g%%", 100*maxUnservedShare), hasRun, worstShare <= maxUnservedShare, fmt.Sprintf("%.3f%% (%s)", 100*worstShare, worstType))
	searches := run.Total.Requests[searchRequest]
	addCondition(fmt.Sprintf("search p99 <= %d ms", maxSearchP99Ms), searches.Succeeded > 0, searches.P99Ms <= maxSearchP99Ms, fmt.Sprintf("%.1f ms", searches.P99Ms))
	addCondition(fmt.Sprintf("max_index_lag_ms <= %d", r.Environment.LagBoundMs), hasRun, run.Total.MaxServerLagMs <= r.Environment.LagBoundMs, fmt.Sprint(run.Total.MaxServerLagMs))
	addCondition("tombstones return to 0", hasRun, run.RemainingTombstoneCount == 0, fmt.Sprintf("%d after %.1f s", run.RemainingTombstoneCount, run.SettleSeconds))
	return conditions
}
