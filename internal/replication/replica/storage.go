package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

const maxReadBytes = 4 * maxAppendBytes

// Log is the part of a wal.GroupLog that answers from memory. It reflects each Write by the time of its Written.
type Log interface {
	GetState() wal.State
	GetBounds() (base, last wal.EntryID)
	GetHistory(index uint64) wal.History
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
	Term(index uint64) (uint64, error)
	PeekEntries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
}

// readState turns Raft's synchronous reads of uncached entries into Effects.Read.
type readState struct {
	// isCollectingReady means that Raft is reading committed entries for Effects.Apply.
	isCollectingReady bool
	// pending is the unanswered Read.
	pending            *Read
	isPendingForAppend bool

	// entries were read ahead by the leader of term, and are dropped soon after tick.
	entries []*raftpb.Entry
	term    uint64
	tick    int64
	// No unapplied entry through scannedIndex, which is committed, changes the membership.
	scannedIndex uint64
}

// storage implements raft.Storage.
type storage struct {
	Log
	replica *Replica
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.replica.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.replica.applied.NewConfState(), nil
}

// Entries serves Raft's three readers: Ready, a leader's appends, and the check before a campaign.
func (s storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	r := s.replica
	entries, err := s.PeekEntries(low, high, maxBytes)
	if err != nil || r.reads.isCollectingReady || wal.CountLoaded(entries) == len(entries) {
		return entries, err
	}
	status := r.node.BasicStatus()
	if status.RaftState == raft.StateLeader {
		return r.getAppendEntries(entries, high, status.GetTerm())
	}
	return r.getCampaignEntries(entries, high, status.GetTerm()), nil
}

// Snapshot never returns one: requestTransfers has snapshots sent outside Raft.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// getAppendEntries returns the start of entries that is in memory. If there is
// none it starts a read, and its error makes Raft send nothing for now.
func (r *Replica) getAppendEntries(entries []*raftpb.Entry, high, term uint64) ([]*raftpb.Entry, error) {
	state, low := &r.reads, entries[0].GetIndex()
	if len(state.entries) > 0 && state.term == term && low >= state.entries[0].GetIndex() {
		if offset := low - state.entries[0].GetIndex(); offset < uint64(len(state.entries)) {
			copy(entries, state.entries[offset:])
		}
	}
	if count := wal.CountLoaded(entries); count > 0 {
		return entries[:count], nil
	}
	r.startRead(low, high, term, true)
	return nil, raft.ErrCompacted
}

// getCampaignEntries answers Raft's search for unapplied membership changes among committed
// entries. A placeholder counts as one, which prevents the campaign, until a read shows otherwise.
func (r *Replica) getCampaignEntries(entries []*raftpb.Entry, high, term uint64) []*raftpb.Entry {
	scannedIndex := max(r.reads.scannedIndex, r.applied.Index)
	for i, entry := range entries {
		if entry.GetIndex() > scannedIndex && wal.CountLoaded(entries[i:i+1]) == 0 {
			r.startRead(scannedIndex+1, high, term, false)
			return append(entries[:i], wal.NewEntry(getEntryID(entry), raftpb.EntryConfChange, nil))
		}
	}
	return entries
}

// startRead does nothing while another read is pending. high must come from Raft,
// because the log also lists entries that it has not written yet.
func (r *Replica) startRead(low, high, term uint64, isForAppend bool) {
	if state := &r.reads; state.pending == nil {
		state.pending, state.isPendingForAppend = &Read{low, high, maxReadBytes, term}, isForAppend
		state.entries, r.effects.Read = nil, state.pending
	}
}

func (r *Replica) handleReadFinished(entries []*raftpb.Entry) {
	state, read := &r.reads, r.reads.pending
	state.pending = nil
	switch {
	case r.node == nil || r.hardState.Term != read.Term || len(entries) == 0:
	case !state.isPendingForAppend:
		r.continueScan(entries, read.High)
	case r.isLeader():
		r.resumeAppends(entries)
	}
}

func (r *Replica) continueScan(entries []*raftpb.Entry, high uint64) {
	for _, entry := range entries {
		if IsMembershipEntry(entry) && entry.GetIndex() > r.applied.Index {
			return
		}
		r.reads.scannedIndex = entry.GetIndex()
	}
	if next := r.reads.scannedIndex + 1; next < high {
		r.startRead(next, high, r.hardState.Term, false)
	} else {
		r.repeatCampaign()
	}
}

// resumeAppends lets Raft send entries. A leader's log does not change within
// its term, so they stay valid for that term.
func (r *Replica) resumeAppends(entries []*raftpb.Entry) {
	r.reads.entries, r.reads.term, r.reads.tick = entries, r.hardState.Term, r.environment.Tick
	r.refreshProgress()
	for _, member := range r.applied.Members {
		if f := r.followers[member.ReplicaID]; f != nil && f.next == entries[0].GetIndex() && r.isResponsive(f) {
			// Without a context this confirms no read index.
			r.stepResponse(raftpb.MsgHeartbeatResp, member.ReplicaID, r.hardState.Term, 0)
		}
	}
}

func (r *Replica) expireReadAhead() {
	if r.countTicksSince(r.reads.tick) > ResponsiveTicks {
		r.reads.entries = nil
	}
}
