package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func (r *Replica) requestReadIndex(id uint64) {
	if r.isStalled() {
		r.requestStalledRead(id)
		return
	}
	r.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, id))
}

func (r *Replica) confirmReadIndex(read raft.ReadState) {
	confirmed := ReadIndex{ID: binary.LittleEndian.Uint64(read.RequestCtx), Index: r.raiseReadIndex(read.Index)}
	r.effects.ReadIndexes = append(r.effects.ReadIndexes, confirmed)
	r.applying.readIndex = max(r.applying.readIndex, confirmed.Index)
	r.applying.markDue()
}

// raiseReadIndex covers a sole voter, which Raft lets answer before it has
// committed in its term, when its commit index may be lower than before a restart.
func (r *Replica) raiseReadIndex(index uint64) uint64 {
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
