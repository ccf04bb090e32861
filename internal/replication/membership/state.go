// Package membership describes the members of a Raft group, and plans their changes.
package membership

import (
	"encoding/binary"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// InitialIndex is the index that a new group's log starts after.
	InitialIndex = 10
	// InitialTerm is the term at InitialIndex.
	InitialTerm = 1

	appliedStateVersion = 1
	// learnerRole is the stored role of a learner. That of a voter is twice its Transition.
	learnerRole = 1
	// MaxRaftValue bounds IDs, terms and indexes from peers, so that none
	// overflows or collides with the IDs that Raft reserves.
	MaxRaftValue = 1 << 62
)

// GroupID identifies a Raft group.
type GroupID uint64

// MetadataGroup is the only group that is not a shard.
const MetadataGroup GroupID = 0

// Member is one replica of a group.
type Member struct {
	// ReplicaID is the Raft ID. A group never reuses one.
	ReplicaID uint64
	Node      transport.NodeID
	Learner   bool
	// Transition is Unchanged for a learner.
	Transition Transition
}

// AppliedState is the Raft state that a state machine stores with its data.
// Members is immutable.
type AppliedState struct {
	Index, Term   uint64
	Members       []Member
	NextReplicaID uint64
}

// NewInitialState returns the state of a new group whose voters are nodes. All
// of them must pass the same nodes in the same order.
func NewInitialState(nodes []transport.NodeID) AppliedState {
	state := AppliedState{Index: InitialIndex, Term: InitialTerm, NextReplicaID: uint64(len(nodes)) + 1}
	for i, node := range nodes {
		state.Members = append(state.Members, Member{ReplicaID: uint64(i) + 1, Node: node})
	}
	return state
}

// NewSplitState returns the initial state of a group with the same members.
func (s AppliedState) NewSplitState() AppliedState {
	return AppliedState{Index: InitialIndex, Term: InitialTerm, Members: slices.Clone(s.Members), NextReplicaID: s.NextReplicaID}
}

// MarshalBinary encodes the state. It never fails.
func (s AppliedState) MarshalBinary() ([]byte, error) {
	return s.AppendTo(make([]byte, 0, 64)), nil
}

// AppendTo appends the output of MarshalBinary to buffer.
func (s AppliedState) AppendTo(buffer []byte) []byte {
	buffer = wire.AppendUvarints(buffer, appliedStateVersion, s.Index, s.Term, s.NextReplicaID, uint64(len(s.Members)))
	for _, member := range s.Members {
		role := uint64(member.Transition) << 1
		if member.Learner {
			role = learnerRole
		}
		buffer = wire.AppendUvarints(buffer, member.ReplicaID, uint64(member.Node), role)
	}
	return buffer
}

// UnmarshalBinary decodes the output of MarshalBinary.
func (s *AppliedState) UnmarshalBinary(data []byte) error {
	reader := wire.NewDecoder(data)
	if version := reader.ReadUvarint(); version != appliedStateVersion {
		return fmt.Errorf("applied state has version %d, expected %d", version, appliedStateVersion)
	}
	state := AppliedState{Index: reader.ReadUvarint(), Term: reader.ReadUvarint(), NextReplicaID: reader.ReadUvarint()}
	for range reader.ReadListLength(3) {
		id, node, role := reader.ReadUvarint(), transport.NodeID(reader.ReadUvarint()), reader.ReadUvarint()
		if role != learnerRole && (role&1 != 0 || role>>1 > uint64(Outgoing)) {
			return fmt.Errorf("applied state has role %d for replica %d, expected 0, 1, 2 or 4", role, id)
		}
		state.Members = append(state.Members, Member{id, node, role == learnerRole, Transition(role >> 1)})
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("decode applied state: %w", err)
	}
	*s = state
	return nil
}

// Validate checks that Raft can run with the state.
func (s AppliedState) Validate() error {
	if s.Index == 0 || s.Term == 0 || max(s.Index, s.Term, s.NextReplicaID) > MaxRaftValue {
		return fmt.Errorf("applied state has index %d, term %d and next replica ID %d, expected 1 to %d",
			s.Index, s.Term, s.NextReplicaID, uint64(MaxRaftValue))
	}
	for _, member := range s.Members {
		if member.ReplicaID == 0 || member.ReplicaID >= s.NextReplicaID || member.Node == 0 ||
			s.FindReplica(member.ReplicaID) != member || s.FindNode(member.Node) != member {
			return fmt.Errorf("applied state has an invalid or duplicate member %+v", member)
		}
	}
	if s.CountVoters() == 0 {
		return fmt.Errorf("applied state has no voter among %d members", len(s.Members))
	}
	if !s.hasValidTransitions() {
		return fmt.Errorf("applied state has members %+v, expected two in transition, and %d or more voters before and after",
			s.Members, minJointVoterCount)
	}
	return nil
}

// FindReplica returns the zero Member if replicaID is not a member.
func (s AppliedState) FindReplica(replicaID uint64) Member {
	for _, member := range s.Members {
		if member.ReplicaID == replicaID {
			return member
		}
	}
	return Member{}
}

// FindNode returns the zero Member if node holds no replica.
func (s AppliedState) FindNode(node transport.NodeID) Member {
	for _, member := range s.Members {
		if member.Node == node {
			return member
		}
	}
	return Member{}
}

// IsVoter is false for a learner and for the zero Member.
func (m Member) IsVoter() bool { return m.ReplicaID != 0 && !m.Learner }

// ListVoterNodes returns the nodes of the voters among members.
func ListVoterNodes(members []Member) (nodes []transport.NodeID) {
	for _, member := range members {
		if member.IsVoter() {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

// CountVoters returns the number of members that are not learners. Use HasQuorum for a majority.
func (s AppliedState) CountVoters() (count int) {
	for _, member := range s.Members {
		if !member.Learner {
			count++
		}
	}
	return count
}

// NewConfState returns the members in Raft's form.
func (s AppliedState) NewConfState() *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	isJoint := s.IsJoint()
	for _, member := range s.Members {
		switch {
		case member.Learner:
			state.Learners = append(state.Learners, member.ReplicaID)
		case member.Transition == Outgoing:
			state.LearnersNext = append(state.LearnersNext, member.ReplicaID)
		default:
			state.Voters = append(state.Voters, member.ReplicaID)
		}
		if isJoint && member.IsVoter() && member.Transition != Incoming {
			state.VotersOutgoing = append(state.VotersOutgoing, member.ReplicaID)
		}
	}
	return state
}

// NewChange returns the content of a membership entry.
func NewChange(kind raftpb.ConfChangeType, member Member) *raftpb.ConfChange {
	return &raftpb.ConfChange{
		Type: &kind, NodeId: &member.ReplicaID, Context: binary.LittleEndian.AppendUint64(nil, uint64(member.Node)),
	}
}

// ApplyChange returns the state after a membership entry, and the
// change to pass to Raft. Every replica ignores an invalid entry alike, and
// then the change is nil.
func (s AppliedState) ApplyChange(entry *raftpb.Entry) (AppliedState, raftpb.ConfChangeI) {
	if entry.GetType() == raftpb.EntryConfChangeV2 {
		return s.applyJointChange(entry.GetData())
	}
	change := &raftpb.ConfChange{}
	if s.IsJoint() || proto.Unmarshal(entry.GetData(), change) != nil || len(change.GetContext()) != 8 {
		return s, nil
	}
	member := Member{
		ReplicaID: change.GetNodeId(),
		Node:      transport.NodeID(binary.LittleEndian.Uint64(change.GetContext())),
		Learner:   change.GetType() == raftpb.ConfChangeAddLearnerNode,
	}
	next := s
	next.Members = slices.Clone(s.Members)
	position := slices.IndexFunc(s.Members, func(m Member) bool {
		return m.ReplicaID == member.ReplicaID && m.Node == member.Node
	})
	switch {
	case position < 0 && member.Learner && member.ReplicaID == s.NextReplicaID:
		next.Members = append(next.Members, member)
		next.NextReplicaID++
	case position >= 0 && change.GetType() == raftpb.ConfChangeRemoveNode:
		next.Members = slices.Delete(next.Members, position, position+1)
	case position >= 0 && (member.Learner || change.GetType() == raftpb.ConfChangeAddNode):
		next.Members[position] = member
	default:
		return s, nil
	}
	if next.Validate() != nil {
		return s, nil
	}
	return next, change
}
