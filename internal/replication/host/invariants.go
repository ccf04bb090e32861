package host

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/replication/membership"
)

// checkAgainstPeers compares the group's status with that of its other replicas, in a simulation.
// It exempts a replica that takes no part in Raft.
func (g *Group) checkAgainstPeers() {
	if !invariant.Expensive || invariant.Cluster == nil || g.status.Term == 0 {
		return
	}
	// A copy may lead one group while it awaits the voters of another.
	if g.host.confirmation.isPending.Load() && !g.status.IsLeader {
		return
	}
	cluster, status := invariant.Cluster, &g.status
	cluster.CheckCommit(uint64(g.id), status.CommitIndex, status.Term, status.IsLeader || status.HasCommittedWithPeers)
	if status.Leader != 0 {
		cluster.CheckAgreement(fmt.Sprintf("the leader of group %d in term %d", g.id, status.Term), status.Leader.String())
	}
}

// checkAppliedState compares the term and membership at an applied index with the other replicas', in a simulation.
func (g *Group) checkAppliedState(state membership.AppliedState) {
	if invariant.Expensive && invariant.Cluster != nil {
		invariant.Cluster.CheckAgreement(fmt.Sprintf("group %d at index %d", g.id, state.Index), fmt.Sprint(state))
	}
}

// checkLogDiscard precedes the loss of the replica's unapplied entries, in a simulation.
func (a *applier) checkLogDiscard() {
	if invariant.Expensive && invariant.Cluster != nil {
		invariant.Cluster.CheckLogDiscard(uint64(a.group.id), a.hasUnappliedEntry)
	}
}

func (g *Group) checkNotFenced(action string) {
	if g.log.GetState().IsFenced {
		invariant.Failf("the fenced replica of group %d %s", g.id, action)
	}
}
