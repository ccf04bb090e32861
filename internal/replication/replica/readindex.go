package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

func (r *Replica) requestReadIndex(id uint64) {
	switch {
	case r.usesQuorumReads():
		r.requestQuorumRead(id)
	case r.isStalled():
		r.requestStalledRead(id)
	default:
		r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, id))
	}
}

func (r *Replica) confirmReadIndex(read raft.ReadState) {
	r.reportReadIndex(binary.LittleEndian.Uint64(read.RequestCtx), r.raiseReadIndex(read.Index))
}

func (r *Replica) reportReadIndex(id, index uint64) {
	r.effects.ReadIndexes = append(r.effects.ReadIndexes, ReadIndex{ID: id, Index: index})
	r.applying.readIndex = max(r.applying.readIndex, index)
	r.applying.markDue()
}

// raiseReadIndex covers a sole voter, which Raft lets answer before it has
// committed in its term, when its commit index may be lower than before a restart.
// It also covers the entries that the followers may have committed by themselves.
func (r *Replica) raiseReadIndex(index uint64) uint64 {
	if r.leadsQuorumReads() {
		return r.lastIndex
	}
	if r.isLeader() {
		return max(index, r.leadership.firstIndex)
	}
	return index
}

// answerReadIndex answers a follower without a round of heartbeats if the two
// replicas are a majority: the request shows that the follower was still in the
// leader's term after its read began, which is all that a heartbeat would show.
func (r *Replica) answerReadIndex(request *raftpb.Message) bool {
	if request.GetLogTerm() != r.hardState.Term || r.hardState.Commit < r.leadership.firstIndex ||
		r.applied.CountVoters() > 3 || !r.applied.FindReplica(request.GetFrom()).IsVoter() {
		return false
	}
	r.outbox.release(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), To: request.From, From: request.To,
		Term: request.LogTerm, Index: new(r.hardState.Commit), Entries: request.GetEntries(),
	})
	return true
}

// ListUnapplied returns the entries from low through high, without those that are applied. isComplete is false unless
// all of them are in memory, and the log is known to agree with that of the current term's leader.
func (r *Replica) ListUnapplied(low, high, maxBytes uint64) (entries []*raftpb.Entry, isComplete bool) {
	low, durableIndex := max(low, r.applied.Index+1), r.getDurableIndex()
	if r.node == nil || durableIndex == 0 || high > r.lastIndex {
		return nil, false
	}
	if low <= min(high, durableIndex) {
		var err error
		entries, err = r.config.Log.PeekEntries(low, min(high, durableIndex)+1, maxBytes)
		if err != nil || wal.CountLoaded(entries) < len(entries) {
			return nil, false
		}
	}
	for _, write := range r.outbox.pending {
		for _, entry := range write.entries {
			if entry.GetIndex() == low+uint64(len(entries)) && entry.GetIndex() <= high {
				entries = append(entries, entry)
			}
		}
	}
	return entries, low+uint64(len(entries)) > high
}
