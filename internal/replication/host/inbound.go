package host

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const maxRouteCount = 64

var errFenced = fmt.Errorf("%w: it is fenced, because a leader contradicted its committed log", replica.ErrStopped)

// dispatchMessage delivers a decoded message. It never waits for memory or a
// sync, because that would delay the heartbeats of other groups.
func (h *Host) dispatchMessage(sender transport.NodeID, incoming message) {
	if incoming.isRecipientUnreachable {
		h.unreachableTick.Store(h.tick.Load())
	}
	m, g := incoming.raft, h.findGroup(incoming.group)
	if g != nil && g.replicaID == m.GetTo() {
		g.step(func() { g.handleMessage(sender, incoming) })
		return
	}
	isHeartbeat := incoming.kind == kindRaft && m.GetType() == raftpb.MsgHeartbeat
	if !isHeartbeat && incoming.kind != kindResignation {
		return
	}
	switch {
	case m.GetCommit() > 0 && h.log.GetState(uint64(incoming.group)).ReplicaID < m.GetTo():
		h.fail(fmt.Errorf("%w: replica %d of group %d acknowledged index %d to node %s, and the log has no record of that replica",
			replica.ErrStaleDisk, m.GetTo(), incoming.group, m.GetCommit(), sender))
	case g == nil:
		h.sendReply(sender, incoming, kindNoReplica)
	case g.replicaID < m.GetTo():
		// A node has one replica per group, so the old one has been removed.
		g.remove()
	}
}

func (h *Host) sendReply(sender transport.NodeID, request message, kind messageKind) {
	h.send(sender, message{kind: kind, group: request.group, raft: &raftpb.Message{To: request.raft.From, From: request.raft.To}}, false)
}

func (g *Group) handleMessage(sender transport.NodeID, incoming message) {
	m := incoming.raft
	if incoming.kind == kindRemoved {
		g.removeLocked()
		return
	}
	if !g.admitSender(sender, incoming) {
		return
	}
	if incoming.kind == kindResignation {
		if m.GetTerm() == g.hardState.Term && m.GetFrom() == g.softState.Lead {
			g.suspectLeader()
		}
		return
	}
	if g.isLeader() || incoming.kind == kindNoReplica {
		g.noteFollowerMessage(incoming)
	}
	if incoming.kind != kindNoReplica && g.admitMessage(m) {
		g.writes.isAcknowledgment = m.GetType() == raftpb.MsgAppResp && !m.GetReject()
		g.writes.isCommitNotice = incoming.kind == kindCommitNotice
		g.stepRaft(m)
	}
	if m.GetType() == raftpb.MsgHeartbeat || m.GetType() == raftpb.MsgApp {
		g.noteLeaderMessage(m.GetTerm())
	}
}

// admitSender checks the sender against the applied membership.
func (g *Group) admitSender(sender transport.NodeID, incoming message) bool {
	from := incoming.raft.GetFrom()
	if member := g.applied.FindReplica(from); member.ReplicaID != 0 {
		return member.Node == sender
	}
	if from < g.applied.NextReplicaID {
		g.host.sendReply(sender, incoming, kindRemoved)
		return false
	}
	if g.routes == nil || len(g.routes) >= maxRouteCount {
		g.routes = map[uint64]transport.NodeID{}
	}
	g.routes[from] = sender
	return true
}

// admitMessage reports whether Raft should see m. It stops what would make the
// library panic, and answers what does not need the library.
func (g *Group) admitMessage(m *raftpb.Message) bool {
	isForThisLeader := g.isLeader() && m.GetTerm() == g.hardState.Term
	switch m.GetType() {
	case raftpb.MsgApp:
		return g.admitAppend(m)
	case raftpb.MsgAppResp:
		return !isForThisLeader || max(m.GetIndex(), m.GetRejectHint()) <= g.lastIndex
	case raftpb.MsgHeartbeat:
		// A heartbeat's commit index never exceeds what this replica acknowledged.
		if m.GetCommit() > g.lastIndex {
			g.host.fail(fmt.Errorf("%w: group %d acknowledged index %d, and its log ends at %d", replica.ErrStaleDisk, g.id, m.GetCommit(), g.lastIndex))
			return false
		}
	case raftpb.MsgHeartbeatResp:
		return !isForThisLeader || len(m.GetContext()) == 0 || binary.LittleEndian.Uint64(m.GetContext()) <= g.leadership.lastReadSequence
	case raftpb.MsgPreVoteResp:
		if !m.GetReject() {
			g.skipTerms(m)
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		g.skipTerms(m)
		return !g.isBelowVoteFloor(wal.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()})
	case raftpb.MsgVoteResp:
		// Raft would elect a candidate by the other votes alone, before its term is durable.
		// After a crash, it could lead that term again and write different entries.
		g.deliverAfterTermIsStored(m)
		return false
	case raftpb.MsgTimeoutNow:
		return !g.avoidsLeadership()
	case raftpb.MsgReadIndex:
		return g.isLeader() && !g.answerReadIndex(m)
	}
	return true
}

func (g *Group) admitAppend(m *raftpb.Message) bool {
	if g.writes.pendingCount >= maxPendingWrites {
		return false
	}
	if m.GetTerm() >= g.hardState.Term && g.contradictsCommittedLog(m) {
		g.logger.Error("fenced the replica: the leader lacks committed entries, so a majority of the group has lost data",
			"leader", g.findRoute(m.GetFrom()), "term", m.GetTerm(), "commit_index", g.hardState.Commit)
		g.stopLocked(errFenced)
		g.hardState.IsFenced = true
		g.host.log.Append(wal.Write{Group: g.log, State: g.hardState, Done: func() {}})
		return false
	}
	if len(m.GetEntries()) == 0 {
		return true
	}
	size, unsynced := sumEntryBytes(m.GetEntries()), &g.host.unsyncedQuota
	if g.hardState.Commit-g.applied.Index > maxUnappliedEntries || !unsynced.tryReserve(size, unsynced.limit) {
		return false
	}
	g.writes.reservedBytes = size
	return true
}

// contradictsCommittedLog reports whether an append names another term for a
// committed index. Raft would acknowledge such an append without comparing.
func (g *Group) contradictsCommittedLog(m *raftpb.Message) bool {
	limit := g.hardState.Commit
	if g.writes.pendingCount > 0 {
		limit = max(g.applied.Index, g.log.GetState().Commit) // A pending write may replace stored entries above it.
	}
	// By the log matching property, only the last overlapping entry matters.
	last := wal.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()}
	if last.Index > limit {
		return false
	}
	if count := min(uint64(len(m.GetEntries())), limit-last.Index); count > 0 {
		last = wal.EntryID{Index: last.Index + count, Term: m.GetEntries()[count-1].GetTerm()}
	}
	term, err := g.log.Term(last.Index)
	return err == nil && term != last.Term
}
