package membership

import (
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
}

func (t Target) includes(node transport.NodeID) bool {
	return node != 0 && slices.Contains(t.Nodes, node) && !slices.Contains(t.Retired, node)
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
	Change     *raftpb.ConfChange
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
}

// PlanStep returns the zero Step if the target is reached, or no step is safe yet.
func (p Planner) PlanStep() Step {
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

func (p Planner) planChange() *raftpb.ConfChange {
	for _, member := range p.State.Members {
		switch isIncluded := p.Target.includes(member.Node); {
		case member.Learner && !isIncluded && p.canRemove(member):
			return NewChange(raftpb.ConfChangeRemoveNode, member)
		case member.Learner && isIncluded && p.GetHealth(member) >= Trailing:
			return NewChange(raftpb.ConfChangeAddNode, member)
		case !member.Learner && slices.Contains(p.Target.Retired, member.Node) && p.canDemote(member):
			return NewChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, node := range p.Target.Nodes {
		if p.Target.includes(node) && p.State.FindNode(node).ReplicaID == 0 {
			return NewChange(raftpb.ConfChangeAddLearnerNode, Member{ReplicaID: p.State.NextReplicaID, Node: node})
		}
	}
	var leaving Member
	for _, member := range p.State.Members {
		if !member.Learner && !p.Target.includes(member.Node) && p.canDemote(member) && !p.isOnlyServingVoter(member) &&
			(leaving.ReplicaID == 0 || p.GetHealth(member) < p.GetHealth(leaving)) {
			leaving = member
		}
	}
	if leaving.ReplicaID != 0 && p.hasSurplusVoter() {
		return NewChange(raftpb.ConfChangeAddLearnerNode, leaving)
	}
	return nil
}

func (p Planner) isOnlyServingVoter(voter Member) bool {
	return p.IsServing(voter) && !slices.ContainsFunc(p.State.Members, func(other Member) bool {
		return other != voter && other.IsVoter() && p.IsServing(other)
	})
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

// countHealthyVoters counts the voters other than excluded that are caught up, and whose data will stay.
func (p Planner) countHealthyVoters(excluded Member) (healthyCount int) {
	for _, member := range p.State.Members {
		if !member.Learner && member != excluded && !slices.Contains(p.Target.Retired, member.Node) &&
			p.GetHealth(member) >= Trailing {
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
