package metadata

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// FindNodesWithSameShards returns the ranges of the shards that node id has or is about to get, and the other
// nodes that are voters of those shards and of no others.
func (s *State) FindNodesWithSameShards(id transport.NodeID) (ranges []record.Range, peers []transport.NodeID) {
	// A successor enters only a few Targets at a time, but has its copyset from the start.
	copyset := s.findExactCopyset(id)
	isAssigned := func(shard Shard) bool {
		return slices.Contains(shard.Target, id) || copyset != 0 && shard.Copyset == copyset
	}
	for _, shard := range s.Shards {
		if !isAssigned(shard) {
			continue
		}
		if ranges = append(ranges, shard.Range); len(ranges) == 1 {
			peers = slices.Clone(shard.Members)
		}
	}
	return ranges, slices.DeleteFunc(peers, func(peer transport.NodeID) bool {
		return peer == id || slices.Contains(s.RetiredNodes, peer) || slices.ContainsFunc(s.Shards, func(shard Shard) bool {
			return isAssigned(shard) != slices.Contains(shard.Members, peer)
		})
	})
}

// findExactCopyset returns the copyset of node id if each of its nodes holds all its shards, or else 0.
func (s *State) findExactCopyset(id transport.NodeID) (copyset int) {
	nodeCounts := map[int]int{}
	for _, node := range s.Nodes {
		if nodeCounts[node.Copyset]++; node.ID == id {
			copyset = node.Copyset
		}
	}
	if nodeCounts[copyset] > s.ReplicaCount {
		return 0
	}
	return copyset
}
