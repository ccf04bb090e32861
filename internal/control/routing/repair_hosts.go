package routing

import (
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// findRepairHosts returns the nodes that vote in a shard of another copyset, as the destinations of a repair do.
// It returns nil if there is none, or if two of them share a shard.
//
// A search costs a node about as much for one shard as for all. The smallest cover always asks one of a lost node's
// surviving peers, which so get half of all searches. If instead one cover in ReplicaCount asks all hosts and
// no survivor, and the others ask no host, every node has its former share.
func findRepairHosts(state *metadata.State) (isHost map[transport.NodeID]bool) {
	copysets := make(map[transport.NodeID]int, len(state.Nodes))
	for _, node := range state.Nodes {
		copysets[node.ID] = node.Copyset
	}
	isHost = map[transport.NodeID]bool{}
	for _, shard := range state.Shards {
		for _, node := range shard.Members {
			if copysets[node] != 0 && copysets[node] != shard.Copyset {
				isHost[node] = true
			}
		}
	}
	for _, shard := range state.Shards {
		hostCount := 0
		for _, node := range shard.Members {
			if isHost[node] {
				hostCount++
			}
		}
		if hostCount > 1 {
			return nil
		}
	}
	if len(isHost) == 0 {
		return nil
	}
	return isHost
}
