package host

import (
	"context"
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// readAheadBytes is how much a leader reads at once for a follower that is behind.
const readAheadBytes = 4 * maxAppendBytes

// readState keeps reads of uncached entries outside the group's mutex, where a
// slow disk would delay the heartbeats of all groups.
type readState struct {
	// isCollectingReady means that Raft is reading committed entries, not appends.
	isCollectingReady bool
	isReadingAhead    bool
	// entries were read ahead in term, and are dropped soon after tick.
	entries []*raftpb.Entry
	term    uint64
	tick    int64
}

// storage implements raft.Storage.
type storage struct {
	*wal.GroupLog
	group *Group
}

func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.group.hardState
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.group.applied.NewConfState(), nil
}

func (s storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	g := s.group
	entries, err := s.PeekEntries(low, high, maxBytes)
	if err != nil || g.reads.isCollectingReady || wal.CountLoaded(entries) == len(entries) {
		return entries, err // The applier loads committed entries.
	}
	if status := g.node.BasicStatus(); status.RaftState == raft.StateLeader {
		return g.getAppendEntries(entries, high, status.GetTerm())
	}
	// Before a campaign, Raft looks for unapplied membership changes and cannot wait.
	if err = s.LoadEntries(entries); err != nil && !errors.Is(err, raft.ErrCompacted) {
		g.host.fail(err) // Raft's panic would lose the error's type.
	}
	return entries, err
}

// Snapshot never returns one: startTransfers sends snapshots outside Raft.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

// getAppendEntries returns the start of entries that is in memory. If there is
// none it starts a read, and its error makes Raft send nothing for now.
func (g *Group) getAppendEntries(entries []*raftpb.Entry, high, term uint64) ([]*raftpb.Entry, error) {
	state, low := &g.reads, entries[0].GetIndex()
	if len(state.entries) > 0 && state.term == term && low >= state.entries[0].GetIndex() {
		if offset := low - state.entries[0].GetIndex(); offset < uint64(len(state.entries)) {
			copy(entries, state.entries[offset:])
		}
	}
	if count := wal.CountLoaded(entries); count > 0 {
		return entries[:count], nil
	}
	if !state.isReadingAhead {
		state.entries = nil
		state.isReadingAhead = g.host.tasks.Start(func(context.Context) { g.readAhead(low, high, term) })
	}
	return nil, raft.ErrCompacted
}

// readAhead reads entries from low, and then lets Raft send them. A leader's log
// does not change within its term, so they stay valid for that term. high must come
// from Raft, because the log also lists entries that it has not written yet.
func (g *Group) readAhead(low, high, term uint64) {
	entries, err := g.log.Entries(low, high, readAheadBytes)
	g.mutex.Lock()
	g.reads.isReadingAhead = false
	g.mutex.Unlock()
	g.run(func() {
		if !g.isLeader() || g.hardState.Term != term || errors.Is(err, raft.ErrCompacted) {
			return
		}
		if err != nil {
			g.reportFailure(err)
			return
		}
		g.reads.entries, g.reads.term, g.reads.tick = entries, term, g.host.tick.Load()
		g.refreshProgress()
		for id, f := range g.leadership.followers {
			// Without a context this confirms no barrier. It only resumes appends.
			if f.next == low && g.isResponsive(f) {
				g.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &g.replicaID, Term: &term})
			}
		}
	})
}
