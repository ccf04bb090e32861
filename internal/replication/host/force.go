package host

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// forcedTermGap separates a forced term from every term that an election has reached.
const forcedTermGap = 1 << 32

// ErrNotRecoverable reports a replica that is stopped or diverged, or whose log removes it from its group.
var ErrNotRecoverable = errors.New("the replica cannot continue its group")

// LogTail describes a replica as it would be with its whole log applied.
type LogTail struct {
	State membership.AppliedState
	// LeaderlessDuration is nil if the replica has had no leader since the host opened.
	LeaderlessDuration *time.Duration
}

// ScanLogTail calls visit for each stored command that is not applied yet, committed or not.
func (g *Group) ScanLogTail(visit func(command []byte) error) (tail LogTail, err error) {
	var lastIndex uint64
	g.step(func() {
		tail.State, lastIndex = g.applied, g.lastIndex
		if tick := max(g.election.leaderTick, g.leadership.lastTick); tick != 0 {
			tail.LeaderlessDuration = new(time.Duration(g.host.tick.Load()-tick) * g.host.config.TickInterval)
		}
	})
	if err := g.host.log.Sync(); err != nil {
		return tail, err
	}
	for tail.State.Index < lastIndex {
		entries, err := g.log.Entries(tail.State.Index+1, lastIndex+1, maxApplyingBytes)
		for _, entry := range entries {
			tail.State.Index, tail.State.Term = entry.GetIndex(), entry.GetTerm()
			if isMembershipEntry(entry) {
				tail.State, _ = tail.State.ApplyChange(entry.GetData())
			} else if len(entry.GetData()) > 0 {
				err = errors.Join(err, visit(entry.GetData()))
			}
		}
		if err != nil {
			return tail, fmt.Errorf("scan the log of group %d: %w", g.id, err)
		}
	}
	if tail.State.FindReplica(g.replicaID).ReplicaID == 0 || g.isDiverged.Load() {
		return tail, ErrNotRecoverable
	}
	return tail, nil
}

// ForceMembership commits, without a majority, the replica's whole log, the removal of every
// member that is not on one of survivors, and command. It returns the index of command.
// All of that is one log write, so a crash leaves all of it or none.
//
// The log must end with last, and no survivor's may be ahead of it. Every survivor must
// have called BanNodes for the lost members.
func (g *Group) ForceMembership(last wal.EntryID, survivors []transport.NodeID, command []byte) (uint64, error) {
	tail, err := g.ScanLogTail(func([]byte) error { return nil })
	if err != nil {
		return 0, err
	}
	term := g.GetStatus().Term + forcedTermGap + rand.Uint64N(forcedTermGap)
	var entries []*raftpb.Entry
	index := last.Index + 1
	for _, change := range listForcedChanges(tail.State, g.replicaID, survivors) {
		data, err := proto.Marshal(change)
		if err != nil {
			return 0, err
		}
		entries = append(entries, wal.NewEntry(wal.EntryID{Index: index, Term: term}, raftpb.EntryConfChange, data))
		index++
	}
	entries = append(entries, wal.NewEntry(wal.EntryID{Index: index, Term: term}, raftpb.EntryNormal, command))
	isAppended := false
	g.run(func() {
		scanned := wal.EntryID{Index: tail.State.Index, Term: tail.State.Term}
		if scanned != last || g.lastIndex != last.Index {
			return
		}
		// Raft takes the entries from a leader that does not exist.
		g.stepRaft(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(membership.MaxRaftValue)), To: &g.replicaID, Term: &term,
			Index: &last.Index, LogTerm: &last.Term, Entries: entries, Commit: &index,
		})
		isAppended = g.node.BasicStatus().GetCommit() == index
		g.handleReady()
		g.suspectLeader()
	})
	if !isAppended {
		return 0, fmt.Errorf("the log of group %d no longer ends at index %d of term %d", g.id, last.Index, last.Term)
	}
	return index, g.host.log.Sync()
}

// listForcedChanges makes replicaID a voter first, because a group always needs one.
func listForcedChanges(s membership.AppliedState, replicaID uint64, survivors []transport.NodeID) []*raftpb.ConfChange {
	changes := []*raftpb.ConfChange{membership.NewChange(raftpb.ConfChangeAddNode, s.FindReplica(replicaID))}
	for _, member := range s.Members {
		if member.ReplicaID != replicaID && !slices.Contains(survivors, member.Node) {
			changes = append(changes, membership.NewChange(raftpb.ConfChangeRemoveNode, member))
		}
	}
	return changes
}

// BanNodes durably refuses all further messages and snapshots from nodes. Each of
// them fails with ErrStaleDisk at its next handshake with this host.
func (h *Host) BanNodes(nodes []transport.NodeID) error {
	for _, node := range nodes {
		h.log.WitnessStamp(uint64(node), bannedStamp)
	}
	return h.log.Sync()
}

// IsBanned reports whether BanNodes was ever called for node.
func (h *Host) IsBanned(node transport.NodeID) bool {
	return h.log.GetWitnessedStamp(uint64(node)) == bannedStamp
}

// bannedStamp is in no log's history, and no real stamp replaces it.
var bannedStamp = wal.Stamp{Counter: 1<<64 - 1}

func (h *Host) checkNotBanned(node transport.NodeID) error {
	if h.IsBanned(node) {
		return fmt.Errorf("node %s was declared lost in a recovery", node)
	}
	return nil
}
