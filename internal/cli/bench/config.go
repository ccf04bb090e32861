package bench

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// maxPartitionCount bounds the reads of one barrier.
const maxPartitionCount = 1000

// Config describes one benchmark. Times are relative to the start of the run phase.
type Config struct {
	// Client gives the endpoints and credentials.
	Client client.Config `json:"-"`
	// Progress receives progress lines.
	Progress io.Writer `json:"-"`
	// Local is the cluster that Faults act on, or nil.
	Local *LocalCluster `json:"-"`

	Seed uint64 `json:"seed"`
	// Dataset is an argument of workload.NewSyntheticDataset, unless FashionDirectory is set.
	Dataset string `json:"dataset"`
	// ModelFile, unless it is empty, keeps the model between benchmarks on one cluster.
	ModelFile string `json:"model_file,omitempty"`
	// FashionDirectory selects Fashion-MNIST. If it is empty, embeddings are synthetic.
	FashionDirectory string `json:"fashion_directory,omitempty"`
	// RecordCount is the number of listings that all partitions load together.
	RecordCount    int `json:"record_count"`
	Partition      int `json:"partition"`
	PartitionCount int `json:"partition_count"`

	Traffic Traffic       `json:"traffic"`
	Burst   Burst         `json:"burst"`
	Purge   PurgeSchedule `json:"purge"`
	Faults  []Fault       `json:"kills"`
	Events  []Event       `json:"events"`
	// WindowLength, if not 0, divides the run into windows, which are compared with those before the first fault.
	WindowLength time.Duration `json:"window_length_ns,omitempty"`
	// StartTime, unless it is zero, delays the run phase.
	StartTime   time.Time   `json:"start_time,omitzero"`
	SearchSteps SearchSteps `json:"search_steps"`

	// RecallQueryCount is the number of searches per filter class. 0 skips recall.
	RecallQueryCount   int           `json:"recall_query_count"`
	RecallAfterLoad    bool          `json:"recall_after_load"`
	SearchOnlyDuration time.Duration `json:"search_only_duration_ns"`
	// ReadBackFraction is the share of the ids that the read-back covers.
	ReadBackFraction float64 `json:"read_back_fraction"`
	SkipVerify       bool    `json:"skip_verify"`
	// MatrixCellDuration, if not 0, replaces the phases after the load by the latency matrix.
	MatrixCellDuration time.Duration `json:"matrix_cell_duration_ns"`
	// PagesDuration is the time for each kind of request of the pages phase. 0 skips it.
	PagesDuration time.Duration `json:"pages_duration_ns"`
	// PagesByClass makes that phase compare the search classes, instead of the kinds of pages.
	PagesByClass bool `json:"pages_by_class,omitempty"`
	// WriteTimeout limits a write with its retries, and a purge job that makes no progress.
	WriteTimeout  time.Duration `json:"write_timeout_ns"`
	SettleTimeout time.Duration `json:"settle_timeout_ns"`
}

// Traffic is the foreground load of one driver.
type Traffic struct {
	Mix      workload.Mix   `json:"mix"`
	Duration time.Duration  `json:"duration_ns"`
	Rates    workload.Rates `json:"rates"`
	// ClosedLoop replaces Rates.Changes by Concurrency writers that do not pause.
	ClosedLoop bool `json:"closed_loop"`
	// Concurrency is the number of requests in flight in every closed-loop phase.
	Concurrency int `json:"concurrency"`
	// MaxInFlight bounds the open-loop requests of each type.
	MaxInFlight  int     `json:"max_in_flight"`
	BatchSize    int     `json:"batch_size"`
	PayloadBytes int     `json:"payload_bytes"`
	SearchK      int     `json:"search_k"`
	SearchEF     uint32  `json:"search_ef"`
	ProbeRate    float64 `json:"probe_rate"`
	// SearchClass, unless it is empty, names the class of searches that replaces the mix.
	SearchClass string `json:"search_class,omitempty"`
}

// Burst multiplies the write rate by Factor for Length. A Factor of 0 disables it.
type Burst struct {
	Factor float64       `json:"factor"`
	Start  time.Duration `json:"start_ns"`
	Length time.Duration `json:"length_ns"`
}

// PurgeSchedule deletes Fraction of the listings at each of Starts.
type PurgeSchedule struct {
	Fraction float64         `json:"fraction"`
	Starts   []time.Duration `json:"starts_ns"`
	// ByClient sends deletes instead of creating a purge job.
	ByClient bool `json:"by_client"`
	// Nearest selects the listings nearest one point instead of random ones.
	Nearest bool `json:"nearest"`
}

func (t *Traffic) hasSearches() bool { return t.Duration > 0 && t.Rates.Searches > 0 }

// NeedsText reports whether the listings must have text fields.
func (t *Traffic) NeedsText() bool {
	return t.Rates.TextSearches > 0 || t.Rates.Pages > 0 || t.Mix.Weights[workload.TitleEdit] > 0
}

func (c *Config) hasRunPhase() bool {
	return c.Traffic.Duration > 0 || len(c.Purge.Starts) > 0 || len(c.Faults) > 0
}

// Validate returns an error that names each invalid flag.
func (c *Config) Validate() error {
	var problems []error
	require := func(isValid bool, flag string, value any, expectation string) {
		if !isValid {
			problems = append(problems, fmt.Errorf("--%s is %v; expected %s", flag, value, expectation))
		}
	}
	t := &c.Traffic
	const maxRate = 1e8
	for _, rate := range []struct {
		flag  string
		value float64
	}{
		{"rate", t.Rates.Changes}, {"search-rate", t.Rates.Searches}, {"text-rate", t.Rates.TextSearches},
		{"page-rate", t.Rates.Pages}, {"query-rate", t.Rates.Queries}, {"read-rate", t.Rates.Reads}, {"probe-rate", t.ProbeRate},
	} {
		require(rate.value >= 0 && rate.value <= maxRate, rate.flag, rate.value, "0 to 100000000 a second")
	}
	require(c.RecordCount >= 0 && c.RecordCount <= 1<<31, "records", c.RecordCount, "0 to 2147483648")
	require(c.Partition >= 0 && c.Partition < c.PartitionCount && c.PartitionCount <= maxPartitionCount,
		"partition", fmt.Sprintf("%d/%d", c.Partition, c.PartitionCount),
		fmt.Sprintf("i/n with 0 <= i < n <= %d", maxPartitionCount))
	require(t.Duration >= 0, "duration", t.Duration, "at least 0")
	require(t.Concurrency > 0, "concurrency", t.Concurrency, "at least 1")
	require(t.MaxInFlight > 0, "max-in-flight", t.MaxInFlight, "at least 1")
	require(t.PayloadBytes >= 0 && t.PayloadBytes <= record.MaxPayloadBytes,
		"payload-bytes", t.PayloadBytes, fmt.Sprintf("0 to %d", record.MaxPayloadBytes))
	require(t.BatchSize > 0 && t.BatchSize <= record.MaxBatchSize, "batch-size", t.BatchSize,
		fmt.Sprintf("1 to %d", record.MaxBatchSize))
	require(t.SearchK > 0 && t.SearchK <= record.MaxResultCount, "k", t.SearchK, fmt.Sprintf("1 to %d", record.MaxResultCount))
	require(c.RecallQueryCount >= 0, "recall-queries", c.RecallQueryCount, "at least 0")
	require(c.ReadBackFraction >= 0 && c.ReadBackFraction <= 1, "read-back-fraction", c.ReadBackFraction, "0 to 1")
	require(c.SearchOnlyDuration >= 0, "search-only-duration", c.SearchOnlyDuration, "at least 0")
	require(c.WriteTimeout > 0 && c.WriteTimeout <= client.MaxWriteTimeout, "write-timeout", c.WriteTimeout,
		"above 0 and at most "+client.MaxWriteTimeout.String())
	require(!c.PagesByClass || c.PagesDuration > 0, "pages-duration", c.PagesDuration, "above 0 with --pages-by-class")
	require(c.PagesDuration == 0 ||
		c.PagesDuration > 0 && c.PartitionCount == 1 && c.RecallQueryCount > 0 && c.MatrixCellDuration == 0,
		"pages-duration", c.PagesDuration, "at least 0, with at least 1 of --recall-queries, and no --partition or --matrix")
	require(c.SettleTimeout > 0, "settle-timeout", c.SettleTimeout, "above 0")
	require(c.MatrixCellDuration == 0 ||
		!c.hasRunPhase() && !c.RecallAfterLoad && c.PartitionCount == 1 && c.RecallQueryCount > 0, "matrix", true,
		"at least 1 of --recall-queries, and no --duration, purge, fault, --recall-after-load or --partition with it")

	withinRun := fmt.Sprintf("0 to --duration (%s)", t.Duration)
	if c.Burst.Factor != 0 {
		require(c.Burst.Factor >= 1 && c.Burst.Factor <= 1000, "burst-factor", c.Burst.Factor, "1 to 1000")
		require(!t.ClosedLoop && t.Rates.Changes > 0, "burst-factor", c.Burst.Factor,
			"a --rate above 0 and no --closed-loop with it")
		require(c.Burst.Start >= 0 && c.Burst.Start < t.Duration, "burst-start", c.Burst.Start, withinRun)
		require(c.Burst.Length > 0 && c.Burst.Start+c.Burst.Length <= t.Duration, "burst-length", c.Burst.Length,
			"above 0, ending within --duration")
	}
	require(c.Purge.Fraction >= 0 && c.Purge.Fraction <= 1, "purge-fraction", c.Purge.Fraction, "0 to 1")
	if starts := c.Purge.Starts; len(starts) > 0 {
		require(c.Purge.Fraction != 0, "purge-fraction", 0, "above 0 with --purge-start")
		require(len(starts) <= workload.MaxPurgeCount && slices.IsSorted(starts) && starts[0] >= 0 &&
			slices.Max(starts) <= t.Duration,
			"purge-start", starts, fmt.Sprintf("at most %d ascending times from %s", workload.MaxPurgeCount, withinRun))
	}
	require(c.WindowLength == 0 || c.WindowLength >= time.Second && c.WindowLength <= t.Duration && c.PartitionCount == 1,
		"window", c.WindowLength, fmt.Sprintf("1s to --duration (%s), and no --partition", t.Duration))
	for _, event := range c.Events {
		require(event.Start < event.End && event.End <= t.Duration, "period", event, "two ascending times from "+withinRun)
	}
	if steps := c.SearchSteps; len(steps.Rates) > 0 {
		require(slices.IsSorted(steps.Rates) && steps.Rates[0] > 0 && slices.Max(steps.Rates) <= maxRate,
			"search-steps", steps.Rates, "ascending rates above 0 and at most 100000000")
		require(steps.Duration > 0, "step-duration", steps.Duration, "above 0")
	}
	for _, fault := range c.Faults {
		require(fault.Time >= 0 && fault.Time <= t.Duration, string(fault.Kind), fault.Node+"@"+fault.Time.String(),
			"a time from "+withinRun)
		require(fault.Downtime >= 0, "kill-downtime", fault.Downtime, "at least 0")
	}
	return errors.Join(problems...)
}
