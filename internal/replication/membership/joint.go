package membership

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A joint configuration changes two voters at once. It needs a majority of both the former and the next voters,
// so it outlasts each failure that both of them outlast. See journal/joint-configurations.md.

// Transition is a voter's part in a joint configuration.
type Transition uint8

// The values of Transition. The applied state and peerpb.Member store them.
const (
	// Unchanged also applies to learners, and to all members outside a joint configuration.
	Unchanged Transition = iota
	// Incoming was a learner, and counts only among the next voters.
	Incoming
	// Outgoing counts only among the former voters, and will be a learner.
	Outgoing
)

// minJointVoterCount applies to both the former and the next voters. Together they are at least four, so
// the rules for up to three voters never apply to a joint configuration.
const minJointVoterCount = 3

// IsJoint reports whether the members are a joint configuration.
func (s AppliedState) IsJoint() bool {
	return slices.ContainsFunc(s.Members, func(member Member) bool { return member.Transition != Unchanged })
}

// HasQuorum reports whether the voters for which isCounted is true can elect a leader and commit.
func (s AppliedState) HasQuorum(isCounted func(Member) bool) bool {
	// A margin is the number of counted voters less that of the others.
	formerMargin, nextMargin := 0, 0
	for _, member := range s.Members {
		if member.Learner {
			continue
		}
		vote := -1
		if isCounted(member) {
			vote = 1
		}
		if member.Transition != Incoming {
			formerMargin += vote
		}
		if member.Transition != Outgoing {
			nextMargin += vote
		}
	}
	return formerMargin > 0 && nextMargin > 0
}

// GetNextState returns the state after the end of a joint configuration, and otherwise an equal one.
func (s AppliedState) GetNextState() AppliedState {
	s.Members = slices.Clone(s.Members)
	for i, member := range s.Members {
		s.Members[i].Learner, s.Members[i].Transition = member.Learner || member.Transition == Outgoing, Unchanged
	}
	return s
}

// beginTransition returns s with the voters among members Outgoing, and the learners Incoming.
func (s AppliedState) beginTransition(members ...Member) AppliedState {
	s.Members = slices.Clone(s.Members)
	for i, member := range s.Members {
		switch {
		case !slices.Contains(members, member):
		case member.Learner:
			s.Members[i].Learner, s.Members[i].Transition = false, Incoming
		default:
			s.Members[i].Transition = Outgoing
		}
	}
	return s
}

func (s AppliedState) hasValidTransitions() bool {
	counts := map[Transition]int{}
	for _, member := range s.Members {
		if member.IsVoter() {
			counts[member.Transition]++
		}
	}
	return !s.IsJoint() || counts[Incoming]+counts[Outgoing] == 2 &&
		counts[Unchanged]+min(counts[Incoming], counts[Outgoing]) >= minJointVoterCount
}

// NewJointChange returns the content of an entry that begins a joint configuration.
// Each of first and second is a learner that it promotes, or a voter that it demotes.
func NewJointChange(first, second Member) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum()}
	for _, member := range []Member{first, second} {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{
			Type: new(getRoleChange(member)), NodeId: new(member.ReplicaID),
		})
	}
	return change
}

// getRoleChange returns the type of change that promotes a learner, or demotes a voter.
func getRoleChange(member Member) raftpb.ConfChangeType {
	if member.Learner {
		return raftpb.ConfChangeAddNode
	}
	return raftpb.ConfChangeAddLearnerNode
}

// NewJointEnd returns the content of an entry that ends a joint configuration.
// It has a context, because only the first entry of a term may lack data.
func NewJointEnd() *raftpb.ConfChangeV2 { return &raftpb.ConfChangeV2{Context: []byte{0}} }

func (s AppliedState) applyJointChange(data []byte) (AppliedState, raftpb.ConfChangeI) {
	change := &raftpb.ConfChangeV2{}
	switch {
	case proto.Unmarshal(data, change) != nil:
	case s.IsJoint() && change.LeaveJoint():
		return s.GetNextState(), change
	case !s.IsJoint() && len(change.GetChanges()) == 2:
		first, second := s.FindReplica(change.GetChanges()[0].GetNodeId()), s.FindReplica(change.GetChanges()[1].GetNodeId())
		next := s.beginTransition(first, second)
		if proto.Equal(change, NewJointChange(first, second)) && next.IsJoint() && next.Validate() == nil {
			return next, change
		}
	}
	return s, nil
}
