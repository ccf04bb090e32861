package membership

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Target is the membership that a group should have.
type Target struct {
	// Nodes should be the voters. The disks of Retired are gone for good.
	Nodes, Retired []transport.NodeID
	// PreferredLeader is zero for any.
	PreferredLeader transport.NodeID
	// Zones has the nodes that declare a zone. It is immutable.
	Zones map[transport.NodeID]string
}

func (t Target) includes(node transport.NodeID) bool {
	return node != 0 && slices.Contains(t.Nodes, node) && !slices.Contains(t.Retired, node)
}

// hasVitalZone reports whether the loss of a declared zone would leave voters without a majority.
func (t Target) hasVitalZone(voters []transport.NodeID) bool {
	countsByZone := map[string]int{}
	for _, node := range voters {
		if zone := t.Zones[node]; zone != "" {
			if countsByZone[zone]++; 2*countsByZone[zone] >= len(voters) {
				return true
			}
		}
	}
	return false
}

// GetMajorityCount returns the size of the smallest majority of Nodes.
func (t Target) GetMajorityCount() int { return len(t.Nodes)/2 + 1 }

// Health is a leader's view of a member.
type Health int

// The values of Health, from worst to best.
const (
	Unresponsive Health = iota
	Lagging
	// Trailing keeps up with the log, at a bounded delay.
	Trailing
	// Slow is caught up, on a node that should not lead.
	Slow
	CaughtUp
)

// Step is a membership change, a leadership transfer, or neither.
type Step struct {
	Change     raftpb.ConfChangeI
	Transferee uint64
}

// Planner chooses a leader's next step toward its target. It performs no I/O.
//
// A voter leaves in two steps, as a learner first. A replica destroys itself
// when it learns of its removal, and by then a majority has stored that it is
// no voter, so no restarted replica can still need its vote.
type Planner struct {
	State  AppliedState
	Target Target
	// Leader is a replica ID.
	Leader    uint64
	GetHealth func(Member) Health
	// IsServing reports whether a member answers index queries.
	IsServing func(Member) bool
	// AllowsJointChanges means that all nodes understand a joint configuration.
	AllowsJointChanges bool
	// IsPartnerOverdue ends a learner's wait for a second one, while the group has too few voters.
	IsPartnerOverdue bool
}

// PlanStep returns the zero Step if the target is reached, or no step is safe yet.
func (p Planner) PlanStep() Step {
	if p.State.IsJoint() {
		return p.planJointEnd()
	}
	if len(p.Target.Nodes) > 0 {
		if change := p.planChange(); change != nil {
			return Step{Change: change}
		}
	}
	leader, successor := p.State.FindReplica(p.Leader), p.ChooseSuccessor()
	mustLeave := !p.Target.includes(leader.Node) && p.Target.includes(successor.Node) && p.hasSurplusVoter()
	if successor.ReplicaID == 0 {
		return Step{}
	}
	health := p.GetHealth(successor)
	// A replica whose index is behind needs its processors, and sends no hints to the others.
	isPreferred := successor.Node == p.Target.PreferredLeader && (p.IsServing(successor) || !p.IsServing(leader))
	if (mustLeave && health >= Trailing) || (isPreferred && health == CaughtUp) {
		return Step{Transferee: successor.ReplicaID}
	}
	return Step{}
}

func (p Planner) planChange() raftpb.ConfChangeI {
	for _, member := range p.State.Members {
		switch isIncluded := p.Target.includes(member.Node); {
		case member.Learner && !isIncluded && p.canRemove(member):
			return NewChange(raftpb.ConfChangeRemoveNode, member)
		case member.Learner && isIncluded && p.GetHealth(member) >= Trailing:
			if change := p.planRoleChange(member); change != nil {
				return change
			}
		case !member.Learner && slices.Contains(p.Target.Retired, member.Node) && p.canDemote(member):
			return NewChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, node := range p.Target.Nodes {
		if p.Target.includes(node) && p.State.FindNode(node).ReplicaID == 0 {
			return NewChange(raftpb.ConfChangeAddLearnerNode, Member{ReplicaID: p.State.NextReplicaID, Node: node})
		}
	}
	for _, voter := range p.listLeavingVoters() {
		if p.hasSurplusVoter() && p.canDemote(voter) && p.keepsServingVoter(p.State.beginTransition(voter).GetNextState()) {
			if change := p.planRoleChange(voter); change != nil {
				return change
			}
		}
	}
	return nil
}

// listLeavingVoters returns the voters outside the target, the least healthy first.
func (p Planner) listLeavingVoters() []Member {
	voters := slices.DeleteFunc(slices.Clone(p.State.Members), func(member Member) bool {
		return member.Learner || p.Target.includes(member.Node)
	})
	slices.SortStableFunc(voters, func(a, b Member) int { return cmp.Compare(p.GetHealth(a), p.GetHealth(b)) })
	return voters
}

// planRoleChange promotes a learner or demotes a voter, or returns nil while that would make the group depend on one zone.
// An odd number of voters stays odd if a second member can change too: half of an even number is no majority.
func (p Planner) planRoleChange(member Member) raftpb.ConfChangeI {
	allowsJoint := func(voterCount int) bool { return voterCount >= minJointVoterCount && voterCount%2 == 1 }
	single := NewChange(getRoleChange(member), member)
	if !p.AllowsJointChanges || !allowsJoint(p.State.CountVoters()) || !allowsJoint(len(p.Target.Nodes)) {
		return single
	}
	for _, partner := range p.listPartners(member) {
		next := p.State.beginTransition(member, partner).GetNextState()
		if partner != member && p.hasHealthyQuorum(next) && p.keepsServingVoter(next) && p.keepsZoneTolerance(next) {
			return NewJointChange(member, partner)
		}
	}
	isGrowthOverdue := p.IsPartnerOverdue && member.Learner && p.State.CountVoters() < len(p.Target.Nodes)
	if isGrowthOverdue || p.keepsZoneTolerance(p.State.beginTransition(member).GetNextState()) {
		return single
	}
	return nil
}

// listPartners returns the members whose role may change together with that of member, and may include member itself.
func (p Planner) listPartners(member Member) (partners []Member) {
	if member.Learner && p.State.CountVoters() < len(p.Target.Nodes) {
		partners = slices.DeleteFunc(slices.Clone(p.State.Members), func(other Member) bool {
			return !other.Learner || !p.Target.includes(other.Node) || p.GetHealth(other) < Trailing
		})
	}
	return append(partners, p.listLeavingVoters()...)
}

// planJointEnd ignores the target, which the following steps approach. An Outgoing leader first hands over.
func (p Planner) planJointEnd() Step {
	next := p.State.GetNextState()
	switch {
	case !p.hasHealthyQuorum(next):
		return Step{}
	case next.FindReplica(p.Leader).IsVoter():
		return Step{Change: NewJointEnd()}
	}
	p.State = next
	return Step{Transferee: p.ChooseSuccessor().ReplicaID}
}

func (p Planner) hasHealthyQuorum(state AppliedState) bool { return state.HasQuorum(p.isHealthy) }

// keepsServingVoter reports whether a voter of next answers index queries, or none does now.
func (p Planner) keepsServingVoter(next AppliedState) bool {
	isServingVoter := func(member Member) bool { return member.IsVoter() && p.IsServing(member) }
	return slices.ContainsFunc(next.Members, isServingVoter) || !slices.ContainsFunc(p.State.Members, isServingVoter)
}

// keepsZoneTolerance reports whether next outlasts the loss of any zone, or the current voters or the target do not.
func (p Planner) keepsZoneTolerance(next AppliedState) bool {
	return !p.Target.hasVitalZone(ListVoterNodes(next.Members)) ||
		p.Target.hasVitalZone(ListVoterNodes(p.State.Members)) || p.Target.hasVitalZone(p.Target.Nodes)
}

func (p Planner) hasSurplusVoter() bool { return p.State.CountVoters() > len(p.Target.Nodes) }

// canDemote reports whether the other healthy voters are a majority both of the remaining voters and of
// the target. It leaves the group at most one voter short, because each further one would shrink its quorum.
func (p Planner) canDemote(voter Member) bool {
	remainingCount := p.State.CountVoters() - 1
	return voter.ReplicaID != p.Leader && remainingCount >= len(p.Target.Nodes)-1 &&
		p.countHealthyVoters(voter) >= max(remainingCount/2+1, p.Target.GetMajorityCount())
}

// canRemove reports whether the healthy voters are a majority of the target or, after a recovery, all voters.
func (p Planner) canRemove(learner Member) bool {
	return p.countHealthyVoters(learner) >= min(p.State.CountVoters(), p.Target.GetMajorityCount())
}

// isHealthy reports whether member is caught up, and its data will stay.
func (p Planner) isHealthy(member Member) bool {
	return !slices.Contains(p.Target.Retired, member.Node) && p.GetHealth(member) >= Trailing
}

func (p Planner) countHealthyVoters(excluded Member) (healthyCount int) {
	for _, member := range p.State.Members {
		if !member.Learner && member != excluded && p.isHealthy(member) {
			healthyCount++
		}
	}
	return healthyCount
}

// ChooseSuccessor returns the best responsive voter other than the leader: the
// healthiest, then one that serves, then the preferred leader, then one in the target.
func (p Planner) ChooseSuccessor() (best Member) {
	bestScore := 0
	for _, member := range p.State.Members {
		if member.Learner || member.ReplicaID == p.Leader || p.GetHealth(member) == Unresponsive {
			continue
		}
		score := 8 * int(p.GetHealth(member))
		if p.IsServing(member) {
			score += 4
		}
		if member.Node == p.Target.PreferredLeader {
			score += 2
		}
		if p.Target.includes(member.Node) {
			score++
		}
		if score > bestScore {
			best, bestScore = member, score
		}
	}
	return best
}
