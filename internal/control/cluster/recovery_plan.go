package cluster

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// survivingReplica is a replica on a node that is not lost.
type survivingReplica struct {
	node transport.NodeID
	*peerpb.SurvivingReplica
}

// recoveryPlan is what Recover decides from one inspection of the surviving nodes.
type recoveryPlan struct {
	// state is the newest that any of them has.
	state *State
	// replicas holds each group's replicas, the one with the most recent log first.
	replicas map[uint64][]survivingReplica
	// shardIDs lists the data shards that have lost their majority.
	shardIDs       []uint64
	isMetadataLost bool
	// isResumed means that an interrupted recovery has banned the same nodes.
	isResumed bool
}

func newRecoveryPlan(responses map[transport.NodeID]*peerpb.InspectSurvivorResponse, lost []transport.NodeID) (*recoveryPlan, error) {
	plan := &recoveryPlan{replicas: map[uint64][]survivingReplica{}}
	for node, response := range responses {
		state, err := decodeState(response.State)
		if err != nil {
			return nil, err
		}
		if plan.state == nil || state.Version > plan.state.Version {
			plan.state = state.State
		}
		plan.isResumed = plan.isResumed || response.HasBanned
		for _, replica := range response.Replicas {
			id := replica.GetShard().GetId()
			plan.replicas[id] = append(plan.replicas[id], survivingReplica{node, replica})
		}
	}
	for _, node := range plan.state.Nodes {
		if responses[node.ID] == nil && !slices.Contains(lost, node.ID) {
			return nil, apierror.New(apierror.InvalidArgument,
				"this node has outdated metadata, which lacks node %s; send the request to another surviving node", node.Name)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(plan.replicas)) {
		slices.SortFunc(plan.replicas[id], func(a, b survivingReplica) int {
			return cmp.Or(cmp.Compare(b.LastTerm, a.LastTerm), cmp.Compare(b.LastIndex, a.LastIndex), cmp.Compare(a.node, b.node))
		})
		switch {
		case !hasLostMajority(plan.replicas[id], responses):
		case id == uint64(MetadataGroup):
			plan.isMetadataLost = true
		default:
			plan.shardIDs = append(plan.shardIDs, id)
		}
	}
	return plan, plan.checkCoverage()
}

// findNewestInfo returns the description of the replica that has applied the most.
func findNewestInfo(replicas []survivingReplica) *peerpb.ShardInfo {
	return slices.MaxFunc(replicas, func(a, b survivingReplica) int {
		return cmp.Compare(a.Shard.GetAppliedIndex(), b.Shard.GetAppliedIndex())
	}).Shard
}

// hasLostMajority reports whether a group has lost a voter, and its usable replicas are no majority.
// An unconfirmed copy does not count, because it would await the lost voter for ever.
func hasLostMajority(replicas []survivingReplica, responses map[transport.NodeID]*peerpb.InspectSurvivorResponse) bool {
	voterCount, usableCount, hasLostVoter := 0, 0, false
	for _, member := range findNewestInfo(replicas).GetMembers() {
		if member.Learner {
			continue
		}
		node := transport.NodeID(member.Node)
		voterCount, hasLostVoter = voterCount+1, hasLostVoter || responses[node] == nil
		canVote := func(replica survivingReplica) bool { return replica.node == node && !replica.UnconfirmedCopy }
		if slices.ContainsFunc(replicas, canVote) {
			usableCount++
		}
	}
	return hasLostVoter && 2*usableCount <= voterCount
}

// checkCoverage returns an error unless every key will have exactly one shard.
func (p *recoveryPlan) checkCoverage() error {
	const advice = "start one of the lost nodes on its disk, or restore a backup"
	if len(p.replicas[uint64(MetadataGroup)]) == 0 {
		return apierror.New(apierror.InvalidArgument, "no replica of the metadata group survives; %s", advice)
	}
	var pendingIDs []uint64
	for _, replicas := range p.replicas {
		pendingIDs = append(pendingIDs, replicas[0].PendingShardIds...)
	}
	for _, shard := range p.state.Shards {
		if len(p.replicas[shard.ID]) == 0 && !slices.Contains(pendingIDs, shard.ID) {
			return apierror.New(apierror.InvalidArgument, "no replica of shard %d survives; %s", shard.ID, advice)
		}
		if !slices.Contains(p.shardIDs, shard.ID) {
			continue
		}
		actual := p.replicas[shard.ID][0].Shard.GetRange().ToRange()
		if actual != shard.Range && (shard.SplitID == 0 || actual != shard.Range.Divide(2)[0]) {
			return apierror.New(apierror.InvalidArgument,
				"a split of shard %d was lost: its surviving replica has range %s, expected %s; %s", shard.ID, actual, shard.Range, advice)
		}
	}
	return nil
}

// recordRecovery retires the lost node IDs. Each name stays a member, as a node that is down and
// holds nothing, so that it can be replaced or decommissioned like any other.
func (s *State) recordRecovery(lost []transport.NodeID, replicas map[uint64][]survivingReplica) {
	for _, shard := range s.listGroups() {
		hasLostMember := slices.ContainsFunc(lost, shard.hasReplica)
		if hasLostMember && len(replicas[shard.ID]) > 0 {
			// The last observation may be of entries that were lost.
			shard.ObservedIndex, shard.InitialNodes = 0, nil
			shard.observeConfiguration([]reportedReplica{{ReplicaReport: &peerpb.ReplicaReport{Shard: findNewestInfo(replicas[shard.ID])}}})
		}
	}
	for _, id := range lost {
		if node := s.FindNode(id); node != nil {
			vacant := *node
			vacant.ID = transport.NodeID(rand.Uint64() | 1)
			s.replaceNode(node, vacant)
		}
		if !slices.Contains(s.LostNodes, id) {
			s.LostNodes = append(s.LostNodes, id)
		}
	}
}

// canReplace reports whether s, as a command of the metadata group, replaces current.
func (s *State) canReplace(current *State) bool {
	return s.Version == current.Version+1 || (s.Version == s.RecoveredVersion && s.Version > current.Version)
}
