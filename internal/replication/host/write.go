package host

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// writeState tracks a group's writes to the log.
type writeState struct {
	pendingCount int
	// progressTick is when a write last completed, or began with none pending.
	progressTick int64
	// storedTerm is durable. heldMessages wait until it is the current term.
	storedTerm   uint64
	heldMessages []*raftpb.Message
	// The remaining fields describe the input being handled.
	reservedBytes int64
	// isAcknowledgment means that an empty append can only announce a commit.
	isAcknowledgment bool
	isCommitNotice   bool
}

// queueWrite handles a MsgStorageAppend. A new commit index alone is not
// written: it is stored with the next entries.
func (g *Group) queueWrite(m *raftpb.Message, mustSync bool) {
	responses := m.GetResponses()
	write := wal.Write{Group: g.log, Entries: m.GetEntries()}
	if mustSync {
		write.State = g.hardState
	} else {
		responses = slices.DeleteFunc(responses, g.isRedundantResponse)
		if len(responses) == 0 {
			return
		}
		if g.writes.pendingCount == 0 {
			g.deliverResponses(responses)
			return
		}
	}
	reservedBytes, term := g.writes.reservedBytes, write.State.Term
	g.writes.reservedBytes = 0
	write.Done = func() {
		g.host.unsyncedQuota.release(reservedBytes)
		g.completeWrite(term, responses)
	}
	if g.writes.pendingCount++; g.writes.pendingCount == 1 {
		g.host.isIdle.Store(false)
		g.writes.progressTick = g.host.tick.Load()
	}
	g.host.log.Append(write)
}

// deliverAfterWrites sends or steps m once the pending writes are durable.
func (g *Group) deliverAfterWrites(m *raftpb.Message) {
	g.queueWrite(&raftpb.Message{Responses: []*raftpb.Message{m}}, false)
}

// deliverAfterTermIsStored applies or steps m, in order, once the current term is durable.
func (g *Group) deliverAfterTermIsStored(m *raftpb.Message) {
	g.writes.heldMessages = append(g.writes.heldMessages, m)
	g.releaseHeldMessages()
}

func (g *Group) releaseHeldMessages() {
	if g.writes.storedTerm < g.hardState.Term {
		return
	}
	for _, m := range g.writes.heldMessages {
		if m.GetTo() == raft.LocalApplyThread {
			g.queueApply(m)
		} else {
			g.stepRaft(m)
		}
	}
	clear(g.writes.heldMessages)
	g.writes.heldMessages = g.writes.heldMessages[:0]
}

// storeIdleCommit stores the commit index when no further entry does. After a
// restart, it is the only proof that the last entries must not be replaced.
func (g *Group) storeIdleCommit(tick int64) {
	if g.writes.pendingCount == 0 && tick-g.writes.progressTick > 1 && g.log.GetState().Commit < g.hardState.Commit {
		g.queueWrite(&raftpb.Message{}, true)
	}
}

// isRedundantResponse applies to an output that writes nothing.
func (g *Group) isRedundantResponse(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgStorageAppendResp ||
		(g.writes.isCommitNotice && m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() != 0)
}

// completeWrite follows a write that stored term, which is zero if it stored nothing.
func (g *Group) completeWrite(term uint64, responses []*raftpb.Message) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.writes.pendingCount--
	g.writes.progressTick, g.writes.storedTerm = g.host.tick.Load(), max(g.writes.storedTerm, term)
	g.runLocked(func() {
		g.writes.isAcknowledgment = true
		g.deliverResponses(responses)
		g.releaseHeldMessages()
	})
}
