package replica

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const maxRouteCount = 64

func (r *Replica) handleReceived(e Received) {
	m := e.Message.Raft
	switch kind := e.Message.Kind; {
	case r.isUnconfirmedCopy():
	case kind == KindRemoved:
		r.effects.RemovalReporter = e.Sender
	case !r.admitSender(membership.Member{ReplicaID: m.GetFrom(), Node: e.Sender}):
	case kind == KindResignation:
		if m.GetTerm() == r.hardState.Term && m.GetFrom() == r.softState.Lead {
			r.suspectLeader()
		}
	case kind == KindNoReplica:
		r.noteFollowerMessage(e.Message)
	case kind == KindBoundRequest || kind == KindBoundResponse:
		r.handleBound(e.Message)
	default:
		r.handleRaftMessage(e)
		if e.Message.Flags.Has(FlagQuorumReads) {
			r.collectReady() // The message may have begun the term.
			r.quorum.isActive = r.quorum.isActive || m.GetTerm() == r.hardState.Term
		}
	}
}

// admitSender checks sender against the applied membership.
func (r *Replica) admitSender(sender membership.Member) bool {
	if member := r.applied.FindReplica(sender.ReplicaID); member.ReplicaID != 0 {
		return member.Node == sender.Node
	}
	if sender.ReplicaID < r.applied.NextReplicaID {
		r.sendNotice(KindRemoved, sender, 0, false)
		return false
	}
	if r.routes == nil || len(r.routes) >= maxRouteCount {
		r.routes = map[uint64]transport.NodeID{}
	}
	r.routes[sender.ReplicaID] = sender.Node
	return true
}

func (r *Replica) handleRaftMessage(e Received) {
	m := e.Message.Raft
	if r.isLeader() {
		r.noteFollowerMessage(e.Message)
	}
	if (m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgApp) && m.GetTerm() >= r.hardState.Term {
		r.election.leaderTick = r.environment.Tick
	}
	r.readCommitHint(m)
	if !r.admitMessage(e) {
		return
	}
	switch {
	case m.GetType() == raftpb.MsgVoteResp:
		// Raft would elect a candidate by the other votes alone, before its term is durable.
		// After a crash, it could lead that term again and write different entries.
		r.outbox.releaseAfterTerm(m)
		return
	case m.GetType() == raftpb.MsgHeartbeat && m.GetTerm() >= r.hardState.Term:
		r.readRetention(m)
	case m.GetType() == raftpb.MsgAppResp && !m.GetReject():
		r.cause = causeAcknowledgment
	case e.Message.Kind == KindCommitNotice:
		r.cause = causeCommitNotice
	case m.GetType() == raftpb.MsgPreVote && r.softState.Lead != raft.None:
		r.election.ignoredPreVote = m
	}
	r.stepRaft(m)
}

// admitMessage reports whether Raft should see a message. It stops what would make the
// library panic, and answers what does not need the library.
func (r *Replica) admitMessage(e Received) bool {
	m := e.Message.Raft
	isForThisLeader := r.isLeader() && m.GetTerm() == r.hardState.Term
	switch m.GetType() {
	case raftpb.MsgApp:
		return r.admitAppend(m, e.IsOverBudget) && r.limitAppendToDisk(e.Message)
	case raftpb.MsgAppResp:
		return !isForThisLeader || max(m.GetIndex(), m.GetRejectHint()) <= r.lastIndex
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index never exceeds what this replica acknowledged.
		if m.GetCommit() > r.lastIndex {
			r.fail(fmt.Errorf("%w: the replica acknowledged index %d, and its log ends at %d",
				ErrStaleDisk, m.GetCommit(), r.lastIndex))
			return false
		}
	case raftpb.MsgHeartbeatResp:
		if !isForThisLeader || len(m.GetContext()) == 0 {
			return true
		}
		sequence := binary.LittleEndian.Uint64(m.GetContext())
		if sequence&stalledReadBit != 0 {
			r.confirmStalledRead(m.GetFrom(), sequence)
		}
		return sequence <= r.leadership.lastReadSequence
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() {
			// The request is sent even below the floor, because it makes a diverged replica campaign.
			if !r.mayVoteForSelf() {
				return false
			}
			r.skipTerms(m)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		r.skipTerms(m)
		return !r.isBelowVoteFloor(getLogPosition(m))
	case raftpb.MsgVoteResp:
		// A vote may answer a campaign that a crash has erased.
		return m.GetReject() || (m.GetTerm() == r.hardState.Term && r.hardState.Vote == r.id)
	case raftpb.MsgTimeoutNow:
		r.election.transferRequest = m
		return !r.avoidsLeadership() && r.mayVoteForSelf()
	case raftpb.MsgReadIndex:
		return r.isLeader() && !r.answerReadIndex(m)
	}
	return true
}

func (r *Replica) admitAppend(m *raftpb.Message, isOverBudget bool) bool {
	if r.outbox.heldCount >= maxHeldMessages {
		return false
	}
	if m.GetTerm() >= r.hardState.Term && r.contradictsCommittedLog(m) {
		r.fence(r.findRoute(m.GetFrom()))
		return false
	}
	return len(m.GetEntries()) == 0 || (!isOverBudget && r.hardState.Commit-r.applied.Index <= maxUnappliedEntries)
}

// contradictsCommittedLog reports whether an append names another term for a
// committed index. Raft would acknowledge such an append without comparing.
func (r *Replica) contradictsCommittedLog(m *raftpb.Message) bool {
	limit := r.getStoredCommitIndex()
	// By the log matching property, only the last overlapping entry matters.
	last := getLogPosition(m)
	if last.Index > limit {
		return false
	}
	if count := min(uint64(len(m.GetEntries())), limit-last.Index); count > 0 {
		last = getEntryID(m.GetEntries()[count-1])
	}
	term, err := r.config.Log.Term(last.Index)
	if err != nil {
		return last.Term != 0 && r.GetHistory().ConflictsWith(wal.History{last})
	}
	return term != last.Term
}
