package cli

import (
	"fmt"
	"slices"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const unknownCell = "unknown"

func isReplicaServing(replica *lagboundv1.ReplicaStatus) bool {
	return replica.GetState() == lagboundv1.ReplicaState_REPLICA_STATE_SERVING
}

func hasIndexLag(shard *lagboundv1.ShardStatus) bool {
	return slices.ContainsFunc(shard.GetReplicas(), isReplicaServing)
}

// hasRecordCount is false if the count is absent, or from a replica that may be empty or outdated.
func hasRecordCount(status *lagboundv1.StatusResponse, shard *lagboundv1.ShardStatus) bool {
	return !slices.Contains(status.GetMissingShards(), shard.GetId())
}

func formatTombstoneCount(status *lagboundv1.StatusResponse) string {
	downNodes := slices.DeleteFunc(slices.Clone(status.GetNodes()), func(node *lagboundv1.NodeStatus) bool {
		return node.GetState() != lagboundv1.NodeState_NODE_STATE_DOWN
	})
	if len(downNodes) == 0 {
		return fmt.Sprint(status.GetTombstoneCount())
	}
	return fmt.Sprintf("%d, but unknown on %d of %d nodes", status.GetTombstoneCount(), len(downNodes), len(status.GetNodes()))
}

// qualifyTotal marks a total over shards unless isKnown holds for all of them.
func qualifyTotal(total string, shards []*lagboundv1.ShardStatus, isKnown func(*lagboundv1.ShardStatus) bool) string {
	switch unknownCount := len(slices.DeleteFunc(slices.Clone(shards), isKnown)); unknownCount {
	case 0:
		return total
	case len(shards):
		return unknownCell
	default:
		return fmt.Sprintf("%s, but unknown in %d of %d shards", total, unknownCount, len(shards))
	}
}

// addRepairRow counts the replicas in each state, unless all serve.
func addRepairRow(summary *table, shards []*lagboundv1.ShardStatus) {
	counts, totalCount := map[lagboundv1.ReplicaState]int{}, 0
	for _, shard := range shards {
		for _, replica := range shard.GetReplicas() {
			counts[replica.GetState()]++
			totalCount++
		}
	}
	if servingCount := counts[lagboundv1.ReplicaState_REPLICA_STATE_SERVING]; servingCount < totalCount {
		summary.addRow("Repair", fmt.Sprintf("%d of %d replicas serving, %d recovering", servingCount, totalCount,
			counts[lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING]))
	}
}

// listNodesByUrgency returns the nodes with a problem and then the others, each in natural order.
func listNodesByUrgency(status *lagboundv1.StatusResponse) []*lagboundv1.NodeStatus {
	hasImpairedReplica := map[string]bool{}
	for _, shard := range status.GetShards() {
		for _, replica := range shard.GetReplicas() {
			if !isReplicaServing(replica) || replica.GetIndexLagMs() > status.GetLagBoundMs() {
				hasImpairedReplica[replica.GetNode()] = true
			}
		}
	}
	collator := collate.New(language.English, collate.Numeric)
	compareNames := func(a, b *lagboundv1.NodeStatus) int { return collator.CompareString(a.GetName(), b.GetName()) }
	var impaired, healthy []*lagboundv1.NodeStatus
	for _, node := range slices.SortedStableFunc(slices.Values(status.GetNodes()), compareNames) {
		if node.GetState() != lagboundv1.NodeState_NODE_STATE_LIVE || hasImpairedReplica[node.GetName()] || isNodeFull(node) {
			impaired = append(impaired, node)
		} else {
			healthy = append(healthy, node)
		}
	}
	return append(impaired, healthy...)
}

func isNodeFull(node *lagboundv1.NodeStatus) bool {
	return node.GetDiskCapacityBytes() > 0 && node.GetDiskBytes() >= node.GetDiskCapacityBytes() ||
		node.GetRecordCapacity() > 0 && node.GetRecordCount() >= node.GetRecordCapacity()
}
