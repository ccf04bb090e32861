package metadata

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A node that is down keeps the replicas that move elsewhere, and a recovery can continue from them. It needs a
// replica of every key, so State.FormerKeyFractions lets rebooted nodes rule out a recovery by the silent members.

// departedMembers is the key in State.FormerKeyFractions for the sum over the nodes that have left
// the cluster. A silent member may not know that they have, and can then recover together with them.
const departedMembers transport.NodeID = 0

// listHolders returns the nodes that have, or should have, a replica of s.
func (s *Shard) listHolders() []transport.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(s.Target, s.Members, s.Learners))))
}

func (s *Shard) isHeldBy(id transport.NodeID) bool {
	return s.HasReplica(id) || slices.Contains(s.Target, id)
}

// sumUnheldKeys returns the fraction of all keys that are in keys, and in a shard that id does not hold.
func (s *State) sumUnheldKeys(id transport.NodeID, keys record.Range) (fraction float64) {
	first := sort.Search(len(s.Shards), func(i int) bool { return s.Shards[i].Range.Last >= keys.First })
	for i := first; i < len(s.Shards) && s.Shards[i].Range.Overlaps(keys); i++ {
		if shard := &s.Shards[i]; !shard.isHeldBy(id) {
			fraction += shard.Range.Intersect(keys).Fraction()
		}
	}
	return fraction
}

func (s *State) setFormerKeyFraction(id transport.NodeID, fraction float64) {
	if fraction == s.FormerKeyFractions[id] {
		return
	}
	fractions := map[transport.NodeID]float64{}
	maps.Copy(fractions, s.FormerKeyFractions)
	if fractions[id] = fraction; fraction == 0 {
		delete(fractions, id)
	}
	s.FormerKeyFractions = fractions
}

// RecordFormerReplicas adds to FormerKeyFractions the keys that a member holds in previous, but not in s.
func (s *State) RecordFormerReplicas(previous *State) {
	if !s.IsActive(version.FormerReplicas) {
		return
	}
	for i := range previous.Shards {
		shard := &previous.Shards[i]
		for _, id := range shard.listHolders() {
			s.setFormerKeyFraction(id, min(s.FormerKeyFractions[id]+s.sumUnheldKeys(id, shard.Range), 1))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.FormerKeyFractions)) {
		if id == departedMembers || s.FindNode(id) != nil {
			continue
		}
		if !slices.Contains(s.LostNodes, id) && !s.IsVacant(id) {
			s.setFormerKeyFraction(departedMembers, min(s.FormerKeyFractions[departedMembers]+s.FormerKeyFractions[id], 1))
		}
		s.setFormerKeyFraction(id, 0)
	}
}

// ObserveFormerReplicas sets FormerKeyFractions for each member in reports, which must be later than s.
func (s *State) ObserveFormerReplicas(reports map[transport.NodeID]*peerpb.NodeReport) {
	if !s.IsActive(version.FormerReplicas) {
		return
	}
	if !slices.ContainsFunc(s.ListNonVacantNodes(), func(node Node) bool { return reports[node.ID] == nil }) {
		s.setFormerKeyFraction(departedMembers, 0)
	}
	for _, node := range s.Nodes {
		report := reports[node.ID]
		if report == nil {
			continue
		}
		// Summing in the order of the ranges makes equal reports give equal fractions.
		var ranges []record.Range
		for _, replica := range report.GetReplicas() {
			if keys := replica.GetShard().GetRange(); keys != nil {
				ranges = append(ranges, keys.ToRange())
			}
		}
		slices.SortFunc(ranges, func(a, b record.Range) int { return cmp.Compare(a.First, b.First) })
		fraction := 0.0
		for _, keys := range ranges {
			fraction += s.sumUnheldKeys(node.ID, keys)
		}
		s.setFormerKeyFraction(node.ID, min(fraction, 1))
	}
}

// GetStoredKeyFractions returns, for each member whose disk may have a replica of a shard, an upper bound
// on the fraction of all keys in its replicas. The key 0 stands for the nodes that have left.
// It returns nil until the upgrade is finalized.
func (s *State) GetStoredKeyFractions() map[transport.NodeID]float64 {
	if !s.IsActive(version.FormerReplicas) {
		return nil
	}
	fractions := map[transport.NodeID]float64{}
	maps.Copy(fractions, s.FormerKeyFractions)
	for i := range s.Shards {
		for _, id := range s.Shards[i].listHolders() {
			fractions[id] += s.Shards[i].Range.Fraction()
		}
	}
	maps.DeleteFunc(fractions, func(id transport.NodeID, _ float64) bool { return s.IsVacant(id) })
	return fractions
}

// ListReplacedMembers returns the members that can take part in a recovery of a group in which they do not vote.
// Those have replicas that are assigned elsewhere or do not vote yet, or may not know that other nodes have left.
// Until the upgrade is finalized, nothing records former replicas, so any member may have some.
func (s *State) ListReplacedMembers() (nodes []transport.NodeID) {
	if !s.IsActive(version.FormerReplicas) {
		return ListNodeIDs(s.ListNonVacantNodes())
	}
	isTarget, isMoving := map[transport.NodeID]bool{}, map[transport.NodeID]bool{}
	for _, group := range s.ListGroups() {
		for _, id := range group.listHolders() {
			isAssigned := slices.Contains(group.Target, id)
			isTarget[id] = isTarget[id] || isAssigned
			isMoving[id] = isMoving[id] || !isAssigned || !slices.Contains(group.Members, id)
		}
	}
	for _, node := range s.ListNonVacantNodes() {
		isReplaced := isMoving[node.ID] || s.FormerKeyFractions[node.ID] > 0 || !isTarget[node.ID] && !node.IsSpare
		if isReplaced || isTarget[node.ID] && s.FormerKeyFractions[departedMembers] > 0 {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}
