package host

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// SetObservedVoters gives the replica its group's committed voters at index, so
// that a copy does not wait for a node that the group has removed since.
func (g *Group) SetObservedVoters(index uint64, voters []transport.NodeID) {
	if g.host.startup.isUnconfirmedCopy.Load() {
		g.step(replica.ObserveVoters{Index: index, Voters: voters})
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
		awaited = append(awaited, g.replica.ListAwaitedVoters(g.getEnvironment())...)
		g.mutex.Unlock()
	}
	slices.Sort(awaited)
	return slices.Compact(awaited), false
}

// IsUnconfirmedCopy reports whether the replica's log is a copy that still awaits a voter's confirmation.
func (g *Group) IsUnconfirmedCopy() bool {
	return g.host.startup.isUnconfirmedCopy.Load() && !g.hasPassedCopyCheck()
}

func (g *Group) hasPassedCopyCheck() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.HasPassedCopyCheck()
}

// acceptsMessages reports whether the startup checks let a group receive messages.
func (h *Host) acceptsMessages(id membership.GroupID) bool {
	if h.startup.isUnconfirmedCopy.Load() {
		// A reply for an absent replica would give its recipient a stamp that the original log lacks.
		if g := h.findGroup(id); g == nil || !g.hasPassedCopyCheck() {
			return false
		}
	}
	return h.startup.isComplete()
}

// advanceCopyCheck reports whether the replica's check has passed.
func (g *Group) advanceCopyCheck() bool {
	var awaited []transport.NodeID
	g.stepAndInspect(replica.CheckCopy{}, func(effects *replica.Effects) { awaited = effects.AwaitedVoters })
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
