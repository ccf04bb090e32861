// Command peerbench sends one workload to a running, empty Lagbound or Weaviate
// cluster on this Linux host, and prints one JSON object per measurement. CPU
// time and RSS come from /proc, so both systems are measured in the same way.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const resultCount = 10

// system is a cluster under measurement.
type system interface {
	// writeBatch returns one acknowledged result per change.
	writeBatch(ctx context.Context, batch *model.Batch) ([]*operationResult, error)
	// purgeExpired deletes every listing whose expires_at is below cutoff.
	purgeExpired(ctx context.Context, cutoff int64) error
	// isIndexed reports whether every replica's indexes cover the acknowledged changes.
	isIndexed(ctx context.Context) (bool, error)
	// isReclaimed reports whether the tombstones that existed at indexedTime are gone.
	isReclaimed(ctx context.Context, indexedTime time.Time) (bool, error)
	countRecords(ctx context.Context) (int64, error)
	setEf(ctx context.Context, ef int) error
	// searchNearest returns the identities of about the resultCount nearest listings.
	searchNearest(ctx context.Context, query []float32, withFields bool) ([]workload.Identity, error)
}

type options struct {
	systemName, phases                              string
	pids, grpcAddresses                             []string
	recordCount, dimensions, batchSize, concurrency int
	seed                                            uint64
	weaviate                                        weaviateOptions
}

func parseOptions() options {
	var o options
	defineList := func(list *[]string, name, usage string) {
		flag.Func(name, usage, func(text string) error {
			*list = strings.Split(text, ",")
			return nil
		})
	}
	flag.StringVar(&o.systemName, "system", "", "lagbound or weaviate")
	flag.StringVar(&o.phases, "phases", "load,search,price,mixed,purge", "the phases to run, in order")
	defineList(&o.pids, "pids", "the nodes' process ids")
	defineList(&o.grpcAddresses, "grpc", "the nodes' gRPC addresses")
	flag.IntVar(&o.recordCount, "records", 1_000_000, "listings to load")
	flag.IntVar(&o.dimensions, "dimensions", 64, "length of every embedding")
	flag.IntVar(&o.batchSize, "batch-size", 500, "changes per write")
	flag.IntVar(&o.concurrency, "concurrency", 8, "writes in flight")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the listings and requests")
	defineList(&o.weaviate.httpAddresses, "http", "Weaviate: the nodes' REST addresses")
	defineList(&o.weaviate.metricsAddresses, "metrics", "Weaviate: the nodes' Prometheus addresses")
	flag.IntVar(&o.weaviate.efConstruction, "ef-construction", 64, "Weaviate: efConstruction")
	flag.BoolVar(&o.weaviate.isQuantized, "quantize", false, "Weaviate: use 8-bit rotational quantization")
	flag.Parse()
	return o
}

func runBenchmark(ctx context.Context, o options) (err error) {
	if len(o.pids) == 0 || len(o.pids) != len(o.grpcAddresses) {
		return fmt.Errorf("-pids has %d values and -grpc has %d; expected one of each per node", len(o.pids), len(o.grpcAddresses))
	}
	if min(o.recordCount, o.dimensions, o.batchSize, o.concurrency) < 1 {
		return fmt.Errorf("-records, -dimensions, -batch-size and -concurrency are %d, %d, %d and %d; expected at least 1",
			o.recordCount, o.dimensions, o.batchSize, o.concurrency)
	}
	generator := workload.NewGenerator(workload.Config{
		Seed: o.seed, Dataset: workload.NewClusteredDataset(o.seed, o.dimensions), PartitionCount: 1, PurgeFraction: 0.08,
	})
	r := &runner{options: o, generator: generator, model: model.New(generator, vector.Cosine, 0)}
	switch o.systemName {
	case "lagbound":
		r.system, err = connectLagbound(o.grpcAddresses, generator)
	case "weaviate":
		r.system, err = connectWeaviate(ctx, o.grpcAddresses, o.weaviate, generator)
	default:
		err = fmt.Errorf("-system is %q; expected lagbound or weaviate", o.systemName)
	}
	if err != nil {
		return err
	}
	if err := r.checkRecordCount(ctx); err != nil {
		return err
	}
	// A wrong count fails the benchmark, but the remaining phases are still measured.
	var failures []error
	for phase := range strings.SplitSeq(o.phases, ",") {
		if err := r.runPhase(ctx, phase); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", phase, err))
			if !errors.Is(err, errRecordCount) {
				break
			}
		}
	}
	return errors.Join(failures...)
}

func main() {
	if err := runBenchmark(context.Background(), parseOptions()); err != nil {
		fmt.Fprintln(os.Stderr, "peerbench:", err)
		os.Exit(1)
	}
}
