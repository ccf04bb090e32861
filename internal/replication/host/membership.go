package host

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

type target struct {
	nodes, retired  []transport.NodeID
	preferredLeader transport.NodeID
}

func (t target) includes(node transport.NodeID) bool {
	return node != 0 && slices.Contains(t.nodes, node) && !slices.Contains(t.retired, node)
}

type health int

const (
	unresponsive health = iota
	lagging
	caughtUp
)

// step is a membership change, a leadership transfer, or neither.
type step struct {
	change     *raftpb.ConfChange
	transferee uint64
}

// planner chooses a leader's next step toward its target. It performs no I/O.
//
// A voter leaves in two steps, as a learner first. A replica destroys itself
// when it learns of its removal, and by then a majority has stored that it is
// no voter, so no restarted replica can still need its vote.
type planner struct {
	state     membership.AppliedState
	target    target
	leader    uint64
	getHealth func(membership.Member) health
}

func (p planner) planStep() step {
	if len(p.target.nodes) > 0 {
		if change := p.planChange(); change != nil {
			return step{change: change}
		}
	}
	leader, successor := p.state.FindReplica(p.leader), p.chooseSuccessor()
	mustLeave := !p.target.includes(leader.Node) && p.target.includes(successor.Node) && p.hasSurplusVoter()
	if successor.ReplicaID != 0 && p.getHealth(successor) == caughtUp && (mustLeave || successor.Node == p.target.preferredLeader) {
		return step{transferee: successor.ReplicaID}
	}
	return step{}
}

func (p planner) planChange() *raftpb.ConfChange {
	for _, member := range p.state.Members {
		switch isIncluded := p.target.includes(member.Node); {
		case member.Learner && !isIncluded:
			return membership.NewChange(raftpb.ConfChangeRemoveNode, member)
		case member.Learner && p.getHealth(member) == caughtUp:
			return membership.NewChange(raftpb.ConfChangeAddNode, member)
		case !member.Learner && slices.Contains(p.target.retired, member.Node) && p.canDemote(member):
			return membership.NewChange(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, node := range p.target.nodes {
		if p.target.includes(node) && p.state.FindNode(node).ReplicaID == 0 {
			return membership.NewChange(raftpb.ConfChangeAddLearnerNode, membership.Member{ReplicaID: p.state.NextReplicaID, Node: node})
		}
	}
	var leaving membership.Member
	for _, member := range p.state.Members {
		if !member.Learner && !p.target.includes(member.Node) && p.canDemote(member) &&
			(leaving.ReplicaID == 0 || p.getHealth(member) < p.getHealth(leaving)) {
			leaving = member
		}
	}
	if leaving.ReplicaID != 0 && p.hasSurplusVoter() {
		return membership.NewChange(raftpb.ConfChangeAddLearnerNode, leaving)
	}
	return nil
}

func (p planner) hasSurplusVoter() bool { return p.state.CountVoters() > len(p.target.nodes) }

// canDemote reports whether the other voters have a caught-up majority.
func (p planner) canDemote(voter membership.Member) bool {
	healthyCount := 0
	for _, member := range p.state.Members {
		if !member.Learner && member != voter && p.getHealth(member) == caughtUp {
			healthyCount++
		}
	}
	return voter.ReplicaID != p.leader && healthyCount > (p.state.CountVoters()-1)/2
}

// chooseSuccessor returns the best responsive voter other than the leader: the
// healthiest, then the preferred leader, then one in the target.
func (p planner) chooseSuccessor() (best membership.Member) {
	bestScore := 0
	for _, member := range p.state.Members {
		if member.Learner || member.ReplicaID == p.leader || p.getHealth(member) == unresponsive {
			continue
		}
		score := 4 * int(p.getHealth(member))
		if member.Node == p.target.preferredLeader {
			score += 2
		}
		if p.target.includes(member.Node) {
			score++
		}
		if score > bestScore {
			best, bestScore = member, score
		}
	}
	return best
}
