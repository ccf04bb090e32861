package replica

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// outbox orders Raft's output after the writes that it depends on. Every message passes
// through release, whether it is for a peer, the state machine or Raft itself. The caller
// chooses how long a message waits, and release checks that choice against its content.
type outbox struct {
	effects *Effects
	route   func(*raftpb.Message)

	// durable is what a crash would leave, and latest what the pending writes will make it.
	durable, latest durableState
	pending         []pendingWrite
	// awaitingTerm are released, in order, once the latest term is durable.
	awaitingTerm []*raftpb.Message
	// heldCount is the number of messages in pending.
	heldCount int
	// progressTick is when a write last completed, or began with none pending.
	progressTick int64
}

type durableState struct {
	wal.State
	lastEntry wal.EntryID
}

type pendingWrite struct {
	result durableState
	// firstIndex is zero if the write has no entries.
	firstIndex uint64
	entries    []*raftpb.Entry
	messages   []*raftpb.Message
}

func (o *outbox) start(stored durableState) {
	if o.isWriting() {
		invariant.Failf("a replica starts with %d pending writes", len(o.pending))
	}
	o.durable, o.latest = stored, stored
}

func (o *outbox) isWriting() bool { return len(o.pending) > 0 }

func (o *outbox) beginWrite(write Write, tick int64) {
	if state, previous := write.State, o.latest.State; state.Term < previous.Term || state.Commit < previous.Commit ||
		(state.Term == previous.Term && previous.Vote != 0 && state.Vote != previous.Vote) {
		invariant.Failf("the hard state goes from %+v to %+v", previous, state)
	}
	var firstIndex uint64
	if count := len(write.Entries); count > 0 {
		firstIndex, o.latest.lastEntry = write.Entries[0].GetIndex(), getEntryID(write.Entries[count-1])
		if firstIndex <= o.latest.Commit {
			invariant.Failf("a write replaces entry %d, and the commit index is %d", firstIndex, o.latest.Commit)
		}
	}
	if !o.isWriting() {
		o.progressTick = tick
	}
	o.latest.State = write.State
	o.pending = append(o.pending, pendingWrite{result: o.latest, firstIndex: firstIndex, entries: write.Entries})
	o.effects.Writes = append(o.effects.Writes, write)
}

func (o *outbox) completeWrite(tick int64) {
	write := o.pending[0]
	o.pending[0] = pendingWrite{}
	if len(o.pending) == 1 {
		o.pending = o.pending[:0] // Keeps the capacity.
	} else {
		o.pending = o.pending[1:]
	}
	o.durable, o.progressTick = write.result, tick
	o.heldCount -= len(write.messages)
	o.release(write.messages...)
	o.releaseIfTermIsDurable()
}

// releaseAfterWrites releases messages once the writes begun so far are durable.
func (o *outbox) releaseAfterWrites(messages []*raftpb.Message) {
	if !o.isWriting() {
		o.release(messages...)
		return
	}
	o.heldCount += len(messages)
	if last := &o.pending[len(o.pending)-1]; last.messages == nil {
		last.messages = messages
	} else {
		last.messages = append(last.messages, messages...)
	}
}

// equalsLastHeldMessage reports whether releaseAfterWrites would release m right after an equal message.
// While a sync hangs, the leader repeats its last append for each heartbeat and read.
func (o *outbox) equalsLastHeldMessage(m *raftpb.Message) bool {
	if !o.isWriting() {
		return false
	}
	held := o.pending[len(o.pending)-1].messages
	return len(held) > 0 && proto.Equal(held[len(held)-1], m)
}

// releaseAfterTerm releases m once the latest term is durable. Later writes do not delay it.
func (o *outbox) releaseAfterTerm(m *raftpb.Message) {
	o.awaitingTerm = append(o.awaitingTerm, m)
	o.releaseIfTermIsDurable()
}

func (o *outbox) releaseIfTermIsDurable() {
	if o.durable.Term == o.latest.Term {
		o.release(o.awaitingTerm...)
		clear(o.awaitingTerm)
		o.awaitingTerm = o.awaitingTerm[:0]
	}
}

// release asserts that a crash at this moment would make none of messages false.
func (o *outbox) release(messages ...*raftpb.Message) {
	for _, m := range messages {
		if !o.isDurable(m) {
			invariant.Failf("%s to %d (term %d, index %d) precedes its sync: the durable state is %+v",
				m.GetType(), m.GetTo(), m.GetTerm(), m.GetIndex(), o.durable)
		}
		o.route(m)
	}
}

// isDurable reports whether the log holds all that m promises. A later durable
// term keeps any promise, because the replica never acts in m's term again.
func (o *outbox) isDurable(m *raftpb.Message) bool {
	isLaterTerm, isSameTerm := o.durable.Term > m.GetTerm(), o.durable.Term == m.GetTerm()
	switch m.GetType() {
	case raftpb.MsgVote:
		return isLaterTerm || o.durable.lastEntry == getLogPosition(m)
	case raftpb.MsgVoteResp:
		// This also covers a vote that the replica receives: it counts only with the replica's own.
		return m.GetReject() || isLaterTerm || (isSameTerm && o.durable.Vote == m.GetTo())
	case raftpb.MsgAppResp:
		return m.GetReject() || isLaterTerm || (isSameTerm && o.hasDurableEntries(m.GetIndex()))
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgTimeoutNow, raftpb.MsgReadIndexResp:
		// A leader may send entries before it has stored them, but must never lead its term again.
		return isLaterTerm || isSameTerm
	case raftpb.MsgStorageApply:
		return o.durable.Term == o.latest.Term && o.hasDurableEntries(getLastIndex(m))
	}
	return true
}

// hasDurableEntries reports whether the entries through index, as of the durable term, are durable.
func (o *outbox) hasDurableEntries(index uint64) bool {
	for i := range o.pending {
		// Only a term's first write with entries can replace any.
		if write := &o.pending[i]; write.firstIndex != 0 {
			if write.result.Term == o.durable.Term && write.firstIndex <= index {
				return false
			}
			break
		}
	}
	return index <= o.durable.lastEntry.Index
}

// discardMessages drops all that waits. The pending writes still complete.
func (o *outbox) discardMessages() {
	for i := range o.pending {
		o.pending[i].messages = nil
	}
	o.awaitingTerm, o.heldCount = nil, 0
}
