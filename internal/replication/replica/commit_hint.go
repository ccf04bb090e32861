package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// A replica applies a membership change when it learns of its commit. After a leader's failure, the replicas may therefore
// disagree on the voters, so that none can win.
// Pre-votes and their rejections name the sender's last applied entry for that case.

// getHintTerm returns the term of m's sender, or 0 if m carries no commit hint.
func getHintTerm(m *raftpb.Message) uint64 {
	switch {
	case m.GetType() == raftpb.MsgPreVote:
		return m.GetTerm() - 1
	case m.GetType() == raftpb.MsgPreVoteResp && m.GetReject():
		return m.GetTerm()
	}
	return 0
}

// addCommitHint uses two fields of m that Raft ignores.
func (r *Replica) addCommitHint(m *raftpb.Message) {
	if getHintTerm(m) == r.hardState.Term {
		m.Commit, m.RejectHint = new(r.applied.Index), new(r.applied.Term)
	}
}

// readCommitHint commits the log through the entry that m names, if it has that entry.
// A voter ignores the hint of another voter's pre-vote, because its own campaign gets a rejection from that voter.
func (r *Replica) readCommitHint(m *raftpb.Message) {
	committed, senderTerm := wal.EntryID{Index: m.GetCommit(), Term: m.GetRejectHint()}, getHintTerm(m)
	if senderTerm == 0 || committed.Index <= r.hardState.Commit || r.softState.Lead != raft.None ||
		(!m.GetReject() && r.applied.FindReplica(r.id).IsVoter() && r.applied.FindReplica(m.GetFrom()).IsVoter()) {
		return
	}
	if term, err := r.config.Log.Term(committed.Index); err == nil && term == committed.Term {
		r.appendWithoutLeader(senderTerm, committed, nil, committed.Index)
	}
}
