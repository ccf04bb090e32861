package host

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// LogTail describes a replica as it would be with its whole log applied.
type LogTail struct {
	State membership.AppliedState
	// FirstIndex is the first entry that the log has not discarded.
	FirstIndex, CommitIndex uint64
	// LastIndexByTerm covers the last applied entry and all after it.
	LastIndexByTerm map[uint64]uint64
	// IsLogOnly means that the replica is diverged, or that its log removes it, so it cannot continue its group.
	IsLogOnly bool
	// LeaderlessDuration is nil if the replica has had no leader since the host opened.
	LeaderlessDuration *time.Duration
}

// ScanLogTail calls visit for each stored command that is not applied yet, committed or not.
// It fails unless the replica is running.
func (g *Group) ScanLogTail(visit func(command []byte) error) (tail LogTail, err error) {
	g.mutex.Lock()
	position, stopErr := g.replica.GetPosition(), g.stopErr
	g.mutex.Unlock()
	if len(position.Applied.Members) == 0 {
		return tail, cmp.Or(stopErr, fmt.Errorf("the replica of group %d is installing a snapshot", g.id))
	}
	base, _ := g.log.GetBounds()
	tail.State, tail.FirstIndex, tail.CommitIndex = position.Applied, base.Index+1, position.CommitIndex
	tail.LastIndexByTerm = map[uint64]uint64{tail.State.Term: tail.State.Index}
	if position.LeaderTick != 0 {
		tail.LeaderlessDuration = new(
			g.host.slowness.pauses.computeContactAge(position.LeaderTick, time.Now(), g.host.tick.Load(), g.host.config.TickInterval))
	}
	if err := g.host.log.Sync(); err != nil {
		return tail, err
	}
	for tail.State.Index < position.LastIndex {
		entries, err := g.log.Entries(tail.State.Index+1, position.LastIndex+1, replica.MaxApplyingBytes)
		for _, entry := range entries {
			tail.State.Index, tail.State.Term = entry.GetIndex(), entry.GetTerm()
			tail.LastIndexByTerm[tail.State.Term] = tail.State.Index
			if replica.IsMembershipEntry(entry) {
				tail.State, _ = tail.State.ApplyChange(entry)
			} else if len(entry.GetData()) > 0 {
				err = errors.Join(err, visit(entry.GetData()))
			}
		}
		if err != nil {
			return tail, fmt.Errorf("scan the log of group %d: %w", g.id, err)
		}
	}
	tail.IsLogOnly = tail.State.FindReplica(g.replicaID).ReplicaID == 0 || g.isDiverged.Load()
	return tail, nil
}

// ExportEntries encodes the first stored entries after afterIndex, for ImportEntries of another replica.
func (g *Group) ExportEntries(afterIndex uint64) ([]byte, error) {
	const maxExportedBytes = 1 << 20
	base, last := g.log.GetBounds()
	afterIndex = max(afterIndex, base.Index)
	if afterIndex >= last.Index {
		return nil, fmt.Errorf("the log of group %d has no entry after index %d", g.id, afterIndex)
	}
	term, termErr := g.log.Term(afterIndex)
	entries, err := g.log.Entries(afterIndex+1, last.Index+1, maxExportedBytes)
	if err := errors.Join(termErr, err); err != nil {
		return nil, fmt.Errorf("read the log of group %d: %w", g.id, err)
	}
	return proto.Marshal(&raftpb.Message{Index: &afterIndex, LogTerm: &term, Entries: entries})
}

// ImportEntries durably appends the result of ExportEntries, and returns the index of its last entry.
// They replace conflicting entries, so the exported log must be the more recent one. Every survivor
// must have called BanNodes for the lost members.
func (g *Group) ImportEntries(exported []byte) (uint64, error) {
	return g.importEntries(exported, false)
}

// importEntries is ImportEntries with replica.Import.RequiresProgress.
func (g *Group) importEntries(exported []byte, requiresProgress bool) (uint64, error) {
	message := &raftpb.Message{}
	if err := proto.Unmarshal(exported, message); err != nil {
		return 0, err
	}
	previous, entries := wal.EntryID{Index: message.GetIndex(), Term: message.GetLogTerm()}, message.GetEntries()
	if len(entries) == 0 {
		return 0, fmt.Errorf("the exported log of group %d has no entries", g.id)
	}
	g.step(replica.Import{Previous: previous, Entries: entries, RequiresProgress: requiresProgress})
	if err := g.host.log.Sync(); err != nil {
		return 0, err
	}
	last := entries[len(entries)-1]
	if term, err := g.log.Term(last.GetIndex()); err != nil || term != last.GetTerm() {
		return 0, fmt.Errorf("the log of group %d lacks entry %d of term %d, which the exported entries follow",
			g.id, previous.Index, previous.Term)
	}
	return last.GetIndex(), nil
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
	if tail.IsLogOnly {
		return 0, fmt.Errorf("the replica of group %d is diverged, or its log removes it", g.id)
	}
	var index uint64
	if last == (wal.EntryID{Index: tail.State.Index, Term: tail.State.Term}) {
		force := replica.Force{Tail: tail.State, Survivors: survivors, Command: command}
		g.stepAndInspect(force, func(effects *replica.Effects) { index = effects.ForcedIndex })
	}
	if index == 0 {
		return 0, fmt.Errorf("the log of group %d no longer ends at index %d of term %d", g.id, last.Index, last.Term)
	}
	return index, g.host.log.Sync()
}

// BanNodes durably refuses all further messages and snapshots from nodes, and makes the
// groups stop waiting for them. The transport must be in an incarnation without them already, because
// a handshake with this host would make each of them fail with ErrStaleDisk.
func (h *Host) BanNodes(nodes []transport.NodeID) error {
	for _, node := range nodes {
		h.log.WitnessStamp(uint64(node), bannedStamp)
	}
	for _, g := range h.listGroups() {
		g.publishTarget()
		for _, node := range nodes {
			g.removeVoteFloor(node)
		}
	}
	return h.AdvanceStamp()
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
