package bench

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// pollInterval separates the checks of a condition that the driver waits for.
const pollInterval = 100 * time.Millisecond

// measurement is the cluster's state at the start of a phase.
type measurement struct {
	recorder *recorder
	start    time.Time
	sample   *ClusterSample
}

// beginMeasurement waits for the other drivers, and starts the phase's clock.
func (r *runner) beginMeasurement(ctx context.Context) (measurement, error) {
	recorder := r.recorder.Load()
	if _, err := r.sumOverPartitions(ctx, recorder.phase+"-start", 0); err != nil {
		return measurement{}, err
	}
	sample, err := r.monitor.sampleStatus(ctx)
	if err != nil {
		return measurement{}, err
	}
	recorder.restartClock()
	return measurement{recorder, time.Now(), sample}, nil
}

// summarizeWrites waits until the changes of every driver are searchable.
func (r *runner) summarizeWrites(ctx context.Context, m measurement) (*WritePhase, error) {
	changeCount, err := r.sumOverPartitions(ctx, m.recorder.phase+"-changes", m.recorder.computeStats(writeRequest).Succeeded)
	if err != nil {
		return nil, err
	}
	if err := r.waitUntilSearchable(ctx); err != nil {
		return nil, err
	}
	seconds := time.Since(m.start).Seconds()
	return &WritePhase{
		ChangeCount: changeCount, SecondsUntilSearchable: seconds, ChangesPerSecond: divide(float64(changeCount), seconds),
	}, nil
}

// waitUntilSearchable returns when the indexes cover every acknowledged change.
func (r *runner) waitUntilSearchable(ctx context.Context) error {
	request := &lagboundv1.CountRequest{
		Filter: client.Filter{workload.SellerField: client.Equal("none")}, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
	}
	// Endpoints select different replicas. One that fails is down or recovering,
	// and the call with retries below does not depend on it.
	var counts sync.WaitGroup
	for _, endpoint := range r.clients.byEndpoint {
		counts.Go(func() { _, _ = endpoint.Count(ctx, request) })
	}
	counts.Wait()
	ctx, cancel := context.WithTimeout(ctx, r.config.SettleTimeout)
	defer cancel()
	if _, err := r.clients.retrying.Count(ctx, request); err != nil {
		return fmt.Errorf("wait for the indexes: %w", err)
	}
	return nil
}

// finishWrites summarizes the requests, waits until tombstones are reclaimed, and
// divides the CPU time since the start of the phase by its changes. A phase without changes waits for nothing.
func (r *runner) finishWrites(ctx context.Context, m measurement, phase *WritePhase) (err error) {
	phase.RequestSummary, err = r.summarizeRequests(ctx, m.recorder)
	if err != nil {
		return err
	}
	r.beginPhase("settle")
	for start := time.Now(); ; concurrent.Sleep(ctx, pollInterval) {
		sampleStart := time.Now()
		sample, err := r.monitor.sampleStatus(ctx)
		if err != nil {
			return err
		}
		// A replica that still lacks a change of the phase lags by more than the time since its end.
		hasBacklog := int64(sample.MaxIndexLagMs) > sampleStart.Sub(start).Milliseconds()
		isSettled := !hasBacklog && sample.TombstoneCount == 0 && sample.RecoveringReplicaCount == 0
		if isSettled || phase.ChangeCount+phase.PurgedCount == 0 || time.Since(start) > r.config.SettleTimeout {
			phase.SettleSeconds, phase.RemainingTombstoneCount = time.Since(start).Seconds(), sample.TombstoneCount
			phase.CPUSeconds = sample.CPUSeconds - m.sample.CPUSeconds
			phase.WrittenBytes = sample.WrittenBytes - m.sample.WrittenBytes
			phase.WrittenBytesPerChange = divide(float64(phase.WrittenBytes), float64(phase.ChangeCount+phase.PurgedCount))
			phase.CPUMicrosecondsPerChange = divide(1e6*phase.CPUSeconds, float64(phase.ChangeCount+phase.PurgedCount))
			return nil
		}
	}
}

// runLoad creates the initial listings as fast as the cluster admits them.
func (r *runner) runLoad(ctx context.Context) error {
	m, err := r.beginMeasurement(ctx)
	if err != nil {
		return err
	}
	recordCount := (r.config.RecordCount + r.config.PartitionCount - 1 - r.config.Partition) / r.config.PartitionCount
	missingCount := recordCount - int(r.model.GetLiveCount())
	probeContext, stopProbes := context.WithCancel(ctx)
	var probes sync.WaitGroup
	probes.Go(func() { r.runProbes(probeContext, ctx, math.MaxInt64) })
	allocate := func(first, end int) []workload.Identity { return r.model.AllocateIdentities(end - first) }
	err = r.processByShard(ctx, missingCount, allocate, func() batchProcessor { return r.newLoader(ctx) })
	stopProbes()
	if err == nil {
		r.report.Load, err = r.summarizeWrites(ctx, m)
	}
	probes.Wait()
	if err != nil {
		return err
	}
	return r.finishWrites(ctx, m, r.report.Load)
}

// runTraffic runs the foreground load with its burst, purges and faults.
func (r *runner) runTraffic(ctx context.Context) error {
	limitGarbage()
	if err := r.waitForStartTime(ctx); err != nil {
		return err
	}
	m, err := r.beginMeasurement(ctx)
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	r.startWindows(groupContext, group, m.start)
	r.startReads(groupContext, group, m.start, &r.config.Traffic)
	r.startEvents(groupContext, group, m)
	group.Go(func() error { return r.runPurges(groupContext, m.start) })
	group.Go(func() error { return r.runFaults(groupContext, m.start) })
	group.Go(func() (err error) {
		r.runWrites(groupContext, m.start, &r.config.Traffic, r.config.Burst)
		r.report.Run, err = r.summarizeWrites(groupContext, m)
		return err
	})
	err = group.Wait()
	if log := r.windows.Swap(nil); log != nil && r.report.Run != nil {
		r.report.Windows = log.computeWindows(r.config.WindowLength, r.config.Traffic.Duration, r.config.Burst)
		evaluateWindows(r.report.Windows, r.report.Environment.LagBoundMs)
	}
	if err != nil {
		return err
	}
	if err := r.mergePurges(ctx); err != nil {
		return err
	}
	// The tombstone count is final only once the last purge has reached the indexes.
	if err := r.waitUntilSearchable(ctx); err != nil {
		return err
	}
	return r.finishWrites(ctx, m, r.report.Run)
}

// startWindows begins the log of the run's windows, and samples the readiness of a local cluster in group.
func (r *runner) startWindows(ctx context.Context, group *errgroup.Group, start time.Time) {
	if r.config.WindowLength == 0 {
		return
	}
	log := &windowLog{start: start}
	r.windows.Store(log)
	group.Go(func() error {
		for r.config.Local != nil && time.Since(start) < r.config.Traffic.Duration && concurrent.Sleep(ctx, sampleInterval/2) {
			log.recordHealth(0, r.config.Local.countUnreadyNodes(ctx))
		}
		return nil
	})
}

func (r *runner) runWrites(ctx context.Context, start time.Time, traffic *Traffic, burst Burst) {
	if traffic.ClosedLoop {
		runClosedLoop(ctx, traffic.Concurrency, start.Add(traffic.Duration), func() {
			if outcome := r.sendChanges(ctx, time.Now()); outcome.err != nil {
				concurrent.Sleep(ctx, max(minRetryDelay, outcome.retryAfter))
			}
		})
		return
	}
	openLoop{
		start: start, duration: traffic.Duration, rate: traffic.Rates.Changes / float64(traffic.BatchSize),
		burst: burst, maxInFlight: traffic.MaxInFlight,
		send: func(scheduled time.Time) { r.sendChanges(ctx, scheduled) },
		skip: func() { r.beginRequest(writeRequest, time.Now()).finish(Counts{Unsent: int64(traffic.BatchSize)}) },
	}.run(ctx)
}

// startReads runs searches, queries, key reads and probes in group.
func (r *runner) startReads(ctx context.Context, group *errgroup.Group, start time.Time, traffic *Traffic) {
	startLoop := func(requestType string, rate float64, send sendFunc) {
		group.Go(func() error {
			openLoop{
				start: start, duration: traffic.Duration, rate: rate, maxInFlight: traffic.MaxInFlight,
				send: func(scheduled time.Time) { _ = send(ctx, r.clients.newTarget(requestType), scheduled) }, // The error is recorded.
				skip: func() { r.beginRequest(requestType, time.Now()).finish(Counts{Unsent: 1}) },
			}.run(ctx)
			return nil
		})
	}
	startLoop(searchRequest, traffic.Rates.Searches, r.sendMixedSearch)
	startLoop(textRequest, traffic.Rates.TextSearches, r.newPageSender(workload.TextClasses...))
	startLoop(pageRequest, traffic.Rates.Pages, r.newPageSender(workload.PageClasses...))
	startLoop(queryRequest, traffic.Rates.Queries, r.sendQuery)
	startLoop(readRequest, traffic.Rates.Reads, r.sendKeyRead)
	group.Go(func() error {
		r.runProbes(ctx, ctx, traffic.Duration)
		return nil
	})
}

// runReadsOnly measures the capacity and CPU cost of unfiltered searches, the search mix and field queries.
func (r *runner) runReadsOnly(ctx context.Context) (err error) {
	r.report.SearchOnly, err = r.measureReads(ctx, searchRequest, r.sendSearch)
	if err != nil {
		return err
	}
	r.beginPhase("search-mix-only")
	r.report.SearchMixOnly, err = r.measureReads(ctx, searchRequest, r.sendMixedSearch)
	if err != nil {
		return err
	}
	r.beginPhase("query-only")
	r.report.QueryOnly, err = r.measureReads(ctx, queryRequest, r.sendQuery)
	return err
}

func (r *runner) measureReads(ctx context.Context, requestType string, send sendFunc) (*SearchPhase, error) {
	m, err := r.beginMeasurement(ctx)
	if err != nil {
		return nil, err
	}
	runClosedLoop(ctx, r.config.Traffic.Concurrency, m.start.Add(r.config.SearchOnlyDuration), func() {
		_ = send(ctx, r.clients.newTarget(requestType), time.Now()) // The error is recorded.
	})
	summary, err := r.summarizeRequests(ctx, m.recorder)
	if err != nil {
		return nil, err
	}
	sample, err := r.monitor.sampleStatus(ctx)
	if err != nil {
		return nil, err
	}
	total := summary.Total
	readCount := total.Requests[requestType].Succeeded
	return &SearchPhase{
		SearchCount: readCount, SearchesPerSecond: divide(float64(readCount), total.Seconds),
		Requests:                 total.Requests[requestType],
		CPUMicrosecondsPerSearch: divide(1e6*(sample.CPUSeconds-m.sample.CPUSeconds), float64(readCount)),
	}, nil
}
