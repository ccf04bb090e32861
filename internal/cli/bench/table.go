package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

// WriteTable writes the report, without its timeline, as aligned text.
func (r *Report) WriteTable(output io.Writer) error {
	w := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	environment := r.Environment
	fmt.Fprintf(w, "%d nodes, %d shards, %d listings of %d dimensions (%s), seed %d, partition %d/%d, driver %s\n",
		environment.NodeCount, environment.ShardCount, r.Config.RecordCount, environment.Dimensions, environment.Metric,
		r.Config.Seed, r.Config.Partition, r.Config.PartitionCount, environment.Driver)
	if r.Matrix != nil {
		err := r.Matrix.writeTable(w)
		r.writeViolations(w)
		return errors.Join(err, w.Flush())
	}
	writePhase(w, "load", r.Load)
	writeRecall(w, "recall after load", r.RecallAfterLoad)
	writePhase(w, "run ("+r.Config.Traffic.Mix.Name+")", r.Run)
	r.writeEvents(w)
	writeWindows(w, r.Windows)
	writeRecall(w, "recall under load", r.RecallUnderLoad)
	writeReadPhase(w, "\nunfiltered searches only", r.SearchOnly)
	writeReadPhase(w, "search mix only", r.SearchMixOnly)
	writeReadPhase(w, "field queries only", r.QueryOnly)
	writeTextResults(w, r.TextOnly)
	writeSearchSteps(w, r.SearchSteps)
	writeRecall(w, "recall", r.Recall)
	r.Pages.writeTable(w)
	fmt.Fprintln(w, "\nnode\tpeak RSS\tlimit\tdisk\tCPU s\trestarts")
	for _, node := range r.Nodes {
		fmt.Fprintf(w, "%s\t%.1f MiB\t%s\t%s\t%.1f\t%d\n", node.Name, float64(node.PeakMemoryBytes)/(1<<20),
			humanize.IBytes(node.MemoryLimitBytes), humanize.IBytes(node.DiskBytes), node.CPUSeconds, node.RestartCount)
	}
	r.writeVerdict(w)
	return w.Flush()
}

func writeReadPhase(w io.Writer, title string, s *SearchPhase) {
	if s != nil {
		fmt.Fprintf(w, "%s: %.0f/s, %.0f us of CPU each, p50 %.1f ms, p99 %.1f ms, %.1f%% unserved\n", title,
			s.SearchesPerSecond, s.CPUMicrosecondsPerSearch, s.Requests.P50Ms,
			s.Requests.P99Ms, 100*s.Requests.computeUnservedShare())
	}
}

func formatVerdict(isMet bool) string { return map[bool]string{true: "yes", false: "NO"}[isMet] }

func writeSearchSteps(w io.Writer, steps []StepResult) {
	if len(steps) > 0 {
		fmt.Fprintln(w, "\nsearches/s\tmet\tunserved\tp50 ms\tp99 ms\twrites unserved\twrite p99 ms\tlag ms\tbusy cores")
	}
	for _, step := range steps {
		searches, writes := step.Total.Requests[searchRequest], step.Total.Requests[writeRequest]
		fmt.Fprintf(w, "%.0f\t%s\t%.3f%%\t%.1f\t%.1f\t%.3f%%\t%.1f\t%d\t%.1f\n", step.SearchRate, formatVerdict(step.IsValid),
			100*searches.computeUnservedShare(), searches.P50Ms, searches.P99Ms,
			100*writes.computeUnservedShare(), writes.P99Ms, step.Total.MaxServerLagMs, step.BusyCoreCount)
	}
}

func writePhase(w io.Writer, title string, phase *WritePhase) {
	if phase == nil {
		return
	}
	fmt.Fprintf(w,
		"\n%s: %.0f searchable changes/s, %.1f us of CPU per change (%d changes in %.1f s, %d purged, %.1f CPU s)\n", title,
		phase.ChangesPerSecond, phase.CPUMicrosecondsPerChange, phase.ChangeCount, phase.SecondsUntilSearchable,
		phase.PurgedCount, phase.CPUSeconds)
	fmt.Fprintf(w, "disk writes of all nodes: %.0f bytes per change (%s)\n",
		phase.WrittenBytesPerChange, humanize.IBytes(phase.WrittenBytes))
	fmt.Fprintln(w, "period\trequest\tsucceeded\tper s\trefused\tfailed\tunsent\tp50 ms\tp99 ms\tp99.9 ms\tmax ms")
	for _, period := range slices.Concat([]Period{phase.Total}, phase.Periods) {
		label := fmt.Sprintf("%s (%.1f s)", period.Name, period.Seconds)
		for _, requestType := range requestTypes {
			if s, ok := period.Requests[requestType]; ok {
				fmt.Fprintf(w, "%s\t%s\t%d\t%.0f\t%d\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.1f\n", label, requestType, s.Succeeded,
					divide(float64(s.Succeeded), period.Seconds), s.Refused, s.Failed, s.Unsent, s.P50Ms, s.P99Ms, s.P999Ms, s.MaxMs)
				label = ""
			}
		}
		fmt.Fprintf(w, "%s\tlag-server\t\t\t\t\t\t\t\t\t%d\n", label, period.MaxServerLagMs)
	}
}

func (r *Report) writeEvents(w io.Writer) {
	if r.Run != nil {
		fmt.Fprintf(w, "longest write outage: %.0f ms\n", r.Run.LongestWriteOutageMs)
	}
	for _, purge := range r.Purges {
		fmt.Fprintf(w, "purge at %.1f s: %d listings in %.1f s\n", purge.StartSecond, purge.DeletedCount, purge.Seconds)
	}
	for _, fault := range r.Faults {
		recovery := "not ready before the next fault"
		if fault.ReadySeconds != nil {
			recovery = fmt.Sprintf("ready %.1f s after its end", *fault.ReadySeconds)
		}
		fmt.Fprintf(w, "%s of %s at %.1f s: %s\n", fault.Kind, fault.Node, fault.Second, recovery)
		if failover := fault.Failover; failover != nil {
			fmt.Fprintf(w, "  through the healthy nodes: slowest write %.0f ms (%d failed), slowest search %.0f ms (%d failed)\n",
				failover.Writes.MaxMs, failover.Writes.Failed, failover.Searches.MaxMs, failover.Searches.Failed)
		}
	}
}

func writeRecall(w io.Writer, title string, results []RecallResult) {
	if len(results) > 0 {
		fmt.Fprintf(w, "\n%s\tsearches\trecall\tp50 ms\tp99 ms\n", title)
	}
	for _, result := range results {
		recall := notMeasured
		if result.Recall != nil {
			recall = fmt.Sprintf("%.4f", *result.Recall)
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%.1f\t%.1f\n", result.Class, result.SearchCount, recall, result.P50Ms, result.P99Ms)
	}
}

func (r *Report) writeVerdict(w io.Writer) {
	if b := r.ReadBack; b != nil {
		fmt.Fprintf(w, "\nread-back: %d live and %d deleted ids in %.1f s\n", b.LiveCount, b.DeletedCount, b.Seconds)
	}
	if v := r.Verify; v != nil {
		fmt.Fprintf(w, "verify: consistent %t, %d records in %.1f s\n", v.Consistent, v.RecordCount, v.Seconds)
	}
	fmt.Fprintln(w, "\ncondition\tmet\tactual")
	for _, condition := range r.Conditions {
		fmt.Fprintf(w, "%s\t%s\t%s\n", condition.Name, formatVerdict(condition.IsMet), condition.Actual)
	}
	r.writeViolations(w)
}

func (r *Report) writeViolations(w io.Writer) {
	for _, violation := range r.Violations {
		fmt.Fprintln(w, "VIOLATION in", violation)
	}
	switch {
	case r.Error != "":
		fmt.Fprintln(w, "The benchmark stopped early:", r.Error)
	case r.Matrix != nil:
		fmt.Fprintf(w, "%d violations\n", r.ViolationCount)
	case r.IsValid:
		fmt.Fprintln(w, "The run counts.")
	default:
		fmt.Fprintln(w, "The run does not count.")
	}
}
