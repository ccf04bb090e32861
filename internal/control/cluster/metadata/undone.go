package metadata

import (
	"slices"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A rollback of the whole cluster undoes the later metadata. A node that was not restored, because it has joined since
// or holds no replica, still has that metadata, and remembers later stamps of the others. It must change none of them.

// HasVoterMajority is false after a recovery that has left too few metadata voters to confirm each other's disks.
func (s *State) HasVoterMajority() bool {
	return 2*s.countLiveNodes(s.Metadata.Members, nil) > s.ReplicaCount
}

// AcceptsWitness reports whether the stamps that id remembers can show a node with s to be outdated.
func (s *State) AcceptsWitness(id transport.NodeID) bool {
	return s.FindNode(id) != nil || s.HasDeparted(id) || !s.HasVoterMajority()
}

// AcceptsStateFrom reports whether a node with s takes a newer state from id without asking a metadata leader.
func (s *State) AcceptsStateFrom(id transport.NodeID) bool {
	return s.holdsReplica(id) || !s.HasVoterMajority()
}

func (s *State) holdsReplica(id transport.NodeID) bool {
	return s.IsTarget(id) || slices.ContainsFunc(s.ListGroups(), func(group *Shard) bool { return group.HasReplica(id) })
}

// IsUndoneBy reports whether the node self, which has s, is of a history that the cluster has undone. A metadata
// leader must have read current after s was committed. A node with replicas in current is left to Raft, which
// sets the restored disks aside or fences it, because it may hold acknowledged writes that they lack.
func (s *State) IsUndoneBy(current *State, self transport.NodeID) bool {
	switch {
	case !current.HasVoterMajority() || current.holdsReplica(self) || current.HasDeparted(self):
		return false
	case current.FindNode(self) == nil || current.Version < s.Version:
		return true
	}
	isRemembered := len(s.UpdateIDs) > 0 && current.Version-s.Version < uint64(len(current.UpdateIDs))
	return isRemembered && !slices.Contains(current.UpdateIDs, s.UpdateIDs[len(s.UpdateIDs)-1])
}
