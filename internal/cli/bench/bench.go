// Package bench drives a cluster with a seeded workload, checks every answer,
// and reports throughput, cost, latency, lag and recall. docs/operations/benchmark.md
// defines the phases and the figures.
package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// maxViolationMessages bounds the violations that are described. All are counted.
const maxViolationMessages = 20

const runPhase = "run"

// runner is the state of one benchmark.
type runner struct {
	config     Config
	clients    *clients
	generator  *workload.Generator
	model      *model.Model
	monitor    *monitor
	lagBound   time.Duration
	hasLists   bool
	hasText    bool
	hasSignals bool
	textScorer model.TextScorer
	// searchClass is nil for the mix.
	searchClass *workload.SearchClass
	// runIndex is the number of earlier benchmarks that used the model file.
	runIndex uint32
	// recorder belongs to the current phase.
	recorder     atomic.Pointer[recorder]
	requestCount atomic.Uint64
	// windows is set during the run phase, if Config.WindowLength is.
	windows atomic.Pointer[windowLog]

	// mutex guards Progress and, while a phase runs, report and sampledSearches.
	mutex           sync.Mutex
	report          Report
	sampledSearches []sampledSearch
}

// Run executes the benchmark. Wrong answers are in the report, not in the error.
// If the benchmark fails after it has started, Run returns both the error and a
// report of the phases that finished.
func Run(ctx context.Context, config Config) (*Report, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	if len(config.Faults) > 0 && config.Local == nil {
		return nil, fmt.Errorf("--%s requires --nodes", config.Faults[0].Kind)
	}
	// A read then leaves a faulty node as it does in a client with the default settings.
	config.Client.HedgeReads = len(config.Faults) > 0 || len(config.Events) > 0
	clients, err := openClients(config.Client)
	if err != nil {
		return nil, err
	}
	defer clients.close()
	r := &runner{config: config, clients: clients, report: Report{Config: config}}
	if err := r.prepareModel(ctx); err != nil {
		return nil, err
	}

	// An application's client has its routes and connections before its peak load. A new one would send the first
	// requests of a phase to its few configured endpoints. The result does not matter.
	_, _ = clients.measured.Get(ctx, &lagboundv1.GetRequest{Id: barrierCategory})
	r.monitor = newMonitor(r)
	r.beginPhase("start")
	stopMonitor := r.monitor.startSampling(ctx)
	err = r.runPhases(ctx)
	stopMonitor()
	err = r.finishReport(ctx, err)
	return &r.report, errors.Join(err, r.saveModel())
}

// prepareModel checks the cluster's schema, and creates a generator that fits it.
func (r *runner) prepareModel(ctx context.Context) error {
	status, err := r.clients.retrying.Status(ctx, &lagboundv1.StatusRequest{})
	if err != nil {
		return fmt.Errorf("get status: %w", err)
	}
	schema := status.GetSchema()
	for name, expected := range map[string]string{
		workload.SellerField: "keyword", workload.CategoryField: "keyword", workload.PriceField: "int64",
		workload.ExpiresAtField: "int64",
	} {
		if actual := schema.GetFields()[name]; actual != expected {
			return fmt.Errorf("the schema's field %s has type %q; expected %q, as in the default schema", name, actual, expected)
		}
	}
	if schema.GetNoDefaultEmbedding() {
		return errors.New("the schema has no default embedding, which the workload writes and searches")
	}
	metric, err := vector.ParseMetric(schema.GetMetric())
	if err != nil {
		return err
	}
	dimensions := int(schema.GetDimensions())
	dataset, err := r.config.openDataset(dimensions, metric)
	if err != nil {
		return err
	}
	if schema.GetElementType() == vector.Float16.String() {
		dataset = workload.RoundToFloat16(dataset)
	}
	r.lagBound = time.Duration(status.GetLagBoundMs()) * time.Millisecond
	r.report.Environment = Environment{
		NodeCount: len(status.GetNodes()), ShardCount: len(status.GetShards()), Dimensions: dimensions, Metric: metric.String(),
		LagBoundMs: status.GetLagBoundMs(), Driver: fmt.Sprintf("%s/%s, %d CPUs", runtime.GOOS, runtime.GOARCH, runtime.NumCPU()),
	}
	r.hasLists = workload.DeclaresLists(schema.GetFields())
	if err := r.prepareText(status); err != nil {
		return err
	}
	if err := r.selectSearchClass(r.newGenerator(dataset)); err != nil {
		return err
	}
	return r.openModel(ctx, dataset, metric)
}

func (c *Config) openDataset(dimensions int, metric vector.Metric) (workload.Dataset, error) {
	if c.FashionDirectory == "" {
		return workload.NewSyntheticDataset(c.Dataset, c.Seed, dimensions)
	}
	if dimensions != workload.FashionMNISTDimensions || metric != vector.L2 {
		return nil, fmt.Errorf("the cluster has %d dimensions and metric %s; Fashion-MNIST requires %d and l2",
			dimensions, metric, workload.FashionMNISTDimensions)
	}
	return workload.LoadFashionMNIST(c.FashionDirectory)
}

func (r *runner) runPhases(ctx context.Context) error {
	isMatrix := r.config.MatrixCellDuration > 0
	for _, phase := range []struct {
		name      string
		isEnabled bool
		run       func(context.Context) error
	}{
		{"load", true, r.runLoad},
		{"recall-after-load", r.config.RecallAfterLoad && r.config.RecallQueryCount > 0, func(ctx context.Context) (err error) {
			r.report.RecallAfterLoad, err = r.measureRecall(ctx)
			return err
		}},
		{runPhase, r.config.hasRunPhase(), r.runTraffic},
		{"search-only", r.config.SearchOnlyDuration > 0 && !isMatrix, r.runReadsOnly},
		{"text-only", r.hasText && r.config.SearchOnlyDuration > 0 && !isMatrix, r.runTextOnly},
		{"text-answers", r.hasText && r.config.PartitionCount == 1 && !isMatrix, r.checkTextAnswers},
		{"steps", len(r.config.SearchSteps.Rates) > 0, r.runSearchSteps},
		{"recall-under-load", r.config.RecallQueryCount > 0 && r.config.Traffic.hasSearches(), r.measureRecallUnderLoad},
		{"recall", r.config.RecallQueryCount > 0 && !isMatrix, func(ctx context.Context) (err error) {
			r.report.Recall, err = r.measureRecall(ctx)
			return err
		}},
		{"pages", r.config.PagesDuration > 0, r.runPages},
		{"matrix", isMatrix, r.runMatrix},
		{"read-back", true, r.readBack},
		{"verify", r.config.Partition == 0 && !isMatrix && !r.config.SkipVerify, r.verifyCluster},
	} {
		if !phase.isEnabled {
			continue
		}
		r.beginPhase(phase.name)
		if err := phase.run(ctx); err != nil {
			return fmt.Errorf("%s: %w", phase.name, err)
		}
	}
	_, err := r.monitor.sampleStatus(ctx)
	return err
}

func (r *runner) beginPhase(name string) { r.recorder.Store(newRecorder(name)) }

// newRandom returns the generator for one request.
func (r *runner) newRandom() *rand.Rand {
	return rand.New(rand.NewPCG(r.config.Seed+uint64(r.runIndex)<<32, uint64(r.config.Partition)<<48|r.requestCount.Add(1)))
}

func (r *runner) printProgress(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.config.Progress, format+"\n", arguments...)
}

// reportViolation records a violated guarantee, unless violation is nil.
func (r *runner) reportViolation(violation error) {
	if violation == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.ViolationCount++; r.report.ViolationCount <= maxViolationMessages {
		message := fmt.Sprintf("%s: %.500s", r.recorder.Load().phase, violation)
		r.report.Violations = append(r.report.Violations, message)
		fmt.Fprintln(r.config.Progress, "VIOLATION in", message)
	}
}
