package node

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/diskspace"
	"github.com/lagbound/lagbound/internal/control/cluster"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const diskSampleLifetime = time.Second

// diskSample is the size of the files outside the base store.
type diskSample struct {
	time       time.Time
	byteCount  uint64
	spareBytes int64
}

// completeReport adds what only the whole node knows.
func (n *node) completeReport(report *peerpb.NodeReport) {
	report.RefusalCounts = n.metrics.GetRefusalCounts()
	report.SlowCause = n.getSlowCause()
	sample := n.diskSample.Load()
	if sample == nil || time.Since(sample.time) > diskSampleLifetime {
		sample = &diskSample{time.Now(), n.directory.measureLogAndCheckpoint(), n.disk.GetSpareBytes(diskspace.ClientWrites)}
		n.diskSample.Store(sample)
	}
	report.DiskBytes += sample.byteCount
	report.DiskCapacityBytes = uint64(n.disk.GetCapacity(int64(report.DiskBytes)))
	report.SpareDiskBytes, report.RecordBytes = new(uint64(max(sample.spareBytes, 0))), n.store.EstimateLiveBytes(1)
	groups := []membership.GroupID{cluster.MetadataGroup}
	for _, replica := range report.Replicas {
		groups = append(groups, membership.GroupID(replica.GetShard().GetId()))
	}
	for _, id := range groups {
		if group := n.host.GetGroup(id); group != nil && group.GetStatus().IsFenced {
			report.FencedGroups = append(report.FencedGroups, uint64(id))
		}
	}
	awaited, _ := n.host.GetCopyStatus()
	for _, id := range awaited {
		report.AwaitedVoters = append(report.AwaitedVoters, uint64(id))
	}
}

func (n *node) getMetricsState() (metrics.NodeState, error) {
	report, err := n.service.GetReport(context.Background(), &peerpb.GetReportRequest{})
	result := metrics.NodeState{Report: report, IsReady: n.checkReady() == nil, RunningPurges: map[uint64]uint64{}}
	if state := n.cluster.GetState(); state != nil {
		result.LagBound, result.ReplicaCount = state.LagBound, state.ReplicaCount
		for _, job := range state.Purges {
			if job.State == cluster.PurgeRunning {
				result.RunningPurges[job.ID] = job.DeletedCount
			}
		}
	}
	if data := n.data.Load(); data != nil {
		result.LastDivergenceTime = data.Replicas.GetLastDivergenceTime()
	}
	return result, err
}
