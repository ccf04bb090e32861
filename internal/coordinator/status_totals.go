package coordinator

import (
	"cmp"
	"fmt"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// findNewestReplica returns the report of the replica that has applied the most, or nil.
func findNewestReplica(shardID uint64, reports nodeReports) (newest *peerpb.ReplicaReport) {
	for _, report := range reports {
		replica := report.FindReplica(shardID)
		if replica != nil && (newest == nil || replica.Shard.AppliedIndex > newest.Shard.AppliedIndex) {
			newest = replica
		}
	}
	return newest
}

// hasMajorityOfReports is false if the voters that did not report could have committed writes by themselves.
func hasMajorityOfReports(shardID uint64, reports nodeReports) bool {
	voterCount, reportCount := 0, 0
	for _, member := range findNewestReplica(shardID, reports).GetShard().GetMembers() {
		if member.GetLearner() {
			continue
		}
		voterCount++
		if reports[transport.NodeID(member.Node)].FindReplica(shardID) != nil {
			reportCount++
		}
	}
	return 2*reportCount > voterCount
}

func hasSourceVersions(reports nodeReports) bool {
	for _, report := range reports {
		if slices.ContainsFunc(report.GetReplicas(), (*peerpb.ReplicaReport).GetHasSourceVersions) {
			return true
		}
	}
	return false
}

func isReplicaServing(replica *lagboundv1.ReplicaStatus) bool {
	return replica.State == lagboundv1.ReplicaState_REPLICA_STATE_SERVING
}

// addRecordTotal sums the shards' record counts, and names those that may be empty or outdated as missing.
func addRecordTotal(response *lagboundv1.StatusResponse, lacksMajority map[uint64]bool) {
	for _, shard := range response.Shards {
		if !lacksMajority[shard.Id] && (shard.Leader != "" || slices.ContainsFunc(shard.Replicas, isReplicaServing)) {
			response.RecordCount += shard.RecordCount
		} else {
			response.MissingShards = append(response.MissingShards, shard.Id)
		}
	}
	if missingCount := len(response.MissingShards); missingCount > 0 {
		response.Warnings = append(response.Warnings, fmt.Sprintf(
			"record_count leaves out %d of %d shards, which have no reachable majority, or neither a leader nor a serving replica",
			missingCount, len(response.Shards)))
	}
}

// addIndexLag sets the highest lag. A replica stops serving before it exceeds the bound, so the others
// count where none serves, and get a warning in any case.
func addIndexLag(response *lagboundv1.StatusResponse) {
	var lateReplicas []*lagboundv1.ReplicaStatus
	unservedCount := 0
	for _, shard := range response.Shards {
		isServed := slices.ContainsFunc(shard.Replicas, isReplicaServing)
		if !isServed {
			unservedCount++
		}
		for _, replica := range shard.Replicas {
			if !isServed || isReplicaServing(replica) {
				response.MaxIndexLagMs = max(response.MaxIndexLagMs, replica.IndexLagMs)
			}
			if replica.IndexLagMs > response.LagBoundMs {
				lateReplicas = append(lateReplicas, replica)
			}
		}
	}
	if unservedCount > 0 {
		response.Warnings = append(response.Warnings, fmt.Sprintf(
			"%d of %d shards have no serving replica, and may lag by more than max_index_lag_ms", unservedCount, len(response.Shards)))
	}
	if len(lateReplicas) > 0 {
		worst := slices.MaxFunc(lateReplicas, func(a, b *lagboundv1.ReplicaStatus) int {
			return cmp.Compare(a.IndexLagMs, b.IndexLagMs)
		})
		response.Warnings = append(response.Warnings, fmt.Sprintf(
			"replicas that exceed the lag bound: %d, with up to %d ms on %s", len(lateReplicas), worst.IndexLagMs, worst.Node))
	}
}

func addSearchRecall(response *lagboundv1.StatusResponse) {
	sum, count := 0.0, 0.0
	for _, node := range response.Nodes {
		if node.SearchRecall != nil {
			sum, count = sum+node.GetSearchRecall(), count+1
		}
	}
	if count > 0 {
		response.SearchRecall = new(sum / count)
	}
}
