package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// GetIncarnation returns the incarnation that has committed s.
func (s *State) GetIncarnation() identity.Incarnation {
	if len(s.Incarnations) == 0 {
		return identity.Incarnation{ID: s.ClusterID}
	}
	return s.Incarnations[len(s.Incarnations)-1]
}

// IsPending reports whether s lacks the incarnation of transition, which may be zero.
func (s *State) IsPending(transition identity.Transition) bool {
	return transition.ID != 0 && transition.ID != s.GetIncarnation().ID
}

// GetRecordedAddress returns the peer address of the member id, or "" if it has none.
func (s *State) GetRecordedAddress(id transport.NodeID, transition identity.Transition) string {
	if s.IsPending(transition) {
		return transition.PeerAddresses[id]
	}
	if node := s.FindNode(id); node != nil {
		return node.PeerAddress
	}
	return ""
}

// BeginRecovery must be committed before any other update can follow a shard's recovery. It keeps the data
// of the lost nodes from being deleted. It also cancels the running purges, because a recovered
// shard may have lost their deletes, and recovered metadata their cancellation.
func (s *State) BeginRecovery(lost []transport.NodeID) {
	for _, id := range lost {
		if !slices.Contains(s.LostNodes, id) {
			s.LostNodes = append(s.LostNodes, id)
		}
	}
	for i := range s.Purges {
		if job := &s.Purges[i]; job.State == PurgeRunning {
			job.State = PurgeCanceling
		}
	}
}

// IsBeingRecovered reports whether a recovery without the member id has begun, and has yet to retire it.
func (s *State) IsBeingRecovered(id transport.NodeID) bool {
	return slices.Contains(s.LostNodes, id) && s.FindNode(id) != nil
}

// ComputeVacantID returns the ID that holds the name of a lost node from the end of its recovery until its replacement.
func ComputeVacantID(lost transport.NodeID) transport.NodeID {
	return transport.NodeID(record.NewKey(fmt.Sprintf("vacant-%d", uint64(lost))).Hash() | 1)
}

// IsVacant reports whether id is the result of ComputeVacantID for a lost node.
func (s *State) IsVacant(id transport.NodeID) bool {
	return slices.ContainsFunc(s.LostNodes, func(lost transport.NodeID) bool { return ComputeVacantID(lost) == id })
}

// HasFinishedRecovery reports whether a recovery has left each of ids in the position of a lost node.
func (s *State) HasFinishedRecovery(ids []transport.NodeID) bool {
	for _, id := range ids {
		if !s.IsVacant(id) {
			return false
		}
	}
	return true
}

// DescribeUnfinishedRecovery names the members for which isLost holds, or returns "" if there are none.
func (s *State) DescribeUnfinishedRecovery(isLost func(transport.NodeID) bool) string {
	lost := slices.DeleteFunc(ListNodeIDs(s.Nodes), func(id transport.NodeID) bool { return !isLost(id) })
	if len(lost) == 0 {
		return ""
	}
	return fmt.Sprintf("a recovery is unfinished; if it was interrupted, repeat `lagbound recover %s --accept-data-loss`",
		strings.Join(s.ListNames(lost), " "))
}

// RecordRecovery finishes transition, and retires the lost node IDs. Each name stays a member, as a node
// that is down and has no address or replica, so that it can be replaced or decommissioned like any other.
// groups describes each group that has a surviving replica.
func (s *State) RecordRecovery(transition identity.Transition, groups map[uint64]*peerpb.ShardInfo) {
	lost := transition.LostNodes
	s.Incarnations = []identity.Incarnation{transition.Incarnation}
	// Each survivor has made the previous release refuse its directory.
	s.ClusterVersion = version.Current
	for i, node := range s.Nodes {
		s.Nodes[i].BuildVersion = version.Current
		s.Nodes[i].PeerAddress = cmp.Or(transition.PeerAddresses[node.ID], node.PeerAddress)
	}
	for _, shard := range s.ListGroups() {
		hasLostMember := slices.ContainsFunc(lost, shard.HasReplica)
		if hasLostMember && groups[shard.ID] != nil {
			// The last observation may be of entries that were lost.
			shard.ObservedIndex, shard.InitialNodes = 0, nil
			shard.ObserveConfiguration([]ReportedReplica{
				{ReplicaReport: &peerpb.ReplicaReport{Shard: groups[shard.ID]}},
			})
		}
	}
	for _, id := range lost {
		if node := s.FindNode(id); node != nil {
			vacant := *node
			vacant.ID = ComputeVacantID(id)
			vacant.PeerAddress, vacant.GRPCAddress, vacant.HTTPAddress = "", "", ""
			s.replaceNode(node, vacant)
		}
	}
	s.BeginRecovery(lost)
}
