package replica

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

// Raft serves no read index before a leader's first commit, which never happens while its majority needs a follower
// whose disk cannot store the log. Such a leader is stalled. It still has every acknowledged entry, so it confirms
// its term itself, and names the entries whose commit it cannot decide.
// See journal/bugs/H84-full-lagging-node-stops-reads.md.

// stalledReadBit marks the heartbeat contexts of requestStalledRead. Raft's own count from 1.
const stalledReadBit = 1 << 63

// stalledRead is the last RequestReadIndex of a stalled leader, and the context of its heartbeats.
type stalledRead struct{ id, context uint64 }

// isStalled waits for ElectionTicks, because a full follower that lacks only a few entries still accepts them.
// The applied membership is then the one at the commit index.
func (r *Replica) isStalled() bool {
	return r.isLeader() && r.hardState.Commit < r.leadership.firstIndex && r.applied.Index == r.hardState.Commit &&
		r.countTicksSince(r.leadership.firstTick) > ElectionTicks && r.isBlockedByFullDisks()
}

func (r *Replica) requestStalledRead(id uint64) {
	read := &r.leadership.stalledRead
	if read.context == 0 || read.id != id {
		read.id, read.context = id, (read.context+1)|stalledReadBit
	}
	for _, member := range r.applied.Members {
		if member.IsVoter() && member.ReplicaID != r.id {
			r.outbox.release(&raftpb.Message{
				Type: raftpb.MsgHeartbeat.Enum(), To: new(member.ReplicaID), From: new(r.id), Term: new(r.hardState.Term),
				Context: binary.LittleEndian.AppendUint64(nil, read.context),
			})
		}
	}
}

// confirmStalledRead counts the response of the replica from, in the current term, to the heartbeat with context.
func (r *Replica) confirmStalledRead(from, context uint64) {
	if context != r.leadership.stalledRead.context {
		return
	}
	r.getFollower(from).stalledReadContext = context
	hasConfirmed := func(member membership.Member) bool {
		return member.ReplicaID == r.id || r.getFollower(member.ReplicaID).stalledReadContext == context
	}
	if r.applied.HasQuorum(hasConfirmed) && r.isStalled() {
		read := ReadIndex{ID: r.leadership.stalledRead.id, Index: r.hardState.Commit}
		if low, high := read.Index+1, r.leadership.firstIndex; low < high {
			read.Undecided = Undecided{Low: low, High: high, Term: r.hardState.Term}
		}
		r.effects.ReadIndexes = append(r.effects.ReadIndexes, read)
	}
}
