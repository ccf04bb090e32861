package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const (
	// A replica is behind while a committed entry waits this long for Applied.
	applyBehindTicks = 4

	followerBatchBytes    = 64 << 10
	followerBatchInterval = 20 * time.Millisecond
)

// applyQueue holds Raft's MsgStorageApply messages until their entries are applied.
type applyQueue struct {
	// The first startedCount of messages have been in Effects.Apply since startedAt.
	messages     []*raftpb.Message
	startedCount int
	startedAt    time.Duration
	// waitingBytes is the size of the other messages. isDue means that they should wait no longer.
	waitingBytes int64
	isDue        bool
	// membershipIndex is the last entry of messages that may change the membership.
	membershipIndex uint64
	// readIndex is the highest ReadIndex so far.
	readIndex uint64

	// watchedIndex was the commit index at watchedTick.
	watchedIndex uint64
	watchedTick  int64
	isBehind     bool
}

func (q *applyQueue) discardEntries() {
	q.messages, q.startedCount, q.waitingBytes, q.isDue, q.membershipIndex = nil, 0, 0, false, 0
}

func (q *applyQueue) markDue() { q.isDue = len(q.messages) > q.startedCount }

// queueApply handles a MsgStorageApply. A batch has a fixed cost, so a follower
// that no call waits for lets small ones accumulate, at most until the next tick.
func (r *Replica) queueApply(m *raftpb.Message) {
	q := &r.applying
	q.messages = append(q.messages, m)
	q.waitingBytes += SumEntryBytes(m.GetEntries())
	if entries := m.GetEntries(); wal.CountLoaded(entries) < len(entries) || slices.ContainsFunc(entries, IsMembershipEntry) {
		q.membershipIndex = getLastIndex(m)
	}
	isAwaited := r.isLeader() || len(r.proposals) > 0 || q.readIndex > r.applied.Index
	if isAwaited || q.waitingBytes >= followerBatchBytes || r.environment.Now-q.startedAt >= followerBatchInterval {
		q.markDue()
	}
}

// startApplyIfDue copies the entries, because Raft counts its own slice again, with any placeholders.
func (r *Replica) startApplyIfDue() {
	q := &r.applying
	if !q.isDue || q.startedCount > 0 || !r.storeMembershipCommit() {
		return
	}
	for _, m := range q.messages {
		r.effects.Apply = append(r.effects.Apply, m.GetEntries()...)
	}
	q.startedCount, q.startedAt, q.waitingBytes, q.isDue = len(q.messages), r.environment.Now, 0, false
}

// storeMembershipCommit reports whether the log's commit index covers each queued membership change, and otherwise has
// it stored. A restart would undo a change that was applied earlier, and the former voters may have no majority where
// the reported ones do.
func (r *Replica) storeMembershipCommit() (isDurable bool) {
	o, index := &r.outbox, r.applying.membershipIndex
	if o.latest.Commit < index {
		o.beginWrite(Write{State: r.hardState}, r.environment.Tick)
	}
	return o.durable.Commit >= index
}

func (r *Replica) handleApplied(e Applied) {
	q := &r.applying
	if first := e.Entries[0].GetIndex(); q.startedCount == 0 || first != r.applied.Index+1 {
		invariant.Failf("entry %d was applied after entry %d, with %d batches started", first, r.applied.Index, q.startedCount)
	}
	r.applied, r.effects.HasNewStatus = e.State, true
	r.completeProposals(e.Entries, e.Results)
	if e.Change != nil {
		r.node.ApplyConfChange(e.Change)
		r.resetQuorumReads(r.quorum.isActive)
		r.config.Logger.Info("the membership changed", "index", r.applied.Index, "members", r.applied.Members)
	}
	count := 0
	for ; count < q.startedCount && getLastIndex(q.messages[count]) <= r.applied.Index; count++ {
		r.outbox.release(q.messages[count].GetResponses()...)
	}
	q.messages, q.startedCount = slices.Delete(q.messages, 0, count), q.startedCount-count
	if r.applied.FindReplica(r.id).ReplicaID == 0 {
		r.remove()
	}
}

func (r *Replica) tickApply() {
	q := &r.applying
	q.markDue()
	q.isBehind = r.environment.IsRecovering ||
		(r.countTicksSince(q.watchedTick) > applyBehindTicks && r.applied.Index < r.hardState.Commit)
	if r.applied.Index >= q.watchedIndex {
		q.watchedIndex, q.watchedTick = r.hardState.Commit, r.environment.Tick
	}
}
