package host

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// With ConfirmationConfig.TrustsDisk, an absent node is awaited for trustedDiskTicks, and a running one for runningWitnessTicks.
const trustedDiskTicks, runningWitnessTicks = 60, 200

// CopyMetadata is the node's copy of the cluster's metadata. It names the witnesses
// that an outdated log is too old to know.
type CopyMetadata interface {
	// ListMembers returns all nodes of the cluster, and the number of voters that a shard should have.
	ListMembers() (nodes []transport.NodeID, replicaCount int)
	// ListAssignedGroups returns each group in which this node has, or should have, a replica.
	ListAssignedGroups() map[membership.GroupID]AssignedGroup
	// ExcludeNewerNodes returns those of nodes that answer before ctx ends, and whose metadata
	// is no newer than what SetObservedVoters has delivered. It may modify nodes, and is called concurrently.
	ExcludeNewerNodes(ctx context.Context, nodes []transport.NodeID) []transport.NodeID
	// Refresh makes the copy as new as any update that was committed before the call.
	Refresh(ctx context.Context) error
}

// AssignedGroup is a group as the metadata describes it.
type AssignedGroup struct {
	Voters []transport.NodeID
	// Witnesses are Voters without those that this node replaces, if each majority has one of the rest.
	Witnesses []transport.NodeID
}

// ConfirmationConfig is the argument of RequireConfirmation.
type ConfirmationConfig struct {
	Metadata CopyMetadata
	// RequiresAllVoters keeps a majority from confirming a replica without the remaining voters.
	RequiresAllVoters bool
	// ListExtraWitnesses, which may be nil, returns nodes that every replica awaits besides its voters. It must not block.
	ListExtraWitnesses func() []transport.NodeID
	// ListReplacedMembers, which may be nil, returns nodes whose disks a recovery of a group in which they do not vote may
	// have continued from. A replica awaits them unless a majority of its voters is confirmed. It must not block.
	ListReplacedMembers func() []transport.NodeID
	// GetStoredKeyFractions bounds the fraction of all keys that each member has replicas of, with the key 0 for former
	// members. It or its result may be nil if that is unknown.
	// No replaced member is awaited while the silent members lack some key. It must not block.
	GetStoredKeyFractions func() map[transport.NodeID]float64
	// ReviewWaiver, which may be nil, returns why a waiver by a peer's call or by TrustsDisk is refused, or "".
	ReviewWaiver func(context.Context) (refusal string)
	// TrustsDisk waives each node that has been awaited for long enough, and lets a sole voter confirm itself.
	TrustsDisk bool
	// OnConfirmed is called once every replica has durably reached its vote floor. Its error stops the host.
	OnConfirmed func() error
}

// ConfirmationStatus describes the progress of RequireConfirmation.
type ConfirmationStatus struct {
	// IsPending holds until ConfirmationConfig.OnConfirmed has returned.
	IsPending bool
	// Awaited are the nodes whose answers or entries some replica needs, in order.
	Awaited []transport.NodeID
	// Running are those of Awaited that are not known to be absent, and may therefore answer without an operator.
	Running []transport.NodeID
	// AwaitsOnlyReplacedMembers means that Awaited has no witness, so a waiver cannot hide a rollback.
	AwaitsOnlyReplacedMembers bool
	// AwaitsOnlyMetadata means that the node has replicas, that all of them are current,
	// and that the metadata group has failed to tell whether it should have others.
	AwaitsOnlyMetadata bool
	// RequiresRecovery means that only ForceMembership can confirm some replica, because it has no witness.
	RequiresRecovery bool
}

// confirmation is the state of a start on a log that may be out of date. It has three phases:
//
//  1. Each replica is silent until its witnesses have confirmed it, and no replica is created.
//  2. Replicas are created too, and are confirmed likewise. All catch up with their vote floors.
//  3. The log is known to be current.
type confirmation struct {
	config ConfirmationConfig
	// refusesNewReplicas holds in phase 1, and isPending in phases 1 and 2.
	refusesNewReplicas, isPending atomic.Bool
	// hasFailedRefresh is the result of the latest CopyMetadata.Refresh.
	hasFailedRefresh atomic.Bool

	mutex sync.Mutex // Taken after Group.mutex and peerTable.mutex.
	// witnesses has the nodes that have been dialed, or are waived.
	witnesses map[transport.NodeID]witnessState
	// hasMajority has the groups without a replica here whose majority has confirmed the log.
	hasMajority map[membership.GroupID]bool
}

// confirmationAttempt is a replica's part of a confirmation.
type confirmationAttempt struct {
	isRunning atomic.Bool
	// lacksReplacedMembers means that the last attempt has needed the answer of one, and has not had it.
	lacksReplacedMembers atomic.Bool
}

type witnessState struct {
	// handshake is the latest one.
	handshake handshake
	presence  *transport.PresenceMonitor
	// isCounted means that a poll after a handshake has found no newer metadata.
	isPolling, isCounted bool
	// hasFailedCall is the result of the latest StoreEpoch.
	hasFailedCall bool
	isWaived      bool
}

func (w witnessState) isAnswering() bool { return w.isCounted && !w.hasFailedCall }

func (c *confirmation) getWitness(node transport.NodeID) witnessState {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.witnesses[node]
}

func (c *confirmation) updateWitness(node transport.NodeID, update func(*witnessState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isPending.Load() {
		state := c.witnesses[node]
		update(&state)
		c.witnesses[node] = state
	}
}

// getPresence returns the same monitor for node while the confirmation is pending.
func (c *confirmation) getPresence(node transport.NodeID) *transport.PresenceMonitor {
	presence := &transport.PresenceMonitor{}
	c.updateWitness(node, func(w *witnessState) {
		w.presence = cmp.Or(w.presence, presence)
		presence = w.presence
	})
	return presence
}

// selectAwaited returns those of nodes that neither answer nor are waived.
func (c *confirmation) selectAwaited(nodes []transport.NodeID) []transport.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node transport.NodeID) bool {
		witness := c.getWitness(node)
		return witness.isAnswering() || witness.isWaived
	})
}

// RequireConfirmation declares that the log may be out of date. Call it before StartGroup.
func (h *Host) RequireConfirmation(config ConfirmationConfig) {
	c := &h.confirmation
	c.config, c.witnesses, c.hasMajority = config, map[transport.NodeID]witnessState{}, map[membership.GroupID]bool{}
	c.refusesNewReplicas.Store(true)
	c.isPending.Store(true)
}

// GetConfirmationStatus returns the zero value without RequireConfirmation.
func (h *Host) GetConfirmationStatus() ConfirmationStatus {
	if !h.confirmation.isPending.Load() {
		return ConfirmationStatus{}
	}
	status := ConfirmationStatus{IsPending: true, Awaited: h.confirmation.selectAwaited(h.listVotersOfAbsentReplicas())}
	awaitsReplacedMembers := false
	for _, g := range h.listGroups() {
		awaitsReplacedMembers = awaitsReplacedMembers || g.confirmationAttempt.lacksReplacedMembers.Load() && g.IsUnconfirmedCopy()
		if witnesses, requiresRecovery := g.listWitnesses(); requiresRecovery {
			status.RequiresRecovery = true
		} else {
			status.Awaited = slices.Concat(status.Awaited, h.confirmation.selectAwaited(witnesses), g.listFloorSources())
		}
	}
	if awaitsReplacedMembers {
		replaced := h.confirmation.selectAwaited(h.listReplacedMembers())
		status.AwaitsOnlyReplacedMembers = len(status.Awaited) == 0 && len(replaced) > 0
		status.Awaited = append(status.Awaited, replaced...)
	}
	slices.Sort(status.Awaited)
	status.Awaited = slices.Compact(status.Awaited)
	status.AwaitsOnlyMetadata = h.confirmation.hasFailedRefresh.Load() && len(status.Awaited) == 0 &&
		len(h.listGroups()) > 0 && h.areReplicasCurrent()
	for _, node := range status.Awaited {
		h.getPeer(node)
		if !h.confirmation.getPresence(node).IsAbsent() {
			status.Running = append(status.Running, node)
		}
	}
	return status
}

// WaiveWitnesses lets this process take part without the answers and the entries of nodes.
// It reports whether one of them was awaited.
func (h *Host) WaiveWitnesses(nodes []transport.NodeID) (wasWaiting bool) {
	awaited := h.GetConfirmationStatus().Awaited
	for _, node := range nodes {
		h.confirmation.updateWitness(node, func(w *witnessState) { w.isWaived = true })
		for _, g := range h.listGroups() {
			g.removeVoteFloor(node)
		}
		if slices.Contains(awaited, node) {
			wasWaiting = true
			h.config.Logger.Warn("continuing without a peer's confirmation that the data directory is current", "peer", node)
		}
	}
	return wasWaiting
}

// acceptsMessages reports whether the startup checks let a group receive messages.
func (h *Host) acceptsMessages(id membership.GroupID) bool {
	if h.confirmation.refusesNewReplicas.Load() {
		// A reply for an absent replica would give its recipient a stamp that the original log lacks.
		if g := h.findGroup(id); g == nil || g.IsUnconfirmedCopy() {
			return false
		}
	}
	return h.startup.isComplete()
}

// listAbsentReplicas returns the groups that the node may have joined after its log was copied.
func (h *Host) listAbsentReplicas() map[membership.GroupID]AssignedGroup {
	groups := h.confirmation.config.Metadata.ListAssignedGroups()
	maps.DeleteFunc(groups, func(id membership.GroupID, _ AssignedGroup) bool { return h.GetGroup(id) != nil })
	return groups
}

// listUnconfirmedAbsentReplicas is listAbsentReplicas without the groups whose majority has confirmed the log.
func (h *Host) listUnconfirmedAbsentReplicas() map[membership.GroupID]AssignedGroup {
	c, groups := &h.confirmation, h.listAbsentReplicas()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	maps.DeleteFunc(groups, func(id membership.GroupID, _ AssignedGroup) bool { return c.hasMajority[id] })
	return groups
}

// listVotersOfAbsentReplicas includes the extra witnesses, so that a node without replicas awaits them too.
func (h *Host) listVotersOfAbsentReplicas() (voters []transport.NodeID) {
	for _, group := range h.listUnconfirmedAbsentReplicas() {
		voters = append(voters, group.Witnesses...)
	}
	slices.Sort(voters)
	return append(slices.DeleteFunc(voters, h.isSelf), h.listExtraWitnesses()...)
}

// lacksVotingReplica reports whether the metadata lists the node as a voter of a group in which it has no replica.
func (h *Host) lacksVotingReplica() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(h.listAbsentReplicas())), func(group AssignedGroup) bool {
		return slices.ContainsFunc(group.Voters, h.isSelf)
	})
}

func (h *Host) isSelf(node transport.NodeID) bool { return node == h.config.Transport.NodeID() }

// countHandshakes counts a handshake only once this node knows of all the voters that its peer does.
// Each peer is polled by itself, so that a slow one delays no other, and no confirmation by a majority.
func (h *Host) countHandshakes() {
	for _, node := range slices.Sorted(maps.Keys(*h.startup.confirmedBy.Load())) {
		var needsPoll bool
		h.confirmation.updateWitness(node, func(w *witnessState) {
			needsPoll = !w.isCounted && !w.isPolling
			w.isPolling = w.isPolling || needsPoll
		})
		if needsPoll {
			h.tasks.Start(func(ctx context.Context) { h.confirmation.pollWitness(ctx, node) })
		}
	}
}

func (c *confirmation) pollWitness(ctx context.Context, node transport.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, confirmationCallTimeout)
	defer cancel()
	pending := []transport.NodeID{node}
	current := c.config.Metadata.ExcludeNewerNodes(ctx, pending)
	c.updateWitness(node, func(w *witnessState) { w.isPolling, w.isCounted = false, len(current) > 0 })
}

// advanceConfirmation reports whether the log has every entry that it may have acknowledged.
// The node's replicas do not wait for a metadata leader, whose election may need them.
func (h *Host) advanceConfirmation(ctx context.Context) bool {
	c := &h.confirmation
	h.countHandshakes()
	if h.startConfirmationAttempts(ctx) {
		return false
	}
	if c.refusesNewReplicas.Load() {
		if !h.confirmAbsentReplicas(ctx) {
			return false
		}
		err := c.config.Metadata.Refresh(ctx)
		if c.hasFailedRefresh.Store(err != nil); err != nil || !h.confirmAbsentReplicas(ctx) {
			return false
		}
		c.refusesNewReplicas.Store(false)
	}
	return h.areReplicasCurrent()
}

// areReplicasCurrent reports whether each replica in which the node is known to vote exists, and has applied its floor.
func (h *Host) areReplicasCurrent() bool {
	// A split below its parent's floor adds a group.
	groups := h.listGroups()
	return !slices.ContainsFunc(groups, (*Group).isBelowVoteFloor) && !h.lacksVotingReplica() &&
		!slices.ContainsFunc(h.listGroups(), func(g *Group) bool { return !slices.Contains(groups, g) })
}

// runConfirmation returns once the log is known to be current.
func (h *Host) runConfirmation(ctx context.Context) {
	for !h.startup.isComplete() || !h.advanceConfirmation(ctx) {
		if !concurrent.Sleep(ctx, h.config.TickInterval) {
			return
		}
	}
	// A replica can apply an entry before its own log has stored it.
	if h.log.Sync() != nil || h.ctx.Err() != nil {
		return // The log has failed, or a handshake has found it outdated.
	}
	if err := h.confirmation.config.OnConfirmed(); err != nil {
		h.fail(err)
		return
	}
	h.confirmation.isPending.Store(false)
}

// runFloorFetches ends each wait for a vote floor that only a learner has reached.
func (h *Host) runFloorFetches(ctx context.Context) {
	for h.confirmation.isPending.Load() && concurrent.Sleep(ctx, replica.ElectionTicks*h.config.TickInterval) {
		for _, g := range h.listGroups() {
			g.fetchFloorEntries(ctx)
		}
	}
}

// runWaiverTimeout implements ConfirmationConfig.TrustsDisk.
func (h *Host) runWaiverTimeout(ctx context.Context) {
	awaitedTicks := map[transport.NodeID]int{}
	for h.confirmation.isPending.Load() && concurrent.Sleep(ctx, h.config.TickInterval) {
		status := h.GetConfirmationStatus()
		overdue := slices.DeleteFunc(status.Awaited, func(node transport.NodeID) bool {
			if awaitedTicks[node]++; slices.Contains(status.Running, node) {
				return awaitedTicks[node] < runningWitnessTicks
			}
			return awaitedTicks[node] < trustedDiskTicks
		})
		if len(overdue) == 0 {
			continue
		}
		if refusal := h.requestWaiver(ctx, overdue).Refusal; refusal != "" {
			h.config.Logger.Warn("despite --trust-disk, the node " + refusal)
			clear(awaitedTicks)
		}
	}
}
