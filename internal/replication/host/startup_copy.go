package host

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// copyCheck keeps a replica whose log is a copy out of Raft until every other voter
// has passed its handshake. Any one of them may be the only witness of a vote or an
// append that the copy lacks. Until then the replica neither sends nor receives.
type copyCheck struct {
	hasPassed atomic.Bool
	// observedVoters are the group's voters at observedIndex. Group.mutex guards both.
	observedVoters []transport.NodeID
	observedIndex  uint64
}

// SetObservedVoters gives the replica its group's committed voters at index, so
// that a copy does not wait for a node that the group has removed since.
func (g *Group) SetObservedVoters(index uint64, voters []transport.NodeID) {
	if g.isUnconfirmedCopy() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.election.copyCheck.observedIndex, g.election.copyCheck.observedVoters = index, voters
	}
}

// GetCopyStatus returns the voters that have yet to confirm a copied log.
// isConfirmed is also true if the log is no copy.
func (h *Host) GetCopyStatus() (awaited []transport.NodeID, isConfirmed bool) {
	if !h.startup.isUnconfirmedCopy.Load() {
		return nil, true
	}
	for _, g := range h.listGroups() {
		g.mutex.Lock()
		awaited = append(awaited, g.listAwaitedVoters()...)
		g.mutex.Unlock()
	}
	slices.Sort(awaited)
	return slices.Compact(awaited), false
}

func (g *Group) isUnconfirmedCopy() bool {
	return g.host.startup.isUnconfirmedCopy.Load() && !g.election.copyCheck.hasPassed.Load()
}

// acceptsMessages reports whether the startup checks let a group receive messages.
func (h *Host) acceptsMessages(id membership.GroupID) bool {
	if h.startup.isUnconfirmedCopy.Load() {
		// A reply for an absent replica would give its recipient a stamp that the original log lacks.
		if g := h.findGroup(id); g == nil || g.isUnconfirmedCopy() {
			return false
		}
	}
	return h.startup.isComplete()
}

func (g *Group) listAwaitedVoters() (voters []transport.NodeID) {
	check := &g.election.copyCheck
	switch {
	case !g.isUnconfirmedCopy() || g.isRemoved.Load():
	case check.observedIndex > g.applied.Index:
		voters = slices.Clone(check.observedVoters)
	default:
		for _, member := range g.applied.Members {
			if member.IsVoter() {
				voters = append(voters, member.Node)
			}
		}
	}
	return slices.DeleteFunc(voters, func(node transport.NodeID) bool {
		return node == g.host.config.Transport.NodeID() || g.host.startup.isConfirmedBy(node)
	})
}

// advanceCopyCheck reports whether the replica's check has passed.
func (g *Group) advanceCopyCheck() bool {
	if !g.isUnconfirmedCopy() {
		return true
	}
	g.mutex.Lock()
	awaited := g.listAwaitedVoters()
	if len(awaited) == 0 {
		g.election.voteFloorEndTick = g.host.tick.Load() + voteFloorTicks
		g.election.copyCheck.hasPassed.Store(true)
		g.runLocked(g.scheduleFirstCampaign)
	}
	g.mutex.Unlock()
	for _, node := range awaited {
		g.host.getPeer(node)
	}
	return len(awaited) == 0
}

// runCopyCheck returns once the check of every replica has passed.
func (h *Host) runCopyCheck(ctx context.Context) {
	for hasPassed := false; !hasPassed; {
		if !concurrent.Sleep(ctx, h.config.TickInterval) {
			return
		}
		if !h.startup.isComplete() {
			continue
		}
		hasPassed = true
		for _, g := range h.listGroups() {
			hasPassed = g.advanceCopyCheck() && hasPassed
		}
	}
	if err := h.startup.onCopyConfirmed(); err != nil {
		h.fail(err)
		return
	}
	h.startup.isUnconfirmedCopy.Store(false)
}

// RequireConfirmation declares that the log is a copy, which may be out of date. Call it before
// StartGroup. onConfirmed is called once no replica awaits a voter, and its error stops the host.
func (h *Host) RequireConfirmation(onConfirmed func() error) {
	h.startup.onCopyConfirmed = onConfirmed
	h.startup.isUnconfirmedCopy.Store(true)
}
