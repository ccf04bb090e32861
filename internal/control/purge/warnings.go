package purge

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// A purge often runs past a due time of a short schedule, which is a warning only after maxExpiryDelaySeconds.
const maxExpiryDelaySeconds = 60

// obstacles holds what only the node that runs the jobs knows about their delays.
type obstacles struct {
	mutex         sync.Mutex
	expiryFailure string
	// runs has the progress of each job that this node runs.
	runs map[*progress]metadata.Purge
}

// setExpiryFailure takes nil if no due purge has failed to start.
func (o *obstacles) setExpiryFailure(err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.expiryFailure = ""; err != nil {
		o.expiryFailure = apierror.From(err, apierror.Unavailable).Message
	}
}

func (o *obstacles) addRun(counts *progress, job metadata.Purge) (removeRun func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.runs == nil {
		o.runs = map[*progress]metadata.Purge{}
	}
	o.runs[counts] = job
	return func() {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		delete(o.runs, counts)
	}
}

// CompleteReport adds the obstacles that this node has met to its report.
func (m *Manager) CompleteReport(report *peerpb.NodeReport) {
	m.obstacles.mutex.Lock()
	defer m.obstacles.mutex.Unlock()
	report.ExpiryFailure = m.obstacles.expiryFailure
	for counts, job := range m.obstacles.runs {
		if shardCount, cause := counts.describeShortage(); shardCount > 0 {
			report.JobWarnings = append(report.JobWarnings,
				fmt.Sprintf("%s %d waits for space in %d of its shards: %s", job.GetKind(), job.ID, shardCount, cause))
		}
	}
}

// ListWarnings returns the conditions that stop expiry or a job.
func ListWarnings(state *metadata.State, reports nodeReports) (warnings []string) {
	for report := range maps.Values(reports) {
		warnings = append(warnings, report.GetJobWarnings()...)
	}
	slices.Sort(warnings)
	return append(ListExpiryWarnings(state, reports), slices.Compact(warnings)...)
}

// ListExpiryWarnings returns the conditions that stop expiry.
func ListExpiryWarnings(state *metadata.State, reports nodeReports) (warnings []string) {
	if state.Expiry.Suspended {
		warnings = append(warnings, "scheduled expiry is suspended: it needs an operator's confirmation; "+
			"run `lagbound expiry set` if the schedule still applies, or else `lagbound expiry clear`")
	} else if reason := state.Expiry.SuspensionReason; reason != "" {
		warnings = append(warnings, "scheduled expiry is suspended: "+reason)
	}
	now, err := computeClusterTime(state, reports)
	switch isScheduled := state.Expiry.Field != "" && !state.Expiry.Suspended; {
	case err != nil && (isScheduled || len(reports) > len(listClockNodes(state, reports))/2):
		warnings = append(warnings, apierror.From(err, apierror.Unavailable).Message)
	case err == nil && isScheduled && now.lower >= state.Expiry.NextRunAt:
		if cause := findExpiryObstacle(state, reports, now); cause != "" {
			warnings = append(warnings,
				fmt.Sprintf("scheduled expiry cannot start the purge that was due at %s: %s", formatTime(state.Expiry.NextRunAt), cause))
		}
	}
	return warnings
}

// findExpiryObstacle returns why a purge that is due has not started, or "" if it may be about to.
func findExpiryObstacle(state *metadata.State, reports nodeReports, now clusterTime) (cause string) {
	isLate := now.lower-state.Expiry.NextRunAt >= maxExpiryDelaySeconds
	if cause = findExpiryPostponement(state); cause != "" {
		if isLate || !isPreviousExpiryActive(state) {
			return cause
		}
		return ""
	}
	for _, node := range state.Nodes {
		cause = cmp.Or(cause, reports[node.ID].GetExpiryFailure())
	}
	if cause == "" && isLate {
		return "the metadata has no leader, its leader's clock is behind, or the check of the field is still running"
	}
	return cause
}
