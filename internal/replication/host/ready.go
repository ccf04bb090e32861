package host

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// stepRaft steps a message. Raft refuses only responses from former members,
// which are safe to ignore.
func (g *Group) stepRaft(m *raftpb.Message) {
	if err := g.node.Step(m); err != nil {
		g.logger.Debug("ignored a Raft message", "type", m.GetType(), "from", m.GetFrom(), "error", err)
	}
}

// handleReady queues everything that Raft has produced. It never waits.
func (g *Group) handleReady() {
	for g.node != nil && g.node.HasReady() {
		g.reads.isCollectingReady = true
		ready := g.node.Ready()
		g.reads.isCollectingReady = false
		if state := ready.HardState; state != nil {
			g.hardState.Term, g.hardState.Vote, g.hardState.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
		}
		if count := len(ready.Entries); count > 0 {
			g.lastIndex = ready.Entries[count-1].GetIndex()
		}
		if ready.SoftState != nil {
			g.handleSoftState(*ready.SoftState)
		}
		if ready.SoftState != nil || ready.HardState != nil {
			g.publishStatus()
		}
		for _, m := range ready.Messages {
			switch {
			case m.GetTo() == raft.LocalAppendThread:
				g.queueWrite(m, ready.MustSync)
			case m.GetTo() == raft.LocalApplyThread:
				// A replica that kept an applied entry and lost the term that committed it
				// would be fenced by a deposed leader.
				g.deliverAfterTermIsStored(m)
			case m.GetType() == raftpb.MsgVote:
				// It names the last entry, which a crash could still discard.
				g.deliverAfterWrites(m)
			default:
				g.sendMessage(m)
			}
		}
		for _, read := range ready.ReadStates {
			g.confirmBarrier(read)
		}
	}
	g.host.unsyncedQuota.release(g.writes.reservedBytes)
	g.writes.reservedBytes, g.writes.isAcknowledgment, g.writes.isCommitNotice = 0, false, false
}

func (g *Group) handleSoftState(state raft.SoftState) {
	wasLeader, previousLeader := g.isLeader(), g.softState.Lead
	g.softState = state
	if g.isLeader() && !wasLeader {
		g.beginLeadership()
	}
	if state.Lead != previousLeader && state.Lead != raft.None {
		g.logger.Info("the group has a leader", "leader", g.findRoute(state.Lead), "term", g.hardState.Term)
		g.resendBarrier()
	}
}

func (g *Group) deliverResponses(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == g.replicaID {
			g.stepRaft(m)
		} else {
			g.sendMessage(m)
		}
	}
}

func (g *Group) sendMessage(m *raftpb.Message) {
	outgoing := message{kind: kindRaft, group: g.id, raft: m, isApplyBehind: g.applier.progress.isBehind}
	outgoing.isDraining = g.isDiverged.Load()
	isDeferred := false
	switch m.GetType() {
	case raftpb.MsgApp:
		if len(m.GetEntries()) == 0 && g.writes.isAcknowledgment {
			outgoing.kind, isDeferred = kindCommitNotice, true
		}
	case raftpb.MsgHeartbeat:
		// Periodic heartbeats leave together at the end of the tick.
		if isDeferred = len(m.GetContext()) == 0; !isDeferred {
			g.leadership.lastReadSequence = binary.LittleEndian.Uint64(m.GetContext())
		}
	case raftpb.MsgHeartbeatResp:
		// An idle host answers a periodic heartbeat in the frame of its own.
		isDeferred = len(m.GetContext()) == 0 && g.host.isIdle.Load()
	case raftpb.MsgPreVote:
		if g.avoidsLeadership() || g.isBelowVoteFloor(wal.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()}) {
			return
		}
	case raftpb.MsgReadIndex:
		// Raft forwards the requests of other replicas too, but their terms are
		// unknown here.
		if m.GetFrom() != g.replicaID {
			return
		}
		m.LogTerm = new(g.hardState.Term)
	case raftpb.MsgReadIndexResp:
		m.Index = new(g.raiseReadIndex(m.GetIndex()))
	}
	if !g.host.send(g.findRoute(m.GetTo()), outgoing, isDeferred) && m.GetType() == raftpb.MsgApp && len(m.GetEntries()) > 0 {
		g.node.ReportUnreachable(m.GetTo())
	}
}
