package metadata

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// ReportedReplica is one node's report on one shard.
type ReportedReplica struct {
	NodeID transport.NodeID
	*peerpb.ReplicaReport
}

// RecoveryAdvice completes a sentence about a node whose unconfirmed replica is a sole voter.
const RecoveryAdvice = "is the only voter that a recovery has left, " +
	"so no peer can confirm that its data directory is current; " +
	"run `lagbound recover --accept-data-loss`"

// GetSlowCause returns the cause that node reports. A node cannot tell silent peers
// from its own slow network, so that cause needs at least half of its peers to be running.
func (s *State) GetSlowCause(node transport.NodeID, reports map[transport.NodeID]*peerpb.NodeReport) slowness.Cause {
	cause := slowness.Cause(reports[node].GetSlowCause())
	if cause != slowness.Network {
		return cause
	}
	groups := slices.DeleteFunc(s.ListGroups(), func(group *Shard) bool { return !group.HasReplica(node) })
	peerCount, silentCount := 0, 0
	for _, peer := range s.Nodes {
		if peer.ID == node || !slices.ContainsFunc(groups, func(group *Shard) bool { return group.HasReplica(peer.ID) }) {
			continue
		}
		peerCount++
		// An unconfirmed copy answers no probe.
		if report := reports[peer.ID]; report == nil || len(report.GetAwaitedVoters()) > 0 {
			silentCount++
		}
	}
	if 2*silentCount > peerCount {
		return slowness.NotSlow
	}
	return cause
}

func isFenced(report *peerpb.NodeReport, group uint64) bool {
	return slices.Contains(report.GetFencedGroups(), group)
}

// GroupReplicas returns each shard's replicas, the most advanced first. It
// omits a fenced one, whose range and members may be of a history that was lost.
func GroupReplicas(reports map[transport.NodeID]*peerpb.NodeReport) map[uint64][]ReportedReplica {
	replicasByShard := map[uint64][]ReportedReplica{}
	for node, report := range reports {
		for _, replicaReport := range report.GetReplicas() {
			if info := replicaReport.GetShard(); info != nil && !isFenced(report, info.Id) {
				replicasByShard[info.Id] = append(replicasByShard[info.Id], ReportedReplica{node, replicaReport})
			}
		}
	}
	for _, replicas := range replicasByShard {
		sortReplicas(replicas)
	}
	return replicasByShard
}

// ListMetadataReplicas returns the metadata group's replicas, the most advanced first.
func ListMetadataReplicas(responses map[transport.NodeID]*peerpb.PollResponse) (replicas []ReportedReplica) {
	for id, response := range responses {
		if response.MetadataGroup != nil && !isFenced(response.Report, uint64(MetadataGroup)) {
			replicas = append(replicas, ReportedReplica{id, &peerpb.ReplicaReport{Shard: response.MetadataGroup}})
		}
	}
	sortReplicas(replicas)
	return replicas
}

// sortReplicas puts the most advanced first. Within one history, NextReplicaId and AppliedIndex give the same order.
// But a former sole voter on an outdated disk can apply any number of entries without the members that were added since.
func sortReplicas(replicas []ReportedReplica) {
	slices.SortFunc(replicas, func(a, b ReportedReplica) int {
		return cmp.Or(cmp.Compare(b.Shard.NextReplicaId, a.Shard.NextReplicaId),
			cmp.Compare(b.Shard.AppliedIndex, a.Shard.AppliedIndex), cmp.Compare(a.NodeID, b.NodeID))
	})
}

// ListServingNodes returns the nodes of those of replicas that answer index queries.
func ListServingNodes(replicas []ReportedReplica) (nodes []transport.NodeID) {
	for _, replica := range replicas {
		if replica.Serving {
			nodes = append(nodes, replica.NodeID)
		}
	}
	return nodes
}

// FindLeader returns the node that claims to lead in the highest term, or 0.
func FindLeader(replicas []ReportedReplica) (leader transport.NodeID) {
	var term uint64
	for _, replica := range replicas {
		if transport.NodeID(replica.Shard.Leader) == replica.NodeID && replica.Shard.Term >= term {
			leader, term = replica.NodeID, replica.Shard.Term
		}
	}
	return leader
}

// DescribeMissingMetadataVoters returns a warning while the metadata group has too few voters, because nodes that run
// have yet to become one. It returns "" otherwise.
func (s *State) DescribeMissingMetadataVoters(reports map[transport.NodeID]*peerpb.NodeReport) string {
	voterCount := s.countLiveNodes(s.Metadata.Members, nil)
	pending := slices.DeleteFunc(slices.Clone(s.Metadata.Target), func(id transport.NodeID) bool {
		return reports[id] == nil || slices.Contains(s.Metadata.Members, id)
	})
	if len(pending) == 0 || voterCount >= len(s.Metadata.Target) {
		return ""
	}
	return fmt.Sprintf("under-replicated metadata, with %d of %d voters until these nodes have caught up: %s",
		voterCount, len(s.Metadata.Target), strings.Join(s.ListNames(pending), ", "))
}

// RemoveDrainedNodes ends the decommissioning of nodes that hold no replica.
func (s *State) RemoveDrainedNodes(reports map[transport.NodeID]*peerpb.NodeReport) {
	s.Nodes = slices.DeleteFunc(s.Nodes, func(node Node) bool {
		// A shard that was split off and not yet observed may have any members.
		isDrained := node.Decommissioning && len(reports[node.ID].GetReplicas()) == 0 &&
			!slices.ContainsFunc(s.ListGroups(), func(shard *Shard) bool {
				return shard.NextReplicaID == 0 || shard.HasReplica(node.ID) || slices.Contains(shard.Target, node.ID)
			})
		if isDrained {
			s.DecommissionedNodes = append(s.DecommissionedNodes, node.ID)
			s.DecommissionedNames = append(s.DecommissionedNames, node.Name)
		}
		return isDrained
	})
}

// ListUnavailablePeers returns the nodes without a report, the unconfirmed copies,
// and the nodes that are fenced in a group where node votes.
func (s *State) ListUnavailablePeers(
	node transport.NodeID, reports map[transport.NodeID]*peerpb.NodeReport,
) []transport.NodeID {
	return slices.DeleteFunc(ListNodeIDs(s.Nodes), func(peer transport.NodeID) bool {
		canVote := reports[peer] != nil && len(reports[peer].AwaitedVoters) == 0
		return canVote && !slices.ContainsFunc(s.ListGroups(), func(shard *Shard) bool {
			return isFenced(reports[peer], shard.ID) && slices.Contains(shard.Members, peer) && slices.Contains(shard.Members, node)
		})
	})
}

// ListWaitWarnings describes each node that waits for a confirmation. All name one command, which ends
// every wait for an absent node, except that of a node with proof that its data directory is outdated.
// A node is not absent if it has a report, or if any node that awaits it finds it running.
func (s *State) ListWaitWarnings(reports map[transport.NodeID]*peerpb.NodeReport) (warnings []string) {
	var absent, running []transport.NodeID
	for _, report := range reports {
		running = append(running, transport.ConvertIDs[transport.NodeID](report.GetRunningVoters())...)
		if report.GetResumeRefusal() == "" {
			absent = append(absent, transport.ConvertIDs[transport.NodeID](report.GetAwaitedVoters())...)
		}
	}
	absent = slices.DeleteFunc(absent, func(id transport.NodeID) bool { return reports[id] != nil || slices.Contains(running, id) })
	for _, node := range s.Nodes {
		if report := reports[node.ID]; report.GetResumeRefusal() != "" {
			warnings = append(warnings, "node "+node.Name+" "+report.ResumeRefusal)
		} else if report.GetRequiresRecovery() {
			warnings = append(warnings, "node "+node.Name+" "+RecoveryAdvice)
		} else if awaited := transport.ConvertIDs[transport.NodeID](report.GetAwaitedVoters()); len(awaited) > 0 {
			warnings = append(warnings, "node "+node.Name+" "+s.DescribeWait(awaited, absent))
		}
	}
	return warnings
}

// DescribeWait completes a sentence about a node that waits for awaited. If one of them is
// in absent, it has the command that waives all of absent.
func (s *State) DescribeWait(awaited, absent []transport.NodeID) string {
	joinNames := func(ids []transport.NodeID, separator string) string {
		return strings.Join(slices.Compact(slices.Sorted(slices.Values(s.ListNamesOrIDs(ids)))), separator)
	}
	text := fmt.Sprintf("waits for %s to confirm that its data directory is current; ", joinNames(awaited, ", "))
	missing := slices.DeleteFunc(slices.Clone(awaited), func(id transport.NodeID) bool { return !slices.Contains(absent, id) })
	if len(missing) == 0 {
		return text + "no awaited node is down, so the wait ends by itself unless one stays paused, is cut off or has a hung disk"
	}
	return text + fmt.Sprintf("bring back %s with the same data, or, if that is lost or set aside, run `lagbound resume --without %s`",
		joinNames(missing, ", "), joinNames(absent, ","))
}
