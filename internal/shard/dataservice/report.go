package dataservice

import (
	"context"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/divergence"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	sampleLifetime = 200 * time.Millisecond
	// A read takes at least waitsPerRead times the mean wait of a runnable goroutine, because its messages also wait
	// in the sockets until a run queue is empty.
	waitsPerRead = 48
	// Those waits count in proportion as the use of the processors rises from busyProcessorUse to all.
	busyProcessorUse = 0.8
)

// nodeSample holds the measurements that are too costly to take for each report.
type nodeSample struct {
	time time.Time
	load store.Load
	// getUsage measures on first use, because admission does not need it.
	getUsage func() process.Usage
}

func (s *Service) getSample() *nodeSample {
	sample := s.sample.Load()
	if sample == nil || time.Since(sample.time) > sampleLifetime {
		sample = &nodeSample{time.Now(), s.config.Store.GetLoad(), sync.OnceValue(process.GetUsage)}
		s.sample.Store(sample)
	}
	return sample
}

// estimateSchedulerDelay returns how long reads wait for processors outside the scan queue. It omits the waits beside
// idle processors, such as those for a busy host, which fewer writes would not shorten.
func (s *Service) estimateSchedulerDelay(data *Data) time.Duration {
	if s.config.GetProcessorUse == nil || !data.Replicas.HasRecentRead() {
		return 0
	}
	saturation := min(max(float64(s.config.GetProcessorUse())-busyProcessorUse, 0)/(1-busyProcessorUse), 1)
	return time.Duration(saturation * waitsPerRead * float64(s.schedulerDelay.GetMean()))
}

// GetReport implements peerpb.DataServer.
func (s *Service) GetReport(ctx context.Context, _ *peerpb.GetReportRequest) (*peerpb.NodeReport, error) {
	if data := s.data.Load(); data != nil {
		release, err := s.descriptions.waitForRoom(ctx, len(data.Replicas.List()))
		if err != nil {
			return nil, err
		}
		defer release()
	}
	report, usage := s.newReport(), s.getSample().getUsage()
	report.MemoryBytes, report.PeakMemoryBytes = usage.ResidentBytes, usage.PeakResidentBytes
	if s.config.CompleteReport != nil {
		s.config.CompleteReport(report)
	}
	return report, nil
}

func (s *Service) newReport() *peerpb.NodeReport {
	sample := s.getSample()
	report := &peerpb.NodeReport{
		Node:             uint64(s.config.Transport.NodeID()),
		MemoryLimitBytes: uint64(s.config.MemoryLimit),
		CpuSeconds:       process.GetCPUTime().Seconds(), DiskBytes: sample.load.DiskBytes,
		UnixSeconds: time.Now().Unix(), WrittenBytes: process.GetWrittenBytes(),
	}
	data := s.data.Load()
	if data == nil {
		report.DiskFull = s.config.GetDiskWindow() <= 0
		return report
	}
	// The statuses come first, so that the free memory and disk reflect at least their weights and fields.
	replicas, fieldStatus := data.Replicas.List(), data.Builder.GetFieldStatus()
	statuses := make([]shard.IndexStatus, len(replicas))
	for i, replica := range replicas {
		statuses[i] = replica.GetIndexStatus()
	}
	replicaBytes := memory.ComputeReplicaBytes(s.config.MemoryLimit, len(replicas))
	stats := data.Builder.GetIndexStatsLeaving(replicaBytes)
	diskWindow := max(s.config.GetDiskWindow(), 0)
	report.DiskFull = diskWindow == 0
	report.RecordCapacity, report.TombstoneCount = uint64(stats.RecordCapacity), uint64(stats.TombstoneCount)
	report.IndexedRecordCount, report.RowBytes = uint64(stats.RowCount), uint64(stats.RowBytes)
	report.UsedKeywordBytes = uint64(stats.UsedKeywordBytes)
	// Fewer writes would not shorten a stall that has another cause than busy processors, such as a disk flush.
	report.ApplyDelayUs = min(data.Replicas.GetApplyDelay(), s.schedulerDelay.GetP99()).Microseconds()
	report.ScanDelayUs = s.scans.delay.GetDelay(time.Now()).Microseconds()
	report.SchedulerDelayUs = s.estimateSchedulerDelay(data).Microseconds()
	report.LacksCells, report.SearchRecall = stats.LacksCells, findLowestRecall(data.Builder.ListRecallStats())
	report.BackfillBlockedReason = fieldStatus.BlockedReason
	if stats.RecordCapacity > 0 {
		report.CompleteFields = new(uint64(fieldStatus.Complete))
	}
	report.KeywordsFull, report.IsOvercommitted = stats.AreKeywordsFull(), stats.IsOvercommitted

	// During a restore, the replicas' limits apply only to the records of the backup.
	isRestoring := data.Replicas.IsRestoring()
	if isRestoring {
		stats = data.Builder.GetRestoreStats(replicaBytes)
	}
	// Keys are hashed, so a shard's share of records and of work follows its range.
	totalFraction, workRates := 0.0, data.Builder.GetWorkRates()
	freeCount := stats.RecordCapacity
	for _, replica := range replicas {
		totalFraction += replica.GetState().Range.Fraction()
		freeCount -= int(replica.GetState().RecordCount)
	}
	for i, replica := range replicas {
		state, status := replica.GetState(), statuses[i]
		share := state.Range.Fraction() / totalFraction
		report.CommitDurationMs = max(report.CommitDurationMs, uint64(replica.GetCommitDuration().Milliseconds()))
		report.LeadsSaturatedShard = report.LeadsSaturatedShard || replica.IsSaturated()
		load := admission.Load{
			LagBound: data.LagBound, Lag: status.Lag, CompactionDebt: sample.load.CompactionDebt, ReplicaCount: len(replicas),
			DrainRate: min(share*data.Builder.GetDrainRate(), replica.GetApplyRate()), WorkRates: workRates.Scale(share),
		}
		workWindow := admission.ComputeWorkWindow(load)
		limits := stats.ComputeShardLimits(share, isRestoring, int(state.RecordCount)+freeCount)
		report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{
			Shard: describeShard(replica), Serving: status.Serving, IndexLagMs: uint64(status.Lag.Milliseconds()),
			RecordCount: state.RecordCount, HasSourceVersions: state.Markers.HasSourceVersions,
			IndexedWeight: status.IndexedWeight, WeightWindow: admission.ComputeWindow(load), DrainRate: load.DrainRate,
			IndexFull: status.IndexFull, EntryVersion: statemachine.EntryVersion, WorkWindows: workWindow[:],
			Diverged: replica.GetVerdict() == divergence.Diverged, Disputed: replica.GetVerdict() == divergence.Disputed,
			RecordLimit: limits.RecordLimit, KeywordWindow: limits.KeywordWindow, KeywordBytes: limits.KeywordBytes,
			RemovingEmbeddings: state.EmbeddingDrop.IsBehind(data.Builder.GetSchema()), Rebuilding: status.Rebuilding,
			DiskWindow: new(uint64(share * float64(diskWindow))),
		})
	}
	if nodes := s.exchange.backfillingNodes.Load(); nodes != nil && len(*nodes) > 0 {
		newPeerEstimator(data, report).restrictOwnReport(*nodes)
	}
	return report
}
