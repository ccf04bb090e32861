package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/invariant"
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
	// readIndex is the highest ReadIndex so far.
	readIndex uint64

	// watchedIndex was the commit index at watchedTick.
	watchedIndex uint64
	watchedTick  int64
	isBehind     bool
}

func (q *applyQueue) discardEntries() {
	q.messages, q.startedCount, q.waitingBytes, q.isDue = nil, 0, 0, false
}

func (q *applyQueue) markDue() { q.isDue = len(q.messages) > q.startedCount }

// queueApply handles a MsgStorageApply. A batch has a fixed cost, so a follower
// that no call waits for lets small ones accumulate, at most until the next tick.
func (r *Replica) queueApply(m *raftpb.Message) {
	q := &r.applying
	q.messages = append(q.messages, m)
	q.waitingBytes += SumEntryBytes(m.GetEntries())
	isAwaited := r.isLeader() || len(r.proposals) > 0 || q.readIndex > r.applied.Index
	if isAwaited || q.waitingBytes >= followerBatchBytes || r.environment.Now-q.startedAt >= followerBatchInterval {
		q.markDue()
	}
}

// startApplyIfDue copies the entries, because Raft counts its own slice again, with any placeholders.
func (r *Replica) startApplyIfDue() {
	q := &r.applying
	if !q.isDue || q.startedCount > 0 {
		return
	}
	for _, m := range q.messages {
		r.effects.Apply = append(r.effects.Apply, m.GetEntries()...)
	}
	q.startedCount, q.startedAt, q.waitingBytes, q.isDue = len(q.messages), r.environment.Now, 0, false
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
