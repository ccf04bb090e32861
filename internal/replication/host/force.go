package host

import (
	"errors"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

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
	g.mutex.Lock()
	position := g.replica.GetPosition()
	g.mutex.Unlock()
	tail.State = position.Applied
	if position.LeaderTick != 0 {
		tail.LeaderlessDuration = new(time.Duration(g.host.tick.Load()-position.LeaderTick) * g.host.config.TickInterval)
	}
	if err := g.host.log.Sync(); err != nil {
		return tail, err
	}
	for tail.State.Index < position.LastIndex {
		entries, err := g.log.Entries(tail.State.Index+1, position.LastIndex+1, replica.MaxApplyingBytes)
		for _, entry := range entries {
			tail.State.Index, tail.State.Term = entry.GetIndex(), entry.GetTerm()
			if replica.IsMembershipEntry(entry) {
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

// BanNodes durably refuses all further messages and snapshots from nodes. Each of
// them fails with ErrStaleDisk at its next handshake with this host.
func (h *Host) BanNodes(nodes []transport.NodeID) error {
	for _, node := range nodes {
		h.log.WitnessStamp(uint64(node), bannedStamp)
	}
	for _, g := range h.listGroups() {
		g.publishTarget()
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
