package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Effects is the work that one Event causes. Its parts may be performed in any order,
// because whatever depends on a Write appears only after that write's Written.
type Effects struct {
	// Writes go to the log in order. Each is answered by Written.
	Writes []Write
	// Messages may be lost.
	Messages []Outgoing
	// Apply holds committed entries, some of which may be placeholders of Log.PeekEntries.
	// The caller owns the slice. No more follow until Applied has covered all of them.
	Apply []*raftpb.Entry
	// Outcomes end proposals. The caller owns the slice.
	Outcomes    []Outcome
	ReadIndexes []ReadIndex
	// Read, if not nil, is answered by ReadFinished.
	Read *Read
	// Transfers need a snapshot. Each is repeated until TransferStarted.
	Transfers []Transfer
	// TruncateIndex, if not zero, is the last entry to discard before the next Step.
	TruncateIndex uint64

	HasNewStatus, HasNewLeader bool
	// AreReadIndexesVoid means that the term or the membership has changed. Each request of an earlier Step must be
	// repeated, unless its ReadIndex was applied before this one.
	AreReadIndexesVoid bool
	// Stopped is why the replica has stopped in this step.
	Stopped error
	// IsRemoved means that the replica's log and data must be destroyed.
	IsRemoved bool
	// RemovalReporter, if not zero, is a node which says that the group has removed the replica.
	RemovalReporter transport.NodeID
	// Failure must stop all replicas of the node.
	Failure error

	// IsHandingOver answers HandOver: the replica leads, and has a successor.
	IsHandingOver bool
	// ForcedIndex answers Force with the index of its command, or zero.
	ForcedIndex uint64
}

// Write stores State and Entries atomically. Entries replace any at and after their first index.
type Write struct {
	State   wal.State
	Entries []*raftpb.Entry
}

// Outgoing is a Message for another node.
type Outgoing struct {
	Message
	Node transport.NodeID
	// IsDeferrable lets the message wait for the next other one, or the end of a tick.
	IsDeferrable bool
}

// Outcome is the pending call Done(Result, Err).
type Outcome struct {
	Done   func(result any, err error)
	Result any
	Err    error
}

// ReadIndex says that no entry after Index was committed when ID was first requested, except perhaps those of Undecided.
// The entry at Index may not be committed yet, and a lower Index for the same ID may follow.
type ReadIndex struct {
	ID, Index uint64
	Undecided Undecided
}

// Undecided names the entries from Low up to High, exclusive, in the log of the leader of Term. An earlier
// leader may have committed them, and a later one may replace them. The zero value names no entry.
type Undecided struct{ Low, High, Term uint64 }

// Read asks for the stored entries from Low up to High, exclusive, within MaxBytes.
// A term after Term may replace them, and an error of the read then means nothing.
type Read struct{ Low, High, MaxBytes, Term uint64 }

// reset keeps the buffers that the caller does not own.
func (e *Effects) reset() {
	clear(e.Writes)
	clear(e.Messages)
	*e = Effects{Writes: e.Writes[:0], Messages: e.Messages[:0], ReadIndexes: e.ReadIndexes[:0]}
}

// Transfer names the recipient of a snapshot.
type Transfer struct {
	membership.Member
	// IsMissing means that its node has reported no replica, rather than one that needs truncated entries.
	IsMissing bool
}
