package host

import (
	"context"
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// voteFloors holds, by the witness that has it, the last entry that a replica may have acknowledged.
type voteFloors map[transport.NodeID]wal.EntryID

func (f voteFloors) getHighest() (highest wal.EntryID) {
	for _, floor := range f {
		if replica.IsBehind(highest, floor) {
			highest = floor
		}
	}
	return highest
}

// SetObservedVoters gives the replica its group's committed voters at index, so
// that it does not wait for a node that the group has removed since.
// A pending removal also uses them if no peer reports any.
func (g *Group) SetObservedVoters(index uint64, voters []transport.NodeID) {
	g.mutex.Lock()
	g.removal.observedVoters = voters
	g.mutex.Unlock()
	if g.host.confirmation.isPending.Load() {
		g.step(replica.ObserveVoters{Index: index, Voters: voters})
	}
}

// IsUnconfirmedCopy reports whether the replica is silent, because its log may be an outdated copy.
func (g *Group) IsUnconfirmedCopy() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.host.confirmation.isPending.Load() && !g.replica.IsConfirmed()
}

// listWitnesses is replica.Replica.ListWitnesses.
func (g *Group) listWitnesses() (witnesses []transport.NodeID, requiresRecovery bool) {
	config := &g.host.confirmation.config
	clusterNodes, replicaCount := config.Metadata.ListMembers()
	extraWitnesses := g.host.listExtraWitnesses()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	witnesses, isSoleSurvivor := g.replica.ListWitnesses(clusterNodes, replicaCount, g.host.IsBanned)
	if !g.replica.IsConfirmed() {
		witnesses = append(witnesses, extraWitnesses...)
	}
	return witnesses, isSoleSurvivor && !config.TrustsDisk
}

func (h *Host) listExtraWitnesses() []transport.NodeID {
	return h.listUnbannedPeers(h.confirmation.config.ListExtraWitnesses)
}

func (h *Host) listReplacedMembers() []transport.NodeID {
	return h.listUnbannedPeers(h.confirmation.config.ListReplacedMembers)
}

// listUnbannedPeers returns the result of list, which may be nil, without this node and those that a recovery has given up.
func (h *Host) listUnbannedPeers(list func() []transport.NodeID) []transport.NodeID {
	if list == nil {
		return nil
	}
	return slices.DeleteFunc(list(), func(node transport.NodeID) bool { return h.isSelf(node) || h.IsBanned(node) })
}

func (g *Group) isBelowVoteFloor() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.stopErr == nil &&
		(!g.replica.IsConfirmed() || replica.IsBehind(g.replica.GetAppliedEntry(), g.voteFloors.getHighest()))
}

// listFloorSources returns the witnesses whose entries the replica lacks, while no leader can deliver them.
func (g *Group) listFloorSources() (nodes []transport.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	highest := g.voteFloors.getHighest()
	if _, last := g.log.GetBounds(); g.stopErr != nil || g.status.Leader != 0 || !replica.IsBehind(last, highest) {
		return nil
	}
	for node, floor := range g.voteFloors {
		if floor == highest {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// fetchFloorEntries copies entries from a floor source that is a learner, which no election could make deliver them.
func (g *Group) fetchFloorEntries(ctx context.Context) {
	for _, node := range g.listFloorSources() {
		_, last := g.log.GetBounds()
		// The entries after the commit index may conflict with the learner's.
		for _, afterIndex := range []uint64{last.Index, g.GetStatus().CommitIndex} {
			entries, err := g.host.readLearnerLog(ctx, node, g.id, afterIndex)
			if err == nil {
				_, err = g.importEntries(entries, true)
			}
			if err == nil {
				g.logger.Info("copied entries below the vote floor from a learner", "peer", node, "after_index", afterIndex)
				return
			}
			g.logger.Debug("copied no entries below the vote floor", "peer", node, "error", err)
		}
	}
}

func (g *Group) confirmReplica(floors voteFloors, isWaived bool) {
	highest := floors.getHighest()
	g.logger.Info("peers have confirmed the replica", "vote_floor_index", highest.Index, "vote_floor_term", highest.Term)
	defer g.host.flushPeers()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.voteFloors = floors
	g.stepLocked(replica.Confirm{VoteFloor: highest, IsWaived: isWaived})
}

func (g *Group) removeVoteFloor(node transport.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, exists := g.voteFloors[node]; exists {
		delete(g.voteFloors, node)
		g.stepLocked(replica.Confirm{VoteFloor: g.voteFloors.getHighest()})
	}
}

// startConfirmationAttempts starts one for each unconfirmed replica that has none, and reports whether any is unconfirmed.
// It does not wait for them, so that a slow witness delays only the replicas that need it.
func (h *Host) startConfirmationAttempts(ctx context.Context) (hasUnconfirmedReplica bool) {
	groups := slices.DeleteFunc(h.listGroups(), func(g *Group) bool { return !g.IsUnconfirmedCopy() })
	round := h.newConfirmationRound(ctx)
	for _, g := range groups {
		if attempt := &g.confirmationAttempt; !attempt.isRunning.Swap(true) {
			h.tasks.Start(func(context.Context) {
				defer attempt.isRunning.Store(false)
				g.attemptConfirmation(ctx, round)
			})
		}
	}
	return len(groups) > 0
}

func (h *Host) requiresAllVoters() bool {
	return h.confirmation.config.RequiresAllVoters || len(h.listExtraWitnesses()) > 0
}

func (g *Group) attemptConfirmation(ctx context.Context, round confirmationRound) {
	witnesses, requiresRecovery := g.listWitnesses()
	for _, node := range witnesses {
		g.host.getPeer(node)
	}
	// An earlier attempt may have succeeded since the round began, which leaves no witness.
	if requiresRecovery || !g.IsUnconfirmedCopy() || g.confirmWithAll(round, witnesses) || g.host.requiresAllVoters() {
		return
	}
	if floors := g.host.confirmWithMajority(ctx, round, g.id, witnesses); floors != nil {
		g.confirmReplica(floors, false)
	}
}

// confirmAbsentReplicas reports whether each group without a replica here has stored the log's epoch,
// on all its witnesses or on a majority.
func (h *Host) confirmAbsentReplicas(ctx context.Context) bool {
	c, round := &h.confirmation, h.newConfirmationRound(ctx)
	voters := h.listVotersOfAbsentReplicas()
	for _, node := range voters {
		h.getPeer(node)
	}
	if _, isComplete := round.storeEpochOnAll(voters); isComplete || h.requiresAllVoters() {
		return isComplete
	}
	groups := h.listUnconfirmedAbsentReplicas()
	ids := slices.Sorted(maps.Keys(groups))
	concurrent.RunParallel(len(ids), func(i int) {
		group := groups[ids[i]]
		if len(c.selectAwaited(slices.DeleteFunc(slices.Clone(group.Witnesses), h.isSelf))) == 0 {
			return
		}
		others := slices.DeleteFunc(slices.Clone(group.Voters), h.isSelf)
		for _, node := range others {
			h.getPeer(node)
		}
		// No floor is needed, because each election needs a vote of the majority that has the new entry.
		if h.confirmWithMajority(ctx, round, ids[i], others) != nil {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			c.hasMajority[ids[i]] = true
		}
	})
	return false
}

// confirmWithAll needs every witness, because any of them may be the only one that has counted a forgotten vote or append.
func (g *Group) confirmWithAll(round confirmationRound, witnesses []transport.NodeID) bool {
	replies, isComplete := round.storeEpochOnAll(witnesses)
	lacksReplacedMembers := isComplete && !g.excludesRecovery(round, replies, len(witnesses))
	g.confirmationAttempt.lacksReplacedMembers.Store(lacksReplacedMembers)
	if isComplete = isComplete && !lacksReplacedMembers; isComplete {
		floors := voteFloors{}
		for node, reply := range replies {
			floors[node] = reply.lastEntries[uint64(g.id)]
		}
		isSilent := func(node transport.NodeID) bool { _, hasReplied := replies[node]; return !hasReplied }
		g.confirmReplica(floors, slices.ContainsFunc(witnesses, isSilent))
	}
	return isComplete
}

// hasConfirmedMajority reports whether the nodes in replies that have a confirmed replica of group id are a majority of voterCount.
func hasConfirmedMajority(replies map[transport.NodeID]epochReply, id membership.GroupID, voterCount int) bool {
	confirmedCount := 0
	for _, reply := range replies {
		if _, hasReplica := reply.lastEntries[uint64(id)]; hasReplica && !slices.Contains(reply.unconfirmedGroups, uint64(id)) {
			confirmedCount++
		}
	}
	return 2*confirmedCount > voterCount
}

// excludesRecovery keeps the voters of a group from forming a majority again after a recovery has given them up.
// Unless a majority has kept running, the survivor may be a member that has the group's keys and is no voter.
func (g *Group) excludesRecovery(round confirmationRound, replies map[transport.NodeID]epochReply, witnessCount int) bool {
	if len(replies) == 0 || hasConfirmedMajority(replies, g.id, witnessCount+1) {
		return true
	}
	replaced := g.host.listReplacedMembers()
	for _, node := range replaced {
		g.host.getPeer(node)
	}
	_, isComplete := round.storeEpochOnAll(replaced)
	return isComplete || !g.host.maySilentMembersHaveAllKeys(round)
}

// maySilentMembersHaveAllKeys is a condition of a recovery, whose survivors have
// a replica of every key, and pass no handshake of their former incarnation.
func (h *Host) maySilentMembersHaveAllKeys(round confirmationRound) bool {
	const maxRoundingError = 1e-9
	var fractions map[transport.NodeID]float64
	if get := h.confirmation.config.GetStoredKeyFractions; get != nil {
		fractions = get()
	}
	silentFraction := 0.0
	for _, node := range slices.Sorted(maps.Keys(fractions)) {
		if !h.isSelf(node) && !h.IsBanned(node) && round.calls[node] == nil {
			silentFraction += fractions[node]
			if node != 0 {
				h.getPeer(node)
			}
		}
	}
	return fractions == nil || silentFraction >= 1-maxRoundingError
}

// confirmWithMajority needs a majority of the group, without this replica, to commit a new entry. Its answers
// alone would not suffice: a silent leader or candidate may still count a forgotten append or vote, and complete
// its quorum later. The new entry follows that leader's entries, and outdates that candidate's log.
// It returns that entry as the floor, or nil.
func (h *Host) confirmWithMajority(
	ctx context.Context, round confirmationRound, id membership.GroupID, witnesses []transport.NodeID,
) voteFloors {
	answering := slices.DeleteFunc(witnesses, func(node transport.NodeID) bool {
		return round.calls[node] == nil || !h.confirmation.getWitness(node).isAnswering()
	})
	if 2*len(answering) <= len(witnesses) {
		return nil
	}
	for _, node := range answering {
		applied, voters, err := h.requestEmptyEntry(ctx, node, id)
		if err != nil {
			continue
		}
		// An unconfirmed voter, or one without its replica, may be a copy, whose original would lack the epoch.
		replies := round.storeEpoch(answering)
		maps.DeleteFunc(replies, func(voter transport.NodeID, _ epochReply) bool { return !slices.Contains(voters, voter) })
		if hasConfirmedMajority(replies, id, len(voters)) {
			return voteFloors{node: applied}
		}
		break
	}
	return nil
}
