package node

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/coordinator"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const diskSampleLifetime = time.Second

// completeReport adds what only the whole node knows.
func (n *node) completeReport(report *peerpb.NodeReport) {
	report.RefusalCounts = n.metrics.GetRefusalCounts()
	report.BuildVersion, report.Load = uint32(version.Current), n.load.Load()
	report.SlowCause, report.UtilizationPercent = n.getSlowCause(), n.utilizationPercent.Load()
	report.DiskBytes += n.logAndCheckpointBytes.Get()
	report.DiskCapacityBytes = uint64(n.disk.GetCapacity(int64(report.DiskBytes)))
	report.SpareDiskBytes = new(uint64(max(n.disk.GetSpareBytes(diskspace.ClientWrites), 0)))
	report.RecordBytes = n.store.EstimateLiveBytes(1)
	if started := n.coordinator.Load(); started != nil {
		started.CompleteReport(report)
	}
	groups := []membership.GroupID{metadata.MetadataGroup}
	for _, replica := range report.Replicas {
		groups = append(groups, membership.GroupID(replica.GetShard().GetId()))
	}
	for _, id := range groups {
		if group := n.host.GetGroup(id); group != nil && group.GetStatus().IsFenced {
			report.FencedGroups = append(report.FencedGroups, uint64(id))
		}
	}
	confirmation := n.host.GetConfirmationStatus()
	report.RequiresRecovery, report.ConfirmationPending = confirmation.RequiresRecovery, confirmation.IsPending
	report.ResumeRefusal = n.describeResumeRefusal(n.appliedState.Load(), confirmation)
	report.LacksLocalStamp = n.runDirectory.LacksStamp()
	report.AwaitedVoters = transport.ConvertIDs[uint64](confirmation.Awaited)
	report.RunningVoters = transport.ConvertIDs[uint64](confirmation.Running)
}

func (n *node) getMetricsState(queries *coordinator.Coordinator) (metrics.NodeState, error) {
	report, err := n.service.GetReport(context.Background(), &peerpb.GetReportRequest{})
	result := metrics.NodeState{Report: report, IsReady: n.checkReady() == nil, RunningPurges: map[uint64]uint64{}}
	result.BatchMessageCount, result.BatchedCallCount = n.transport.CountBatches()
	result.ForwardedQueryCount, result.RepeatedQueryCount = queries.CountForwardedQueries()
	if state := n.cluster.GetState(); state != nil {
		result.LagBound, result.ReplicaCount, result.ShardCount = state.LagBound, state.ReplicaCount, len(state.Shards)
		result.IsUpgradePending = !state.IsFinalized()
		for _, job := range state.Purges {
			if job.State == metadata.PurgeRunning && !job.IsUpdate {
				result.RunningPurges[job.ID] = job.DeletedCount
			}
		}
	}
	if data := n.data.Load(); data != nil {
		result.LastDivergenceTime = data.Replicas.GetLastDivergenceTime()
		result.IndexedVectors, result.RecallStats = data.Builder.CountVectors(), data.Builder.ListRecallStats()
		result.ShortCodeShares = data.Builder.ListShortCodeShares()
	}
	return result, err
}
