package host

import (
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Entry is a committed command. Data is immutable and may be retained.
type Entry struct {
	Index, Term uint64
	Data        []byte
}

// StateMachine is the replicated data of one group on one node.
type StateMachine interface {
	// Apply is called from one goroutine per group. It stores state atomically
	// with the effects of commands, not necessarily durably, and returns one
	// result per command. commands may be empty, and the slice is valid only
	// during the call. state.Members is the membership at every one of the
	// commands. An error is fatal to the node.
	Apply(commands []Entry, state membership.AppliedState) ([]any, error)
	// GetDurableIndex returns an applied index that survives a crash. The log is
	// never truncated above it.
	GetDurableIndex() uint64
	// RequestFlush asks for GetDurableIndex to advance. It must not block.
	RequestFlush()
	// OpenSnapshot may be called from any goroutine.
	OpenSnapshot() (snapshot.Source, error)
	// Destroy durably deletes the data of a replica that left its group.
	Destroy() error
}

// StagedSnapshot is a received snapshot in temporary storage. Exactly one of
// its methods is called.
type StagedSnapshot interface {
	// Install atomically and durably replaces the replica's data, creating the
	// replica if the node has none, and returns its state machine. It is never
	// concurrent with that group's Apply. An error is fatal to the node if it
	// had the replica, and otherwise refuses the snapshot.
	Install() (StateMachine, error)
	Discard()
}

// SplitLister is implemented by the StagedSnapshot of a group that can split.
type SplitLister interface {
	// ListSplitEntries returns the committed entries that moved data to another group, oldest first.
	// The snapshot lacks that data, so a replica whose log has such an entry applies it before any install.
	ListSplitEntries() []wal.EntryID
}
