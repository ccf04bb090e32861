package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/cli/bench"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const fashionDataset = "fashion-mnist"

type benchCommand struct {
	Data    benchDataFlags    `embed:"" group:"Data"`
	Traffic benchTrafficFlags `embed:"" group:"Traffic"`
	Events  benchEventFlags   `embed:"" group:"Events"`
	Local   benchLocalFlags   `embed:"" group:"Local cluster"`

	RecallQueries      int           `group:"Measurement" default:"200" help:"Searches per filter class. 0 skips recall."`
	RecallAfterLoad    bool          `group:"Measurement" help:"Also measure recall before the run (implied by fashion-mnist)."`
	SearchOnlyDuration time.Duration `group:"Measurement" default:"5s" help:"Length of each phase that measures CPU per unfiltered search, search of the mix, and field query. 0 skips them."`
	SearchSteps        []float64     `group:"Measurement" placeholder:"N" help:"After the run, repeat its traffic at each of these search rates, until one misses a condition."`
	StepDuration       time.Duration `group:"Measurement" default:"20s" help:"Length of each of --search-steps."`
	ReadBackFraction   float64       `group:"Measurement" default:"1" help:"Share of the ids to read back at the end."`
	SkipVerify         bool          `group:"Measurement" help:"Do not run verify at the end."`
	Matrix             bool          `group:"Measurement" help:"After the load, print the latency of each kind of request over gRPC and HTTP, instead of running traffic."`
	MatrixCellDuration time.Duration `group:"Measurement" default:"500ms" help:"Time for each kind of request and filter of --matrix."`
	PagesDuration      time.Duration `group:"Measurement" help:"After the run, measure each kind of later page, group_by and facets for this long, during --rate writes."`
	PagesByClass       bool          `group:"Measurement" help:"With --pages-duration, measure the first page of each search class instead of later pages and group_by."`
	WriteTimeout       time.Duration `group:"Measurement" default:"1m" help:"Limit on a write with its retries, and on a purge job without progress."`
	SettleTimeout      time.Duration `group:"Measurement" default:"2m" help:"Limit on the wait for tombstones to be reclaimed and for nodes to recover."`
	Output             string        `group:"Measurement" placeholder:"FILE" help:"Also write the report to FILE as JSON."`
	initFlags
	clientFlags
}

type benchDataFlags struct {
	Records    *int   `placeholder:"N" help:"Listings to load, over all partitions (default 1000000; 60000 for fashion-mnist)."`
	Dataset    string `default:"clustered" enum:"clustered,hard,isotropic,fashion-mnist" help:"Embeddings: clustered, hard, isotropic or fashion-mnist."`
	ModelFile  string `placeholder:"FILE" help:"Save the model of the listings to FILE. If FILE exists, reuse the listings that the cluster holds."`
	DatasetDir string `placeholder:"DIR" help:"Directory of the Fashion-MNIST files (default: that of Debian's dataset-fashion-mnist)."`
	Seed       uint64 `default:"1" help:"Seed of the listings and requests."`
	Partition  string `default:"0/1" placeholder:"I/N" help:"Run as driver I, from 0, of N that share the cluster."`
}

type benchTrafficFlags struct {
	Mix          string         `default:"marketplace" help:"marketplace, churn, create, price-edit, read-dominated, text, pages or title-edit."`
	Duration     *time.Duration `placeholder:"DURATION" help:"Length of the run (default 1m; 0 for fashion-mnist)."`
	Rate         *float64       `placeholder:"N" xor:"rate" help:"Changes a second (default 18000; 1000 for read-dominated)."`
	ClosedLoop   bool           `xor:"rate" help:"Write as fast as --concurrency writers can, to find the capacity."`
	SearchRate   *float64       `placeholder:"N" help:"Searches a second (default 200; 2000 for read-dominated)."`
	TextRate     *float64       `placeholder:"N" help:"Text searches a second (default 0; 400 for text)."`
	PageRate     *float64       `placeholder:"N" help:"Whole results pages a second (default 0; 400 for pages)."`
	QueryRate    *float64       `placeholder:"N" help:"Field queries a second (default 200; 2000 for read-dominated)."`
	ReadRate     *float64       `placeholder:"N" help:"Key reads a second (default 1000; 10000 for read-dominated)."`
	ProbeRate    float64        `default:"2" help:"Lag probes a second."`
	BatchSize    int            `default:"100" help:"Changes per write."`
	PayloadBytes int            `placeholder:"N" help:"Size of the payload of each created listing (default: no payload)."`
	Concurrency  int            `default:"16" help:"Requests in flight in the load, client purges, the search-only phases, the read-back and --closed-loop."`
	MaxInFlight  int            `default:"1024" help:"Limit on scheduled requests of each type in flight. Further ones count as unsent."`
	K            int            `default:"10" help:"Results per search, except in the recall phase."`
	EF           uint32         `name:"ef" placeholder:"N" help:"Beam width of searches (default: the cluster's)."`
	SearchClass  string         `placeholder:"NAME" help:"Send only this class of the recall table, instead of the mix of searches."`
}

type benchEventFlags struct {
	BurstFactor    float64         `placeholder:"X" help:"Multiply --rate by X during a burst."`
	BurstStart     *time.Duration  `placeholder:"TIME" help:"Start of the burst (default: a third of --duration)."`
	BurstLength    *time.Duration  `placeholder:"DURATION" help:"Length of the burst (default: a third of --duration)."`
	PurgeFraction  *float64        `placeholder:"X" help:"Share of the listings that each purge deletes (default 0; 0.5 for fashion-mnist)."`
	PurgeStart     []time.Duration `placeholder:"TIME" help:"Start of each purge (default: half of --duration)."`
	PurgeMethod    string          `default:"job" enum:"job,client" help:"job, or client for batches of deletes at full speed."`
	PurgeSelection string          `default:"random" enum:"random,nearest" help:"random, or the listings nearest one point."`
	Period         []bench.Event   `placeholder:"NAME@START-END" help:"Report this part of the run by itself, for a fault that another program injects: slow@2m-3m."`
	Window         time.Duration   `placeholder:"DURATION" help:"Report the run in windows of this length, and compare each with those before the first fault: 10s."`
	StartTime      time.Time       `placeholder:"RFC3339" help:"Start the run at this time (default: after the load)."`
}

func (c *benchCommand) Run(ctx context.Context, streams *streams) (err error) {
	config, err := c.buildConfig(streams)
	if err != nil {
		return err
	}
	// Opening the file first reports a bad path before the benchmark instead of after it.
	// Its previous content stays until there is a report.
	jsonOutput := io.Discard
	var file *os.File
	if c.Output != "" {
		if file, err = os.OpenFile(c.Output, os.O_RDWR|os.O_CREATE, 0o666); err != nil {
			return fmt.Errorf("--output: %w", err)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		jsonOutput = file
	}
	run := func(ctx context.Context, config bench.Config) error {
		report, err := bench.Run(ctx, config)
		if report == nil {
			return err
		}
		if report.ViolationCount > 0 {
			err = errors.Join(err, fmt.Errorf("the benchmark found %d violations", report.ViolationCount))
		}
		if info, statErr := file.Stat(); statErr == nil && info.Mode().IsRegular() {
			err = errors.Join(err, file.Truncate(0))
		}
		if c.JSON {
			jsonOutput = io.MultiWriter(jsonOutput, streams.stdout)
		} else {
			err = errors.Join(err, report.WriteTable(streams.stdout))
		}
		return errors.Join(err, json.NewEncoder(jsonOutput).Encode(report))
	}
	if c.Local.Nodes == 0 {
		return run(ctx, config)
	}
	return c.runWithLocalCluster(ctx, streams, config, run)
}

func (c *benchCommand) buildConfig(streams *streams) (bench.Config, error) {
	config := bench.Config{
		Progress: streams.stderr, Seed: c.Data.Seed, RecallQueryCount: c.RecallQueries, RecallAfterLoad: c.RecallAfterLoad,
		SearchOnlyDuration: c.SearchOnlyDuration, WriteTimeout: c.WriteTimeout, SettleTimeout: c.SettleTimeout,
		Dataset: c.Data.Dataset, ModelFile: c.Data.ModelFile, ReadBackFraction: c.ReadBackFraction, SkipVerify: c.SkipVerify,
		Events: c.Events.Period, StartTime: c.Events.StartTime, WindowLength: c.Events.Window,
		SearchSteps: bench.SearchSteps{Rates: c.SearchSteps, Duration: c.StepDuration},
	}
	recordCount, duration, purgeFraction := 1_000_000, time.Minute, 0.0
	if c.Data.Dataset == fashionDataset {
		recordCount, duration, purgeFraction = workload.FashionMNISTRecordCount, 0, 0.5
		config.FashionDirectory, config.RecallAfterLoad = cmp.Or(c.Data.DatasetDir, workload.FashionMNISTDirectory), true
	}
	if c.Matrix {
		if c.MatrixCellDuration <= 0 {
			return config, fmt.Errorf("--matrix-cell-duration is %s; expected above 0", c.MatrixCellDuration)
		}
		duration, purgeFraction = 0, 0
		config.MatrixCellDuration, config.RecallAfterLoad = c.MatrixCellDuration, c.RecallAfterLoad
	}
	config.PagesDuration, config.PagesByClass = c.PagesDuration, c.PagesByClass
	config.RecordCount = getOrDefault(c.Data.Records, recordCount)
	var err error
	if config.Client, err = c.buildClientConfig(); err != nil {
		return config, err
	}
	if config.Traffic, err = c.Traffic.buildTraffic(duration); err != nil {
		return config, err
	}
	if config.Burst, config.Purge, err = c.Events.buildEvents(config.Traffic.Duration, purgeFraction); err != nil {
		return config, err
	}
	indexText, countText, _ := strings.Cut(c.Data.Partition, "/")
	if config.Partition, err = strconv.Atoi(indexText); err == nil {
		config.PartitionCount, err = strconv.Atoi(countText)
	}
	if err != nil {
		return config, fmt.Errorf("--partition is %q; expected I/N, such as 0/4", c.Data.Partition)
	}
	if config.Faults, err = c.Local.parseFaults(); err != nil {
		return config, err
	}
	switch local := c.Local; {
	case local.Nodes == 0 &&
		(c.initFlags != initFlags{} || local.DataDir != "" || local.MemoryLimit != 0 || local.CPUsPerNode != 0 ||
			local.Secure || local.Zones != 0 || local.ReplaceAfter != 0 || len(config.Faults) > 0):
		return config, errors.New("--data-dir, --memory-limit, --cpus-per-node, --secure, --zones, --replace-after, " +
			"the faults and the flags of a new cluster require --nodes")
	case local.Nodes != 0 && config.ModelFile != "":
		return config, errors.New("--model-file requires --endpoints instead of --nodes")
	case local.Nodes != 0 && config.PartitionCount > 1:
		return config, fmt.Errorf("--partition is %s; several drivers require --endpoints instead of --nodes", c.Data.Partition)
	}
	return config, config.Validate()
}

func (f *benchTrafficFlags) buildTraffic(defaultDuration time.Duration) (bench.Traffic, error) {
	mix, err := workload.FindMix(f.Mix)
	return bench.Traffic{
		Mix: mix, Duration: getOrDefault(f.Duration, defaultDuration),
		Rates: workload.Rates{
			Changes: getOrDefault(f.Rate, mix.DefaultRates.Changes), Searches: getOrDefault(f.SearchRate, mix.DefaultRates.Searches),
			Queries: getOrDefault(f.QueryRate, mix.DefaultRates.Queries), Reads: getOrDefault(f.ReadRate, mix.DefaultRates.Reads),
			TextSearches: getOrDefault(f.TextRate, mix.DefaultRates.TextSearches),
			Pages:        getOrDefault(f.PageRate, mix.DefaultRates.Pages),
		},
		ClosedLoop: f.ClosedLoop, Concurrency: f.Concurrency, MaxInFlight: f.MaxInFlight,
		BatchSize: f.BatchSize, PayloadBytes: f.PayloadBytes,
		SearchK: f.K, SearchEF: f.EF, SearchClass: f.SearchClass, ProbeRate: f.ProbeRate,
	}, err
}

func (f *benchEventFlags) buildEvents(
	duration time.Duration, defaultFraction float64,
) (burst bench.Burst, purge bench.PurgeSchedule, err error) {
	if f.BurstFactor != 0 {
		burst = bench.Burst{
			Factor: f.BurstFactor, Start: getOrDefault(f.BurstStart, duration/3), Length: getOrDefault(f.BurstLength, duration/3),
		}
	} else if f.BurstStart != nil || f.BurstLength != nil {
		return burst, purge, errors.New("--burst-start and --burst-length require --burst-factor")
	}
	purge = bench.PurgeSchedule{
		Fraction: getOrDefault(f.PurgeFraction, defaultFraction), Starts: f.PurgeStart,
		ByClient: f.PurgeMethod == "client", Nearest: f.PurgeSelection == "nearest",
	}
	if purge.Fraction == 0 && (purge.ByClient || purge.Nearest) {
		return burst, purge, errors.New("--purge-method and --purge-selection require --purge-fraction")
	}
	if purge.Fraction > 0 && len(purge.Starts) == 0 {
		purge.Starts = []time.Duration{duration / 2}
	}
	return burst, purge, nil
}
