package bench

import (
	"context"
	"encoding/json"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/test/testtier"
)

func newTestConfig(t *testing.T, cluster *fakeCluster) Config {
	mix, err := workload.FindMix("churn")
	require.NoError(t, err)
	return Config{
		Client: client.Config{Endpoints: []string{cluster.endpoint}}, Progress: io.Discard,
		Dataset: "clustered", ReadBackFraction: 1,
		Seed: 1, RecordCount: 300, PartitionCount: 1, RecallQueryCount: 3, WriteTimeout: time.Minute, SettleTimeout: time.Minute,
		Traffic: Traffic{
			Mix: mix, Duration: 500 * time.Millisecond, Rates: workload.Rates{Changes: 1000, Searches: 50, Queries: 50, Reads: 200},
			Concurrency: 4, MaxInFlight: 1000, BatchSize: 10, SearchK: 10, ProbeRate: 10,
		},
	}
}

func TestCorrectClusterHasNoViolation(t *testing.T) {
	testtier.RequireIntegration(t)
	cluster := startFakeCluster(t, noDefect)
	// The second benchmark deletes the records of the first.
	for _, byClient := range []bool{false, true} {
		config := newTestConfig(t, cluster)
		config.Burst = Burst{Factor: 3, Start: 100 * time.Millisecond, Length: 100 * time.Millisecond}
		config.Purge = PurgeSchedule{
			Fraction: 0.2, Starts: []time.Duration{0, 300 * time.Millisecond}, ByClient: byClient, Nearest: byClient,
		}
		config.RecallAfterLoad, config.SearchOnlyDuration = true, 100*time.Millisecond
		report, err := Run(t.Context(), config)
		require.NoError(t, err)
		require.Empty(t, report.Violations)

		require.EqualValues(t, 300, report.Load.ChangeCount)
		writes := report.Run.Total.Requests[writeRequest]
		require.InDelta(t, 700, writes.Succeeded+writes.Refused, 30)
		require.Zero(t, writes.Failed+writes.Unsent)
		require.GreaterOrEqual(t, report.Run.Total.Seconds, config.Traffic.Duration.Seconds())
		require.Len(t, report.Purges, 2)
		require.Positive(t, report.Run.PurgedCount)
		require.EqualValues(t, report.Verify.RecordCount, report.ReadBack.LiveCount)
		require.Len(t, report.Recall, 32)
		require.Len(t, report.RecallUnderLoad, len(workload.MixClasses))
		for _, result := range slices.Concat(report.Recall, report.RecallAfterLoad, report.RecallUnderLoad) {
			if result.Recall != nil {
				require.Positive(t, result.SearchCount, result.Class)
				require.Equal(t, 1.0, *result.Recall, result.Class)
			}
		}
		isUnmeasured := func(result RecallResult) bool { return result.Recall == nil }
		require.GreaterOrEqual(t, len(slices.DeleteFunc(slices.Clone(report.RecallAfterLoad), isUnmeasured)), 20,
			"measured classes")
		require.NotNil(t, report.Recall[0].Recall)
		_, err = json.Marshal(report)
		require.NoError(t, err)
		var table strings.Builder
		require.NoError(t, report.WriteTable(&table))
		require.Regexp(t, `category 0.01% +3 +not measured`, table.String())
	}
}

func TestPlantedDefectsAreViolations(t *testing.T) {
	testtier.RequireIntegration(t)
	for defect, expected := range map[defect]string{
		losesEdits: "stale", ignoresDeletes: "deleted", omitsFromIndex: "lag bound exceeded", exceedsMemoryLimit: "peak RSS",
		failsVerify: "inconsistent",
	} {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			report, err := Run(t.Context(), newTestConfig(t, startFakeCluster(t, defect)))
			require.NoError(t, err)
			require.False(t, report.IsValid)
			require.Contains(t, strings.Join(report.Violations, "\n"), expected)
		})
	}
}

func TestPartitionsShareTotalsAndMeasureRecall(t *testing.T) {
	testtier.RequireIntegration(t)
	cluster := startFakeCluster(t, skipsNearest)
	reports := make([]*Report, 2)
	config := newTestConfig(t, cluster)
	config.PartitionCount, config.Traffic.ProbeRate, config.Traffic.ClosedLoop = 2, 0, true
	var drivers errgroup.Group
	for partition := range reports {
		config := config
		config.Partition, config.Purge = partition, PurgeSchedule{Fraction: 0.2, Starts: []time.Duration{0}}
		drivers.Go(func() (err error) {
			reports[partition], err = Run(t.Context(), config)
			return err
		})
	}
	require.NoError(t, drivers.Wait())
	require.Equal(t, reports[0].Run.RequestSummary, reports[1].Run.RequestSummary)
	require.Equal(t, reports[0].Purges, reports[1].Purges)
	for _, report := range reports {
		require.Empty(t, report.Violations)
		require.EqualValues(t, 300, report.Load.ChangeCount)
		require.Equal(t, report.Run.ChangeCount, report.Run.Total.Requests[writeRequest].Succeeded)
		require.InDelta(t, 0.8, *report.Recall[0].Recall, 0.07)
		require.False(t, report.IsValid)
	}
	_, err := Run(t.Context(), config)
	require.ErrorContains(t, err, "earlier benchmark")
}

func TestDriversExchangeValuesAboveThePayloadLimitAndShareFindings(t *testing.T) {
	config := newTestConfig(t, startFakeCluster(t, noDefect))
	clients, err := openClients(config.Client)
	require.NoError(t, err)
	defer clients.close()
	sent := []string{strings.Repeat("a", 3*record.MaxPayloadBytes), ""}
	concurrent.RunParallel(len(sent), func(partition int) {
		r := &runner{config: Config{Partition: partition, PartitionCount: len(sent)}, clients: clients}
		received, err := exchangeValues(t.Context(), r, "large", sent[partition])
		assert.NoError(t, err)
		assert.Equal(t, sent, received)

		r.report = Report{ViolationCount: int64(partition), UnresolvedCount: 2}
		assert.NoError(t, r.sumFindings(t.Context()))
		assert.Equal(t, Report{ViolationCount: 1, UnresolvedCount: 4}, r.report)
	})
}

func TestEventsArePeriodsAndStepsRaiseTheSearchRate(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newTestConfig(t, startFakeCluster(t, noDefect))
	config.Events = make([]Event, 1)
	require.ErrorContains(t, config.Events[0].UnmarshalText([]byte("slow@1s")), "NAME@START-END")
	require.NoError(t, config.Events[0].UnmarshalText([]byte("slow@0s-500ms")))
	config.SearchSteps = SearchSteps{Rates: []float64{100_000, 200_000}, Duration: 10 * time.Millisecond}
	config.Traffic.MaxInFlight = 1
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.True(t, slices.ContainsFunc(report.Run.Periods, func(p Period) bool { return p.Name == "slow" }))
	require.Len(t, report.SearchSteps, 1, "unsent searches end the steps")
	searches := report.SearchSteps[0].Total.Requests[searchRequest]
	require.EqualValues(t, 1000, searches.Succeeded+searches.Refused+searches.Unsent)
	require.False(t, report.SearchSteps[0].IsValid)

	config.StartTime = time.Now()
	_, err = Run(t.Context(), config)
	require.ErrorContains(t, err, "--start-time passed")
}

func TestCPUPerChangeExcludesEarlierPhases(t *testing.T) {
	config := newTestConfig(t, startFakeCluster(t, noDefect))
	config.Traffic.ProbeRate = 0
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.InDelta(t, 1, report.Load.CPUMicrosecondsPerChange, 1e-6)
	require.InDelta(t, 1, report.Run.CPUMicrosecondsPerChange, 1e-6)
	require.InDelta(t, 100, report.Run.WrittenBytesPerChange, 1e-6)
}

func TestEmptyLoadDoesNotWaitForEarlierWork(t *testing.T) {
	cluster := startFakeCluster(t, noDefect)
	cluster.mutex.Lock()
	cluster.tombstoneCount = 7
	cluster.mutex.Unlock()
	config := newTestConfig(t, cluster)
	config.RecordCount, config.RecallQueryCount, config.Traffic.Duration = 0, 0, 0
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 7, report.Load.RemainingTombstoneCount)
	require.Less(t, report.Load.SettleSeconds, config.SettleTimeout.Seconds())
}

func TestRecallUnderLoadDetectsSkippedNeighbors(t *testing.T) {
	testtier.RequireIntegration(t)
	config := newTestConfig(t, startFakeCluster(t, skipsNearest))
	config.RecallQueryCount, config.Traffic.Rates = 20, workload.Rates{Changes: 100, Searches: 400}
	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.InDelta(t, 0.8, *report.RecallUnderLoad[0].Recall, 0.07)
}

func TestModelFileReusesTheListings(t *testing.T) {
	testtier.RequireIntegration(t)
	cluster := startFakeCluster(t, noDefect)
	config := newTestConfig(t, cluster)
	config.ModelFile = filepath.Join(t.TempDir(), "model")
	config.Purge = PurgeSchedule{Fraction: 0.2, Starts: []time.Duration{0}}
	_, err := Run(t.Context(), config)
	require.NoError(t, err)

	// An interrupted run leaves writes unresolved.
	config.RecordCount, config.Purge = 0, PurgeSchedule{}
	interrupted := config
	interrupted.Traffic.ClosedLoop, interrupted.Traffic.Duration = true, time.Hour
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted.Progress = cancelingWriter(cancel)
	_, err = Run(ctx, interrupted)
	require.ErrorIs(t, err, context.Canceled)

	report, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Zero(t, report.Load.ChangeCount)
	require.Greater(t, report.ReadBack.LiveCount, int64(100))

	config.Client.Endpoints = []string{startFakeCluster(t, noDefect).endpoint}
	_, err = Run(t.Context(), config)
	require.ErrorContains(t, err, "the cluster holds 0 listings")
	config.Seed++
	_, err = Run(t.Context(), config)
	require.ErrorContains(t, err, "Seed:1")
}

// cancelingWriter cancels a context at the first progress line.
type cancelingWriter context.CancelFunc

func (cancel cancelingWriter) Write(line []byte) (int, error) {
	cancel()
	return len(line), nil
}

func TestClusterWithOtherRecordsIsRefused(t *testing.T) {
	cluster := startFakeCluster(t, noDefect)
	connection, err := client.New(client.Config{Endpoints: []string{cluster.endpoint}})
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Put(t.Context(), &lagboundv1.PutRequest{Id: "b0-0-0", Payload: "1"})
	require.NoError(t, err)

	_, err = Run(t.Context(), newTestConfig(t, cluster))
	require.ErrorContains(t, err, "1 records that the benchmark did not write")
	response, err := connection.Get(t.Context(), &lagboundv1.GetRequest{Id: "b0-0-0"})
	require.NoError(t, err)
	require.Equal(t, "1", response.GetRecord().GetPayload())
}

func TestNodeUsageAccumulatesAcrossRestarts(t *testing.T) {
	var usage NodeUsage
	for _, status := range []*lagboundv1.NodeStatus{
		{CpuSeconds: 2, PeakMemoryBytes: 5}, {CpuSeconds: 10, PeakMemoryBytes: 9},
		{CpuSeconds: 1, PeakMemoryBytes: 3}, {CpuSeconds: 4},
	} {
		usage.addStatus(status)
	}
	require.Equal(t, NodeUsage{CPUSeconds: 14, PeakMemoryBytes: 9, RestartCount: 1, processCPUSeconds: 4}, usage)
}

func TestOpenLoopKeepsItsScheduleWhileRequestsBlock(t *testing.T) {
	// The schedule is in the past, so every request is due at once.
	start, released := time.Now().Add(-time.Hour), make(chan struct{})
	var offsetSum atomic.Int64
	skippedCount := 0
	openLoop{
		start: start, duration: 10 * time.Second, rate: 1, maxInFlight: 4, burst: Burst{
			Factor: 2, Start: 2 * time.Second, Length: 3 * time.Second,
		},
		send: func(scheduled time.Time) {
			offsetSum.Add(int64(scheduled.Sub(start)))
			<-released
		},
		skip: func() {
			if skippedCount++; skippedCount == 9 {
				close(released)
			}
		},
	}.run(t.Context())
	require.Equal(t, 9, skippedCount)
	require.Equal(t, (0+1000+2000+2500)*time.Millisecond, time.Duration(offsetSum.Load()))
}

func TestRunCountsOnlyWithinEveryLimit(t *testing.T) {
	for expectedName, exceedLimit := range map[string]func(*Report){
		"":             func(*Report) {},
		"no violation": func(r *Report) { r.ViolationCount++ },
		"recall@10":    func(r *Report) { r.Recall[0].Recall = new(0.949) },
		"recall@10 >=": func(r *Report) { r.RecallUnderLoad = []RecallResult{{Class: "without samples"}} },
		"refused": func(r *Report) {
			r.Run.Total.Requests[readRequest] = RequestStats{Counts: Counts{Succeeded: 998, Unsent: 2}}
		},
		"search p99":       func(r *Report) { delete(r.Run.Total.Requests, searchRequest) },
		"max_index_lag_ms": func(r *Report) { r.Run.Total.MaxServerLagMs++ },
		"tombstones":       func(r *Report) { r.Run.RemainingTombstoneCount++ },
	} {
		report := &Report{
			Environment: Environment{LagBoundMs: 5000}, Recall: []RecallResult{{Recall: new(0.95)}},
			Run: &WritePhase{RequestSummary: RequestSummary{Total: Period{MaxServerLagMs: 5000, Requests: map[string]RequestStats{
				searchRequest: {Counts: Counts{Succeeded: 999, Refused: 1}, P99Ms: 150},
			}}}},
		}
		exceedLimit(report)
		for _, condition := range report.evaluateConditions() {
			require.Equal(t, expectedName == "" || !strings.HasPrefix(condition.Name, expectedName), condition.IsMet, condition.Name)
		}
	}
}
