// Command peerbench compares Lagbound's vector searches and writes with those of other servers and libraries on this
// Linux host. It prints Markdown tables, and its progress on standard error. README.md describes the method.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/lagbound/lagbound/internal/cli/workload"
)

const usageText = `Usage:
  peerbench [FLAG...] servers SYSTEM,ADDRESS,PID...   SYSTEM is lagbound, redis or pgvector
  peerbench [FLAG...] libraries NAME=COMMAND...       compares each with Lagbound's index`

type options struct {
	recordCount, dimensions, queryCount, passCount int
	batchSize, concurrency                         int
	datasetName, phases                            string
	writeDuration                                  time.Duration
}

func parseOptions() (o options) {
	flag.IntVar(&o.recordCount, "records", 200_000, "listings to load")
	flag.IntVar(&o.dimensions, "dimensions", 768, "length of every embedding")
	flag.StringVar(&o.datasetName, "dataset", "clustered", "clustered, hard or isotropic")
	flag.IntVar(&o.queryCount, "queries", 100, "queries in each class")
	flag.IntVar(&o.passCount, "passes", 3, "alternating passes of each measurement")
	flag.StringVar(&o.phases, "phases", "search,price-edit,marketplace,churn,purge", "servers: what follows the load")
	flag.IntVar(&o.batchSize, "batch-size", 250, "servers: changes per write")
	flag.IntVar(&o.concurrency, "concurrency", 8, "servers: writes in flight")
	flag.DurationVar(&o.writeDuration, "duration", 6*time.Second, "servers: duration of a pass of writes")
	flag.Usage = func() {
		fmt.Fprintln(os.Stderr, usageText)
		flag.PrintDefaults()
	}
	flag.Parse()
	return o
}

func runComparison(ctx context.Context, o options, arguments []string) error {
	if min(o.recordCount, o.dimensions, o.queryCount, o.passCount, o.batchSize, o.concurrency) < 1 {
		return fmt.Errorf("the options are %+v; expected each number to be at least 1", o)
	}
	if len(arguments) < 2 {
		return fmt.Errorf("expected a command and at least one system\n%s", usageText)
	}
	const seed = 1
	dataset, err := workload.NewSyntheticDataset(o.datasetName, seed, o.dimensions)
	if err != nil {
		return err
	}
	generator := workload.NewGenerator(workload.Config{Seed: seed, Dataset: dataset, PartitionCount: 1, PurgeFraction: 0.08})
	switch arguments[0] {
	case "servers":
		return compareServers(ctx, o, generator, arguments[1:])
	case "libraries":
		return compareLibraries(ctx, o, generator, arguments[1:])
	}
	return fmt.Errorf("command %q is unknown\n%s", arguments[0], usageText)
}

func main() {
	o := parseOptions()
	if err := runComparison(context.Background(), o, flag.Args()); err != nil {
		log.Fatal("peerbench: ", err)
	}
}
