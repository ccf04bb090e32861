package checker

import (
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"
)

// Promise names one of the promises in docs/reference/guarantees.md.
type Promise string

// The promises.
const (
	P1 Promise = "P1" // Acknowledged writes are durable, and key reads are linearizable.
	P2 Promise = "P2" // Indexes cover acknowledged changes within the lag bound.
	P3 Promise = "P3" // Index queries return only current records, in order.
	P4 Promise = "P4" // Memory is bounded, and refusals have the documented codes.
	P5 Promise = "P5" // Indexes converge to the base data.

	ChangeFeed Promise = "change feed" // Each change arrives once, in order for its id.
	Backup     Promise = "backup"      // A backup holds each shard's state at one moment.
)

// maxViolationsPerPromise bounds the report, since one bug often causes thousands.
const maxViolationsPerPromise = 10

// Violation is evidence that a promise was broken.
type Violation struct {
	Promise Promise
	Message string
}

func (v Violation) String() string { return string(v.Promise) + ": " + v.Message }

// analysis holds the state of one call of Check.
type analysis struct {
	history    *History
	keys       map[string]*keyHistory
	sortedKeys []*keyHistory
	cohorts    []cohort
	distances  Distances
	shardTimes map[uint64]time.Duration
	violations []Violation
	counts     map[Promise]int
}

// Check returns the violations in history, at most 10 for each promise.
func Check(history *History) []Violation {
	a := &analysis{history: history, distances: Distances{}, shardTimes: history.findShardTimes(), counts: map[Promise]int{}}
	a.groupByKey()
	for _, write := range history.Writes {
		a.checkRetries(write)
	}
	a.checkInParallel(len(a.sortedKeys), func(_ *analysis, index int) { a.sortedKeys[index].buildTimeline() })
	for i := range history.Snapshots {
		a.checkSnapshot(&history.Snapshots[i])
	}
	a.checkInParallel(len(a.sortedKeys), func(worker *analysis, index int) {
		worker.checkBatchOrder(a.sortedKeys[index])
		worker.checkKey(a.sortedKeys[index])
	})
	for _, feed := range history.Feeds {
		a.checkFeed(feed)
	}
	a.buildCohorts()
	a.cacheVectors()
	a.checkInParallel(len(history.Queries), func(worker *analysis, index int) { worker.checkQuery(&history.Queries[index]) })
	a.checkCodes()
	a.checkSamples()
	a.checkConvergence()
	return a.violations
}

// cacheVectors adds every embedding to distances, which the workers then only read.
func (a *analysis) cacheVectors() {
	for _, write := range a.history.Writes {
		a.distances.getVector(write.Content.Embedding)
	}
	for _, query := range a.history.Queries {
		a.distances.getVector(query.Embedding)
		for _, page := range query.Pages {
			for _, record := range page.Records {
				a.distances.getVector(record.Content.Embedding)
			}
		}
	}
}

// checkInParallel calls check for each index below count. Each worker collects its own violations.
func (a *analysis) checkInParallel(count int, check func(worker *analysis, index int)) {
	const maxWorkerCount = 8
	workers := make([]*analysis, min(runtime.GOMAXPROCS(0), maxWorkerCount))
	var running sync.WaitGroup
	for workerIndex := range workers {
		worker := a.copyWithoutViolations()
		workers[workerIndex] = worker
		running.Go(func() {
			for i := workerIndex; i < count; i += len(workers) {
				check(worker, i)
			}
		})
	}
	running.Wait()
	for _, worker := range workers {
		a.addViolations(worker.violations)
	}
}

func (a *analysis) copyWithoutViolations() *analysis {
	copied := *a
	copied.violations, copied.counts = nil, map[Promise]int{}
	return &copied
}

func (a *analysis) addViolations(violations []Violation) {
	for _, violation := range violations {
		a.report(violation.Promise, "%s", violation.Message)
	}
}

func (a *analysis) report(promise Promise, format string, arguments ...any) {
	if a.counts[promise]++; a.counts[promise] <= maxViolationsPerPromise {
		a.violations = append(a.violations, Violation{promise, fmt.Sprintf(format, arguments...)})
	}
}

func formatJSON(value any) string {
	data, err := json.Marshal(value)
	if err != nil {
		return err.Error()
	}
	return string(data)
}

// checkRetries requires that every attempt after a success repeats its result, or
// fails without evaluating the operation.
func (a *analysis) checkRetries(write *Write) {
	first := write.GetAcknowledgment()
	if first == nil {
		return
	}
	for _, retry := range write.Attempts {
		isEvaluated := retry.Code == "" || retry.Code == NotFound || retry.Code == VersionConflict
		if retry.Start > first.Start && isEvaluated &&
			(retry.Code != "" || retry.Version != first.Version || retry.Found != first.Found ||
				retry.IsOutdated != first.IsOutdated || retry.Price != first.Price) {
			a.report(P1, "a retry did not return the first result: %s", formatJSON(write))
			return
		}
	}
}

func (a *analysis) checkCodes() {
	for _, write := range a.history.Writes {
		allowed := []Code{Skipped}
		if write.requiresRecord() {
			allowed = append(allowed, NotFound)
		}
		// On a full disk, a delete of an absent id has no space for its source version. listMutations checks the absence.
		if write.Kind != Delete || write.SourceVersion != 0 {
			allowed = append(allowed, CapacityExceeded)
		}
		if write.IfVersion != nil {
			allowed = append(allowed, VersionConflict)
		}
		for _, attempt := range write.Attempts {
			a.checkCode(string(write.Kind), attempt.Call, allowed...)
		}
	}
	for _, read := range a.history.Reads {
		a.checkCode("read", read.Call)
	}
	for _, query := range a.history.Queries {
		if call := query.GetLastPage().Call; !a.isIndexRefusal(call) && !a.checkExampleRefusal(&query) &&
			!a.isNewerCursorRefusal(&query) {
			a.checkCode(string(query.Kind), call)
		}
	}
	for _, purge := range a.history.Purges {
		if !a.isIndexRefusal(purge.Call) {
			a.checkCode("purge", purge.Call)
		}
	}
}

// isNewerCursorRefusal reports whether an outdated node has refused a cursor of a format that its release lacks.
func (a *analysis) isNewerCursorRefusal(query *Query) bool {
	call := query.GetLastPage().Call
	return query.LikeID != "" && len(query.Pages) > 1 && call.Code == InvalidArgument &&
		strings.HasPrefix(call.Message, "cursor is ") &&
		slices.ContainsFunc(a.history.OutdatedRuns, func(run OutdatedRun) bool {
			return run.Node == call.Node && run.Start < call.End && call.Start < run.End
		})
}

// isIndexRefusal reports whether call was refused for an index that was dropped during the history.
func (a *analysis) isIndexRefusal(call Call) bool {
	return call.Code == InvalidArgument &&
		(strings.Contains(call.Message, "dropped") || strings.Contains(call.Message, "being built")) &&
		slices.ContainsFunc(a.history.RebuiltIndexes, func(field string) bool { return strings.Contains(call.Message, field) })
}

// checkCode accepts the codes that any valid request can get, and those in allowed.
func (a *analysis) checkCode(operation string, call Call, allowed ...Code) {
	switch call.Code {
	case "", Unavailable, OutcomeUnknown, NotSent, NoResponse:
	case Overloaded:
		if call.RetryAfterMs == 0 {
			a.report(P4, "a %s was refused without retry_after_ms: %+v", operation, call)
		}
	default:
		if !slices.Contains(allowed, call.Code) {
			a.report(P4, "a valid %s failed with a code that the API does not allow for it: %+v", operation, call)
		}
	}
}

func (a *analysis) checkSamples() {
	for _, status := range a.history.Statuses {
		if status.MaxIndexLag > a.history.LagBound {
			a.report(P2, "a serving replica lags by more than the bound of %s: %+v", a.history.LagBound, status)
		}
	}
	for node, peak := range a.history.PeakMemory {
		if peak > a.history.MemoryLimit {
			a.report(P4, "node %s had a peak resident set size of %d bytes, the limit is %d", node, peak, a.history.MemoryLimit)
		}
	}
}

func (a *analysis) checkConvergence() {
	state := a.history.Convergence
	if state == nil {
		return
	}
	if !state.IsConsistent {
		a.report(P5, "verify is not consistent: %s", state.VerifyResponse)
	} else if state.VerifiedCount != state.ScannedCount || state.StatusCount != state.ScannedCount {
		a.report(P5, "a full scan has %d records, verify counts %d and status counts %d",
			state.ScannedCount, state.VerifiedCount, state.StatusCount)
	}
	if state.TombstoneCount != 0 {
		a.report(P5, "tombstone_count is %d after the writes stopped, expected 0", state.TombstoneCount)
	}
}
