package host

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/base/invariant"
)

// checkAgainstPeers compares the group's status with that of its other replicas, in a simulation.
func (g *Group) checkAgainstPeers() {
	if !invariant.Expensive || invariant.Cluster == nil || g.status.Term == 0 {
		return
	}
	cluster, status := invariant.Cluster, &g.status
	cluster.CheckCommit(uint64(g.id), status.CommitIndex, status.Term, status.IsLeader)
	cluster.CheckAgreement(fmt.Sprintf("the membership of group %d at index %d", g.id, status.AppliedIndex),
		fmt.Sprint(status.Members, status.NextReplicaID))
	if status.Leader != 0 {
		cluster.CheckAgreement(fmt.Sprintf("the leader of group %d in term %d", g.id, status.Term), status.Leader.String())
	}
}
