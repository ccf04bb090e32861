package host

import (
	"slices"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// Propose appends data to the log without waiting, and does not retain data.
// done is called exactly once, on another goroutine, and must not block. Its
// error is nil, replica.ErrOutcomeUnknown, or, if the command was certainly not
// applied, replica.ErrNotLeader or replica.ErrDropped.
func (g *Group) Propose(data []byte, done func(result any, err error)) {
	g.ProposeWithMembers(data, nil, done)
}

// ProposeWithMembers is Propose for a command that names the group's members. Unless members
// is nil, it drops the command if they may not be the membership at the command's index.
func (g *Group) ProposeWithMembers(data []byte, members []membership.Member, done func(result any, err error)) {
	defer g.host.flushPeers()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// A third of the quota is left for the appends of other leaders. Close releases it once all groups have stopped.
	size, unsynced := int64(len(data))+wal.EntryOverheadBytes, &g.host.unsyncedQuota
	if g.stopErr != nil || !unsynced.tryReserve(size, unsynced.limit*2/3) {
		size = 0
	}
	event := replica.Propose{Data: data, Members: members, Done: done, IsOverBudget: size == 0}
	g.performEffects(g.computeEffects(event), size)
}

func reportOutcomes(outcomes []replica.Outcome) {
	for _, outcome := range outcomes {
		outcome.Done(outcome.Result, outcome.Err)
	}
}

// SetTarget sets the nodes that should be the voters, the nodes whose disks are
// gone for good, and the node that should lead (zero for any). Call it on every
// replica: the leader moves toward the target one safe step at a time.
func (g *Group) SetTarget(nodes, retired []transport.NodeID, preferredLeader transport.NodeID) {
	g.mutex.Lock()
	g.target = membership.Target{Nodes: slices.Clone(nodes), Retired: slices.Clone(retired), PreferredLeader: preferredLeader}
	g.mutex.Unlock()
	g.publishTarget()
}

// SetZones sets membership.Target.Zones for the following calls of SetTarget.
func (h *Host) SetZones(zones map[transport.NodeID]string) { h.zones.Store(&zones) }

// publishTarget counts a banned node as retired.
func (g *Group) publishTarget() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	target := g.target
	if zones := g.host.zones.Load(); zones != nil {
		target.Zones = *zones
	}
	for _, node := range target.Nodes {
		if g.host.IsBanned(node) {
			target.Retired = append(slices.Clip(target.Retired), node)
		}
	}
	g.stepLocked(replica.SetTarget{Target: target})
}

// SetDiverged says whether the local state machine differs from the majority's. Such
// a replica still votes and appends, because its log is intact, but it leads only to pass that log on.
func (g *Group) SetDiverged(isDiverged bool) { g.isDiverged.Store(isDiverged) }

// ReplaceReplicas makes this replica, while it leads, remove replicaIDs from the group.
// Each of their nodes that is still in the target then gets a new replica.
func (g *Group) ReplaceReplicas(replicaIDs []uint64) {
	g.step(replica.ReplaceReplicas{ReplicaIDs: replicaIDs})
}

// SetServing says whether the replica answers index queries. A move never demotes the only voter that does.
func (g *Group) SetServing(isServing bool) { g.isServing.Store(isServing) }
