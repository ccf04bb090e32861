package recovery

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/membership"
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
	state *metadata.State
	// replicas holds each group's usable replicas, the one with the most recent log first.
	replicas map[uint64][]survivingReplica
	// logSources holds each group's replica with the most recent log, which may be LogOnly.
	logSources map[uint64]survivingReplica
	// shardIDs lists the data shards that have lost their majority.
	shardIDs       []uint64
	isMetadataLost bool
	// isResumed means that an interrupted recovery has banned the same nodes.
	isResumed   bool
	extractions []extraction
}

func newRecoveryPlan(
	responses map[transport.NodeID]*peerpb.InspectSurvivorResponse, lost []transport.NodeID,
) (*recoveryPlan, error) {
	plan := &recoveryPlan{replicas: map[uint64][]survivingReplica{}, logSources: map[uint64]survivingReplica{}}
	for node, response := range responses {
		state, err := metadata.DecodeState(response.State)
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
		plan.selectSources(id)
		switch {
		case len(plan.replicas[id]) == 0 || !plan.hasLostMajority(id, responses):
		case id == uint64(metadata.MetadataGroup):
			plan.isMetadataLost = true
		default:
			plan.shardIDs = append(plan.shardIDs, id)
		}
	}
	plan.extractions = plan.planExtractions()
	return plan, cmp.Or(plan.checkCoverage(), plan.checkLogSources())
}

// findLastCommitted returns the last entry that any of replicas knows to be committed.
func findLastCommitted(replicas []survivingReplica) (index, term uint64) {
	newest := slices.MaxFunc(replicas, func(a, b survivingReplica) int { return cmp.Compare(a.CommitIndex, b.CommitIndex) })
	for _, term := range slices.Sorted(maps.Keys(newest.LastIndexByTerm)) {
		if newest.LastIndexByTerm[term] >= newest.CommitIndex {
			return newest.CommitIndex, term
		}
	}
	return 0, 0
}

// selectSources orders the replicas of group id, and sets its element of logSources.
func (p *recoveryPlan) selectSources(id uint64) {
	// Without a majority, Raft's order does not ensure that the most recent log has every committed entry.
	commitIndex, commitTerm := findLastCommitted(p.replicas[id])
	compareLogs := func(a, b survivingReplica) int {
		return cmp.Or(
			cmp.Compare(min(a.LastIndexByTerm[commitTerm], commitIndex), min(b.LastIndexByTerm[commitTerm], commitIndex)),
			cmp.Compare(a.LastTerm, b.LastTerm), cmp.Compare(a.LastIndex, b.LastIndex))
	}
	slices.SortFunc(p.replicas[id], func(a, b survivingReplica) int {
		return cmp.Or(compareLogs(b, a), cmp.Compare(a.node, b.node))
	})
	p.logSources[id] = p.replicas[id][0]
	p.replicas[id] = slices.DeleteFunc(p.replicas[id], survivingReplica.GetLogOnly)
	if usable := p.replicas[id]; len(usable) > 0 && compareLogs(usable[0], p.logSources[id]) == 0 {
		p.logSources[id] = usable[0]
	}
}

// checkLogSources returns an error if a shard's most recent log starts after the end of every usable replica's.
func (p *recoveryPlan) checkLogSources() error {
	for _, id := range p.shardIDs {
		if source := p.logSources[id]; source.FirstIndex > p.replicas[id][0].LastIndex+1 {
			return apierror.New(apierror.InvalidArgument,
				"only %s has the latest writes of shard %d, but its replica is diverged or removed, and its log no longer holds them; "+
					"to give them up, stop it and add it to lost_nodes", p.getNodeName(source), id)
		}
	}
	return nil
}

func (p *recoveryPlan) getNodeName(replica survivingReplica) string {
	return strings.Join(p.state.ListNames([]transport.NodeID{replica.node}), "")
}

// isCreatedBySplit reports whether a usable replica will create shard once it applies the most recent log.
func (p *recoveryPlan) isCreatedBySplit(shard metadata.Shard) bool {
	for id, replicas := range p.replicas {
		if len(replicas) == 0 || id == uint64(metadata.MetadataGroup) {
			continue
		}
		covers := func(replica survivingReplica) bool {
			return replica.Shard.GetRange().ToRange().Contains(shard.Range.First)
		}
		if slices.Contains(replicas[0].PendingShardIds, shard.ID) || covers(replicas[0]) && !covers(p.logSources[id]) {
			return true
		}
	}
	return false
}

// findNewestInfo returns the description of the replica that has applied the most.
func findNewestInfo(replicas []survivingReplica) *peerpb.ShardInfo {
	return slices.MaxFunc(replicas, func(a, b survivingReplica) int {
		return cmp.Compare(a.Shard.GetAppliedIndex(), b.Shard.GetAppliedIndex())
	}).Shard
}

// describeGroups returns the result of findNewestInfo for each group that has a usable replica.
func (p *recoveryPlan) describeGroups() map[uint64]*peerpb.ShardInfo {
	groups := map[uint64]*peerpb.ShardInfo{}
	for id, replicas := range p.replicas {
		if len(replicas) > 0 {
			groups[id] = findNewestInfo(replicas)
		}
	}
	return groups
}

// listVoters returns the voters according to the one of replicas that has applied the most.
func listVoters(replicas []survivingReplica) (voters []transport.NodeID) {
	for _, member := range findNewestInfo(replicas).GetMembers() {
		if !member.Learner {
			voters = append(voters, transport.NodeID(member.Node))
		}
	}
	return voters
}

// hasUsableMajority reports whether replicas are a majority of their voters.
// An unconfirmed copy does not count, because it would await a lost voter for ever.
func hasUsableMajority(replicas []survivingReplica) bool {
	var state membership.AppliedState
	for _, member := range findNewestInfo(replicas).GetMembers() {
		state.Members = append(state.Members, membership.Member{
			Node: transport.NodeID(member.Node), Learner: member.Learner, Transition: membership.Transition(member.Transition),
		})
	}
	return state.HasQuorum(func(voter membership.Member) bool {
		return slices.ContainsFunc(replicas, func(replica survivingReplica) bool {
			return replica.node == voter.Node && !replica.UnconfirmedCopy
		})
	})
}

// hasLostMajority reports whether group id has lost a voter, and its usable replicas are no majority.
// Until the repair after an earlier recovery, an unconfirmed copy would await any lost node.
func (p *recoveryPlan) hasLostMajority(id uint64, responses map[transport.NodeID]*peerpb.InspectSurvivorResponse) bool {
	replicas := p.replicas[id]
	voters := listVoters(replicas)
	awaitsAllNodes := 2*len(voters) <= p.state.ReplicaCount && slices.ContainsFunc(replicas, survivingReplica.GetUnconfirmedCopy)
	// Replicas that missed a move to the lost nodes list only the earlier voters.
	for _, group := range p.state.ListGroups() {
		if group.ID == id && group.ObservedIndex > findNewestInfo(replicas).GetAppliedIndex() {
			voters = append(voters, group.Members...)
		}
	}
	hasLostVoter := slices.ContainsFunc(voters, func(node transport.NodeID) bool { return responses[node] == nil })
	return (hasLostVoter || awaitsAllNodes) && !hasUsableMajority(replicas)
}

// checkCoverage returns an error unless every key will have exactly one shard.
func (p *recoveryPlan) checkCoverage() error {
	const advice = "start one of the lost nodes on its disk, or restore a backup"
	if len(p.replicas[uint64(metadata.MetadataGroup)]) == 0 {
		return apierror.New(apierror.InvalidArgument, "no replica of the metadata group survives; %s", advice)
	}
	for _, shard := range p.state.Shards {
		if p.isExtracted(shard) {
			continue
		}
		if len(p.replicas[shard.ID]) == 0 && !p.isCreatedBySplit(shard) {
			return apierror.New(apierror.InvalidArgument, "no replica of shard %d survives; %s", shard.ID, advice)
		}
		if !slices.Contains(p.shardIDs, shard.ID) {
			continue
		}
		actual := p.logSources[shard.ID].Shard.GetRange().ToRange()
		if actual != shard.Range && (shard.SplitID == 0 || actual != shard.Range.Divide(2)[0]) {
			return apierror.New(apierror.InvalidArgument,
				"a split of shard %d was lost: its surviving replica has range %s, expected %s; %s",
				shard.ID, actual, shard.Range, advice)
		}
	}
	return nil
}
