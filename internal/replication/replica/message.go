package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

// Kind tells Raft's messages from those that replicas add. Its values are part of the wire format.
type Kind uint64

const (
	// KindRaft is a message of the library.
	KindRaft Kind = iota
	// KindCommitNotice is an empty MsgApp that needs no acknowledgment.
	KindCommitNotice
	// KindNoReplica tells a sender that the node lacks the addressed replica.
	KindNoReplica
	// KindRemoved tells a replica that its group has removed it.
	KindRemoved
	// KindResignation tells a follower that the leader of a term has stepped down.
	// With term 0 it is a probe for KindNoReplica, which a replica of any release ignores.
	KindResignation
	// KindBoundRequest asks a voter for its part in a quorum read. See sendBound.
	// Without a context, it only asks a follower to report once it has stored an entry.
	KindBoundRequest
	// KindBoundResponse answers KindBoundRequest. Without a context, it only reports a follower's durable index.
	KindBoundResponse
)

// Flags describe the sender of a Message. Their values are part of the wire format, which uses bit 0 itself.
type Flags uint64

const (
	// FlagDraining means that the sender is shutting down or has diverged, and will not lead.
	FlagDraining Flags = 2 << iota
	// FlagApplyBehind means that the sender would be slow to answer as the leader.
	FlagApplyBehind
	// FlagUnreachable means that a peer has sent the sender FlagRecipientUnreachable.
	FlagUnreachable
	// FlagRecipientUnreachable means that the sender's calls to the recipient go unanswered.
	FlagRecipientUnreachable
	// FlagSlow means Environment.IsSlow, or a much faster voter, without a backlog. A voter adds FlagApplyBehind.
	FlagSlow
	// FlagLacksDiskSpace means Environment.LacksDiskSpace.
	FlagLacksDiskSpace
	// FlagIndexUnavailable means Environment.IsIndexUnavailable.
	FlagIndexUnavailable
	// FlagTombstoned accompanies KindNoReplica if the node can never create the addressed replica.
	FlagTombstoned
	// FlagAwaitingFirstCommit means that the sender leads, and serves no read until it has committed an entry of its term.
	FlagAwaitingFirstCommit
	// FlagMissesVoter means that another voter is one of the sender's Environment.SilentNodes.
	FlagMissesVoter
	// FlagQuorumReads means that the sender leads, and that the group uses quorum reads for the rest of the term.
	FlagQuorumReads
	// FlagStalled means Environment.HasStalled.
	FlagStalled
)

// Has reports whether flag is set.
func (f Flags) Has(flag Flags) bool { return f&flag != 0 }

// Message is what the replicas of a group exchange.
type Message struct {
	Kind  Kind
	Flags Flags
	// Raft holds only From, To and Term from KindNoReplica to KindResignation.
	Raft *raftpb.Message
}

// GetAppendBytes returns SumEntryBytes of an append's entries, and zero for any other message.
func (e Message) GetAppendBytes() int64 {
	if e.Raft.GetType() != raftpb.MsgApp {
		return 0
	}
	return SumEntryBytes(e.Raft.GetEntries())
}

// IsValid makes the checks that need no replica state.
func (e Message) IsValid() bool {
	m := e.Raft
	if m.GetTo() == 0 || m.GetFrom() == 0 || m.GetTo() == m.GetFrom() || e.Kind > KindBoundResponse ||
		max(m.GetTo(), m.GetFrom(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit()) > membership.MaxRaftValue {
		return false
	}
	if e.Kind >= KindBoundRequest {
		return len(m.GetContext()) == 0 || len(m.GetContext()) == 8
	}
	if e.Kind >= KindNoReplica {
		return true
	}
	// Raft takes a message without a term for a local one.
	if (m.GetTerm() == 0) != (m.GetType() == raftpb.MsgReadIndex) {
		return false
	}
	switch m.GetType() {
	case raftpb.MsgApp:
		return hasValidEntries(m)
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(m.GetContext()) == 0 || len(m.GetContext()) == 8
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		return len(m.GetEntries()) == 1 && len(m.GetEntries()[0].GetData()) == 8
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

func hasValidEntries(m *raftpb.Message) bool {
	term := m.GetLogTerm()
	for _, entry := range m.GetEntries() {
		if entry.GetTerm() < term || len(entry.GetData()) > MaxCommandBytes ||
			(entry.GetType() != raftpb.EntryNormal && !IsMembershipEntry(entry)) {
			return false
		}
		term = entry.GetTerm()
	}
	return term <= m.GetTerm()
}
