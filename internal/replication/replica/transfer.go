package replica

import "go.etcd.io/raft/v3/raftpb"

const (
	// MissingVoterTicks lets a voter create its replica by bootstrap or split before it is sent a snapshot.
	MissingVoterTicks       = 20
	minSnapshotBackoffTicks = 4
	maxSnapshotBackoffTicks = 60
)

// transferState tracks the snapshots for one follower.
type transferState struct {
	isRunning              bool
	nextTick, backoffTicks int64
}

// requestTransfers asks for a snapshot for each responsive follower that has no
// replica or needs truncated entries.
func (r *Replica) requestTransfers() {
	base, _ := r.config.Log.GetBounds()
	for _, member := range r.applied.Members {
		f := r.followers[member.ReplicaID]
		if f == nil || f.transfer.isRunning || r.environment.Tick < f.transfer.nextTick {
			continue
		}
		isMissing := r.countTicksSince(f.lastMissingTick) <= ResponsiveTicks &&
			(member.Learner || r.countTicksSince(f.firstMissingTick) >= MissingVoterTicks)
		if isMissing || (r.isLeader() && r.isResponsive(f) && f.next <= base.Index) {
			r.effects.Transfers = append(r.effects.Transfers, Transfer{member, isMissing})
		}
	}
}

// createMissingVoters makes a replica without a leader send its snapshot to each voter
// whose node has no replica. A node that skips a split, through a snapshot of the parent or
// its removal from the parent, lacks the child, and the election may need its vote.
//
// Any replica may send: a snapshot holds only committed state, and the recipient's
// log keeps the votes and the tombstone of every replica that it ever had.
func (r *Replica) createMissingVoters() {
	if r.environment.Tick%HeartbeatTicks != 0 || r.environment.IsDiverged || r.isUnconfirmedCopy() {
		return
	}
	for _, member := range r.applied.Members {
		if member.IsVoter() && member.ReplicaID != r.id {
			r.sendNotice(KindResignation, member, 0, true)
		}
	}
	r.requestTransfers()
}

func (r *Replica) handleTransferStarted(replicaID uint64) {
	f := r.getFollower(replicaID)
	f.transfer.isRunning = true
	// Entries that are kept already stay, because an earlier leader may be sending an older snapshot.
	if base, _ := r.config.Log.GetBounds(); f.unneededIndex < base.Index {
		f.unneededIndex = r.applied.Index
	}
}

func (r *Replica) handleTransferFinished(replicaID, index uint64) {
	f, tick := r.followers[replicaID], r.environment.Tick
	if f == nil {
		return
	}
	transfer := &f.transfer
	transfer.isRunning = false
	if index == 0 {
		transfer.backoffTicks = min(max(2*transfer.backoffTicks, minSnapshotBackoffTicks), maxSnapshotBackoffTicks)
		transfer.nextTick = tick + transfer.backoffTicks
		return
	}
	transfer.backoffTicks, transfer.nextTick = 0, tick+ResponsiveTicks
	f.match, f.responseTick, f.lastMissingTick, f.isUnheard = index, tick, 0, true
	if r.isLeader() {
		// The follower has stored a committed index, which holds in any term.
		r.stepResponse(raftpb.MsgAppResp, replicaID, r.hardState.Term, index)
	}
}
