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

// Health is a leader's view of a member.
type Health int

// The values of Health, from worst to best.
const (
	Unresponsive Health = iota
	Lagging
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
	if (mustLeave && health >= Slow) || (successor.Node == p.Target.PreferredLeader && health == CaughtUp) {
		return Step{Transferee: successor.ReplicaID}
	}
	return Step{}
}

func (p Planner) planChange() *raftpb.ConfChange {
	for _, member := range p.State.Members {
		switch isIncluded := p.Target.includes(member.Node); {
		case member.Learner && !isIncluded:
			return NewChange(raftpb.ConfChangeRemoveNode, member)
		case member.Learner && p.GetHealth(member) >= Slow:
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
		if !member.Learner && !p.Target.includes(member.Node) && p.canDemote(member) &&
			(leaving.ReplicaID == 0 || p.GetHealth(member) < p.GetHealth(leaving)) {
			leaving = member
		}
	}
	if leaving.ReplicaID != 0 && p.hasSurplusVoter() {
		return NewChange(raftpb.ConfChangeAddLearnerNode, leaving)
	}
	return nil
}

func (p Planner) hasSurplusVoter() bool { return p.State.CountVoters() > len(p.Target.Nodes) }

// canDemote reports whether the other voters have a caught-up majority.
func (p Planner) canDemote(voter Member) bool {
	healthyCount := 0
	for _, member := range p.State.Members {
		if !member.Learner && member != voter && p.GetHealth(member) >= Slow {
			healthyCount++
		}
	}
	return voter.ReplicaID != p.Leader && healthyCount > (p.State.CountVoters()-1)/2
}

// ChooseSuccessor returns the best responsive voter other than the leader: the
// healthiest, then the preferred leader, then one in the target.
func (p Planner) ChooseSuccessor() (best Member) {
	bestScore := 0
	for _, member := range p.State.Members {
		if member.Learner || member.ReplicaID == p.Leader || p.GetHealth(member) == Unresponsive {
			continue
		}
		score := 4 * int(p.GetHealth(member))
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
