package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Environment is the state of a replica's node at the time of an Event.
type Environment struct {
	// Now is a monotonic time.
	Now time.Duration
	// Tick counts from FirstTick.
	Tick int64
	// IsIdle means that every replica of the node is idle.
	IsIdle bool
	// IsDraining means that the node is shutting down, and IsDiverged that this replica's
	// data differs from the majority's. It then votes and appends, but avoids leadership.
	IsDraining, IsDiverged bool
	// IsRecovering means that the node is catching up after a restart.
	IsRecovering bool
	// IsUnreachable means that a peer's calls to the node go unanswered.
	IsUnreachable bool
	// SilentNodes lists the peers with which the node has lately exchanged no message in one direction or both.
	SilentNodes []transport.NodeID
	// IsSlow means that the node is much slower than its peers, or has no disk space for entries.
	IsSlow bool
	// HasStalled means that the node is slow if its latest stall recurs. It gets no leadership back meanwhile.
	HasStalled bool
	// FasterPeers lists the peers than which the node is much slower, the fastest first.
	FasterPeers []slowness.FasterPeer
	// LacksDiskSpace means that the replica accepts only the entries that a new leader must commit
	// before it serves reads. With IsDiskCritical it accepts only those without data.
	LacksDiskSpace, IsDiskCritical bool
	// IsIndexUnavailable means that the replica answers no index query.
	IsIndexUnavailable bool
	// LongestSyncTicks is how long a log write now takes on the slowest of the node and its peers.
	LongestSyncTicks int64
	// AllowsQuorumReads means that all nodes understand KindBoundRequest. Once true, it stays true.
	AllowsQuorumReads bool
	// AllowsJointChanges means that all nodes understand a joint configuration.
	AllowsJointChanges bool
	// IsLogNew means that this process created the log.
	IsLogNew bool
	// RequiresConfirmation means that the log may be out of date, so the replica is silent until Confirm.
	RequiresConfirmation bool
	// ConfirmedBy holds the peers that have found the log current.
	ConfirmedBy map[transport.NodeID]bool
}

// Event is an input of Step.
type Event interface{ isEvent() }

type event struct{}

func (event) isEvent() {}

// Events from the clock and from peers.
type (
	// Tick says that Environment.Tick has risen by one.
	Tick struct {
		event
		// IsMembershipFrozen keeps a leader from taking a step toward its target.
		IsMembershipFrozen bool
	}
	// Received delivers a valid Message.
	Received struct {
		event
		Sender  transport.NodeID
		Message Message
		// IsOverBudget means that the node has no memory for the message's entries.
		IsOverBudget bool
	}
	// StreamClosed is the first sign that the process of Node has died.
	StreamClosed struct {
		event
		Node transport.NodeID
	}
)

// Requests.
type (
	// Propose appends a command. It leads to exactly one Outcome, which holds Done.
	Propose struct {
		event
		Data []byte
		// AllowsEmpty admits an entry without Data, which no state machine applies.
		AllowsEmpty bool
		// Members, unless nil, must be the membership at the command's index.
		Members []membership.Member
		Done    func(result any, err error)
		// IsOverBudget means that the node has no memory for the entry.
		IsOverBudget bool
	}
	// RequestReadIndex asks for a ReadIndex. It may be lost, and may be repeated with the same ID.
	RequestReadIndex struct {
		event
		ID uint64
	}
	// SetTarget makes a leader move toward Target, one safe step at a time.
	SetTarget struct {
		event
		Target membership.Target
	}
	// ReplaceReplicas makes a leader remove ReplicaIDs, although their nodes are in its target.
	ReplaceReplicas struct {
		event
		ReplicaIDs []uint64
	}
	// HandOver makes a leader transfer its leadership to the best other voter.
	HandOver struct {
		event
		// RequiresBetterLeader limits that to a slow leader with a faster voter.
		RequiresBetterLeader bool
	}
	// Import appends at least one entry of a more recent log, without a leader. It is refused unless the log has Previous.
	Import struct {
		event
		Previous wal.EntryID
		Entries  []*raftpb.Entry
		// RequiresProgress refuses Entries unless the replica has no leader, and its log is behind their last one.
		// No committed entry can then be replaced, so the other voters may be running.
		RequiresProgress bool
	}
	// Force commits, without a majority, the whole log, the removal of every member that is not on
	// one of Survivors, and Command. It is refused unless the log ends at Tail.Index.
	Force struct {
		event
		// Tail is the state with the whole log applied.
		Tail      membership.AppliedState
		Survivors []transport.NodeID
		Command   []byte
	}
	// Truncate offers to discard the log through Index, which the state machine holds durably.
	// The entries after ExcessIndex stay while another member needs them.
	Truncate struct {
		event
		Index, ExcessIndex uint64
	}
)

// Results of Effects.
type (
	// Written says that the oldest pending Write is durable.
	Written struct{ event }
	// AppendDropped says that an append with entries could not be queued for ReplicaID.
	AppendDropped struct {
		event
		ReplicaID uint64
	}
	// Applied says that the state machine has applied Entries, the next part of Effects.Apply.
	// A membership entry is a part of its own.
	Applied struct {
		event
		Entries []*raftpb.Entry
		// Results has one element for each entry that IsCommand.
		Results []any
		State   membership.AppliedState
		// Change is that of a valid membership entry.
		Change raftpb.ConfChangeI
	}
	// ReadFinished gives the first Entries of Effects.Read, or none if they have left the log.
	ReadFinished struct {
		event
		Entries []*raftpb.Entry
	}
	// TransferStarted precedes the opening of a snapshot for one of Effects.Transfers.
	TransferStarted struct {
		event
		ReplicaID uint64
	}
	// TransferFinished says that ReplicaID durably holds Index, which is zero after a failure.
	TransferFinished struct {
		event
		ReplicaID, Index uint64
	}
)

// Events of the life cycle.
type (
	// Activate says that the node now exchanges messages.
	Activate struct{ event }
	// ObserveVoters gives the group's committed Voters at Index, so that a copied
	// log does not wait for a node that the group has removed since.
	ObserveVoters struct {
		event
		Index  uint64
		Voters []transport.NodeID
	}
	// Confirm lets the replica take part despite Environment.RequiresConfirmation. It may be repeated.
	Confirm struct {
		event
		// VoteFloor is the last entry that the replica may have acknowledged. No candidate behind it gets a vote.
		VoteFloor wal.EntryID
		// IsWaived means that some witness has not answered, so the log may still be outdated.
		IsWaived bool
	}
	// Suspend discards Raft's volatile state and cancels Effects.Apply. Once the
	// pending writes are durable, the caller may change the log and the state machine.
	Suspend struct{ event }
	// Resume continues from State and from the log, which PrepareLog must accept unchanged.
	Resume struct {
		event
		State membership.AppliedState
	}
	// CompareHistory fences the replica if its committed entries conflict with those of Node's replica.
	CompareHistory struct {
		event
		Node    transport.NodeID
		History wal.History
	}
	// Remove says that the group has removed the replica, and has its committed entries.
	Remove struct{ event }
	// Stop ends the replica. It then refuses requests, and ignores other events.
	Stop struct{ event }
)
