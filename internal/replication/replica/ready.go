package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// cause tells what Raft's output in the current Step responds to.
type cause int

const (
	causeOther cause = iota
	// After causeAcknowledgment, an empty append can only announce a commit.
	causeAcknowledgment
	causeCommitNotice
)

// stepRaft steps a message. Raft refuses only responses from former members, which are safe to ignore.
func (r *Replica) stepRaft(m *raftpb.Message) {
	if err := r.node.Step(m); err != nil {
		r.config.Logger.Debug("ignored a Raft message", "type", m.GetType(), "from", m.GetFrom(), "error", err)
	}
}

// stepResponse steps a response that the replica knows from to be entitled to.
func (r *Replica) stepResponse(kind raftpb.MessageType, from, term, index uint64) {
	r.stepRaft(&raftpb.Message{Type: &kind, From: &from, To: &r.id, Term: &term, Index: &index})
}

// collectReady passes everything that Raft has produced to the outbox.
func (r *Replica) collectReady() {
	for r.node != nil && r.node.HasReady() {
		r.reads.isCollectingReady = true
		ready := r.node.Ready()
		r.reads.isCollectingReady = false
		r.mirrorState(&ready)
		for _, m := range ready.Messages {
			switch m.GetType() {
			case raftpb.MsgStorageAppend:
				r.handleStorageAppend(m, ready.MustSync)
			case raftpb.MsgStorageApply:
				// A replica that kept an applied entry and lost the term that committed it
				// would be fenced by a deposed leader.
				r.outbox.releaseAfterTerm(m)
			case raftpb.MsgVote:
				// It names the last entry, which a crash could still discard. It precedes
				// the write of its own term, so that the voters sync at the same time.
				r.outbox.releaseAfterWrites([]*raftpb.Message{m})
			default:
				r.outbox.release(m)
			}
		}
		for _, read := range ready.ReadStates {
			r.confirmReadIndex(read)
		}
	}
}

func (r *Replica) mirrorState(ready *raft.Ready) {
	if state := ready.HardState; state != nil {
		if state.GetTerm() != r.hardState.Term {
			r.election.termTick = r.environment.Tick
			r.resetQuorumReads(false)
		}
		r.hardState.Term, r.hardState.Vote, r.hardState.Commit = state.GetTerm(), state.GetVote(), state.GetCommit()
		r.effects.HasNewStatus = true
	}
	for _, entry := range ready.Entries {
		if r.lastIndex = entry.GetIndex(); IsMembershipEntry(entry) {
			r.lastMembershipIndex = max(r.lastMembershipIndex, r.lastIndex)
		}
	}
	if ready.SoftState == nil {
		return
	}
	wasLeader, previousLeader := r.isLeader(), r.softState.Lead
	r.softState, r.effects.HasNewStatus = *ready.SoftState, true
	if r.isLeader() && !wasLeader {
		r.beginLeadership()
	}
	if leader := r.softState.Lead; leader != previousLeader && leader != raft.None {
		r.config.Logger.Info("the group has a leader", "leader", r.findRoute(leader), "term", r.hardState.Term)
		r.effects.HasNewLeader = true
	}
}

// handleStorageAppend does not write a new commit index alone: it is stored with the next entries.
func (r *Replica) handleStorageAppend(m *raftpb.Message, mustSync bool) {
	responses := m.GetResponses()
	if mustSync {
		r.outbox.beginWrite(Write{r.hardState, m.GetEntries()}, r.environment.Tick)
	} else {
		responses = slices.DeleteFunc(responses, r.isRedundantResponse)
	}
	// A pre-vote promises nothing. Behind a slow sync, the grants for two candidates would leave together.
	responses = slices.DeleteFunc(responses, func(response *raftpb.Message) bool {
		isPreVote := response.GetType() == raftpb.MsgPreVoteResp
		if isPreVote {
			r.outbox.release(response)
		}
		return isPreVote
	})
	r.outbox.releaseAfterWrites(responses)
}

// isRedundantResponse applies to an output that writes nothing.
func (r *Replica) isRedundantResponse(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgStorageAppendResp ||
		(m.GetType() == raftpb.MsgAppResp && r.outbox.equalsLastHeldMessage(m)) ||
		(r.cause == causeCommitNotice && m.GetType() == raftpb.MsgAppResp && !m.GetReject() && m.GetIndex() != 0)
}

// storeIdleCommit stores the commit index when no further entry does. After a
// restart, it is the only proof that the last entries must not be replaced.
func (r *Replica) storeIdleCommit() {
	if o := &r.outbox; !o.isWriting() && r.countTicksSince(o.progressTick) > 1 && o.durable.Commit < r.hardState.Commit {
		o.beginWrite(Write{State: r.hardState}, r.environment.Tick)
	}
}

// routeMessage delivers a message that the outbox has released.
func (r *Replica) routeMessage(m *raftpb.Message) {
	switch m.GetTo() {
	case r.id:
		r.stepRaft(m)
	case raft.LocalApplyThread:
		r.queueApply(m)
	default:
		r.sendMessage(m)
	}
}
