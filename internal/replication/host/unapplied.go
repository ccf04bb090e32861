package host

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Unapplied describes the entries that a barrier still waits for. The caller may read the data that none of them changes.
type Unapplied struct {
	// They follow AppliedIndex, and end at Last.Index in the log of the leader of Last.Term.
	AppliedIndex uint64
	Last         wal.EntryID
	// Entries omits those that the caller has seen.
	Entries []*raftpb.Entry
}

// WaitForReadIndex returns true once the barrier waits only for Apply, and false once it is done or ctx has ended.
func (b Barrier) WaitForReadIndex(ctx context.Context) bool {
	if b.IsDone() {
		return false
	}
	select {
	case <-b.shared.confirmed:
		return !b.IsDone()
	case <-ctx.Done():
		return false
	}
}

// ListUnapplied returns false unless the barrier has a read index, and its entries are in memory.
// seen is the highest Unapplied.Last that the caller has had, or zero.
func (b Barrier) ListUnapplied(seen wal.EntryID) (unapplied Unapplied, isKnown bool) {
	g := b.group
	g.mutex.Lock()
	defer g.mutex.Unlock()
	read := b.shared.read
	if read.Index == 0 || read.Undecided != (replica.Undecided{}) {
		return unapplied, false
	}
	if seen.Term != g.status.Term {
		seen.Index = 0
	}
	unapplied = Unapplied{AppliedIndex: g.status.AppliedIndex, Last: wal.EntryID{Index: read.Index, Term: g.status.Term}}
	unapplied.Entries, isKnown = g.replica.ListUnapplied(seen.Index+1, read.Index, replica.MaxApplyingBytes)
	return unapplied, isKnown
}
