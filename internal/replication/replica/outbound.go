package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// sendMessage adapts one of Raft's messages for a peer. Only routeMessage calls it.
func (r *Replica) sendMessage(m *raftpb.Message) {
	outgoing := Outgoing{Message: Message{Kind: KindRaft, Flags: r.getFlags(), Raft: m}, Node: r.findRoute(m.GetTo())}
	r.addCommitHint(m)
	switch m.GetType() {
	case raftpb.MsgApp:
		if len(m.GetEntries()) == 0 && r.cause == causeAcknowledgment {
			outgoing.Kind, outgoing.IsDeferrable = KindCommitNotice, true
		}
	case raftpb.MsgHeartbeat:
		r.addRetention(m)
		// Periodic heartbeats leave together at the end of the tick.
		outgoing.IsDeferrable = len(m.GetContext()) == 0
		if !outgoing.IsDeferrable && binary.LittleEndian.Uint64(m.GetContext())&stalledReadBit == 0 {
			r.leadership.lastReadSequence = binary.LittleEndian.Uint64(m.GetContext())
		}
	case raftpb.MsgHeartbeatResp:
		// An idle node answers a periodic heartbeat in the frame of its own.
		outgoing.IsDeferrable = len(m.GetContext()) == 0 && r.environment.IsIdle
	case raftpb.MsgPreVote:
		if !r.mayCampaign() {
			return
		}
	case raftpb.MsgPreVoteResp:
		if m.GetReject() {
			r.election.rejectionTick = r.environment.Tick
		}
	case raftpb.MsgReadIndex:
		// Raft forwards the requests of other replicas too, but their terms are unknown here.
		if m.GetFrom() != r.id {
			return
		}
		m.LogTerm = new(r.hardState.Term)
	case raftpb.MsgReadIndexResp:
		m.Index = new(r.raiseReadIndex(m.GetIndex()))
	}
	if outgoing.Node != 0 {
		r.effects.Messages = append(r.effects.Messages, outgoing)
	}
}

// sendNotice sends a message that Raft never sees, and that promises nothing about the log.
func (r *Replica) sendNotice(kind Kind, recipient membership.Member, term uint64, isDeferrable bool) {
	notice := Message{Kind: kind, Raft: &raftpb.Message{To: &recipient.ReplicaID, From: &r.id, Term: &term}}
	r.effects.Messages = append(r.effects.Messages, Outgoing{notice, recipient.Node, isDeferrable})
}

func (r *Replica) getFlags() (flags Flags) {
	if r.avoidsLeadership() {
		flags |= FlagDraining
	}
	if r.environment.LacksDiskSpace {
		flags |= FlagLacksDiskSpace
	}
	if r.isLeader() && r.hardState.Commit < r.leadership.firstIndex {
		flags |= FlagAwaitingFirstCommit
	}
	if r.leadsQuorumReads() {
		flags |= FlagQuorumReads
	}
	if r.environment.IsIndexUnavailable {
		flags |= FlagIndexUnavailable
	}
	if r.missesVoter() {
		flags |= FlagMissesVoter
	}
	if r.environment.HasStalled {
		flags |= FlagStalled
	}
	if r.applying.isBehind {
		flags |= FlagApplyBehind
	} else if r.isSlow() {
		flags |= FlagSlow
		// FlagApplyBehind keeps the leadership away from a voter.
		if !r.applied.FindReplica(r.id).Learner {
			flags |= FlagApplyBehind
		}
	}
	return flags
}

// findRoute returns the node of a replica, or zero.
func (r *Replica) findRoute(replicaID uint64) transport.NodeID {
	if node := r.applied.FindReplica(replicaID).Node; node != 0 {
		return node
	}
	return r.routes[replicaID]
}
