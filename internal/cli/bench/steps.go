package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"
)

// SearchSteps repeats the traffic of the run, without its events, for Duration at each of Rates.
type SearchSteps struct {
	Rates    []float64     `json:"rates"`
	Duration time.Duration `json:"duration_ns"`
}

// StepResult describes one step, over all drivers.
type StepResult struct {
	SearchRate float64 `json:"search_rate"`
	// BusyCoreCount is the CPU time of all nodes, per second.
	BusyCoreCount float64 `json:"busy_core_count"`
	Total         Period  `json:"total"`
	// IsValid means that the step meets the conditions on refusals, search latency and lag.
	IsValid bool `json:"valid"`
}

// runSearchSteps stops after the first step that is not valid.
func (r *runner) runSearchSteps(ctx context.Context) error {
	for index, rate := range r.config.SearchSteps.Rates {
		r.beginPhase(fmt.Sprintf("step-%d", index+1))
		step, err := r.runSearchStep(ctx, rate)
		if err != nil {
			return err
		}
		r.report.SearchSteps = append(r.report.SearchSteps, step)
		if !step.IsValid {
			break
		}
	}
	return r.waitUntilSearchable(ctx)
}

func (r *runner) runSearchStep(ctx context.Context, rate float64) (StepResult, error) {
	m, err := r.beginMeasurement(ctx)
	if err != nil {
		return StepResult{}, err
	}
	traffic := r.config.Traffic
	traffic.Rates.Searches, traffic.Duration = rate, r.config.SearchSteps.Duration
	var reads errgroup.Group
	r.startReads(ctx, &reads, m.start, &traffic)
	r.runWrites(ctx, m.start, &traffic, Burst{})
	if err := reads.Wait(); err != nil {
		return StepResult{}, err
	}
	summary, err := r.summarizeRequests(ctx, m.recorder)
	if err != nil {
		return StepResult{}, err
	}
	sample, err := r.monitor.sampleStatus(ctx)
	if err != nil {
		return StepResult{}, err
	}
	return StepResult{
		SearchRate: rate * float64(r.config.PartitionCount), Total: summary.Total,
		BusyCoreCount: divide(sample.CPUSeconds-m.sample.CPUSeconds, summary.Total.Seconds),
		IsValid:       areAllMet(r.report.evaluateTraffic(summary.Total)),
	}, nil
}
