package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Position is what a Force is planned from.
type Position struct {
	Applied membership.AppliedState
	// LastIndex and CommitIndex include pending writes.
	LastIndex, CommitIndex uint64
	// LeaderTick is when the replica last had a leader, or zero.
	LeaderTick int64
}

// GetPosition returns the zero Position if the replica is suspended or stopped.
func (r *Replica) GetPosition() Position {
	if r.node == nil {
		return Position{}
	}
	return Position{r.applied, r.lastIndex, r.hardState.Commit, r.getLastLeaderTick()}
}

// handleForce causes one Write, so a crash leaves all of its entries or none.
func (r *Replica) handleForce(e Force) {
	if r.lastIndex != e.Tail.Index {
		return
	}
	next := wal.EntryID{Index: r.lastIndex + 1, Term: r.hardState.Term + r.chooseTermStep(lineage.BranchTermGap)}
	var entries []*raftpb.Entry
	for _, change := range r.listForcedChanges(e.Tail, e.Survivors) {
		kind, data, err := raftpb.MarshalConfChange(change)
		if err != nil {
			r.fail(err)
			return
		}
		entries = append(entries, wal.NewEntry(next, kind, data))
		next.Index++
	}
	entries = append(entries, wal.NewEntry(next, raftpb.EntryNormal, e.Command))
	r.appendWithoutLeader(next.Term, wal.EntryID{Index: e.Tail.Index, Term: e.Tail.Term}, entries, next.Index)
	if r.hardState.Commit == next.Index {
		r.effects.ForcedIndex, r.restored.isForced = next.Index, true
	}
}

func (r *Replica) handleImport(e Import) {
	last := getEntryID(e.Entries[len(e.Entries)-1])
	if e.RequiresProgress && (r.softState.Lead != raft.None || !IsBehind(r.outbox.latest.lastEntry, last)) {
		return
	}
	r.appendWithoutLeader(last.Term, e.Previous, e.Entries, r.hardState.Commit)
}

// appendWithoutLeader makes Raft take entries from a leader that does not exist, of at least minTerm.
func (r *Replica) appendWithoutLeader(minTerm uint64, previous wal.EntryID, entries []*raftpb.Entry, commitIndex uint64) {
	term := max(r.node.BasicStatus().GetTerm(), minTerm)
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(uint64(membership.MaxRaftValue)), To: &r.id, Term: &term,
		Index: &previous.Index, LogTerm: &previous.Term, Commit: &commitIndex, Entries: entries,
	})
	r.forgetLeader()
	r.collectReady()
	r.suspectLeader()
}

// listForcedChanges makes this replica a voter before any removal, because a group always needs one.
func (r *Replica) listForcedChanges(tail membership.AppliedState, survivors []transport.NodeID) (changes []raftpb.ConfChangeI) {
	if tail.IsJoint() {
		changes = append(changes, membership.NewJointEnd())
	}
	changes = append(changes, membership.NewChange(raftpb.ConfChangeAddNode, tail.FindReplica(r.id)))
	for _, member := range tail.Members {
		if member.ReplicaID != r.id && !slices.Contains(survivors, member.Node) {
			changes = append(changes, membership.NewChange(raftpb.ConfChangeRemoveNode, member))
		}
	}
	return changes
}
