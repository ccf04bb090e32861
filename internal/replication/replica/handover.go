package replica

import (
	"go.etcd.io/raft/v3"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

const (
	// A leader whose log write is pending for stalledWriteTicks hands over.
	stalledWriteTicks = 20
	// Each heartbeat at which Apply is behind adds slowApplyScore,
	// and any other subtracts one. At maxSlowScore the leader hands over.
	slowApplyScore = 4
	maxSlowScore   = 16
	// The interval between transfers to the preferred leader doubles from
	// minTransferTicks, and is reset after twice maxTransferTicks without one.
	minTransferTicks = 20
	maxTransferTicks = 600
)

func (r *Replica) avoidsLeadership() bool {
	return r.environment.IsDraining || r.environment.IsDiverged
}

// handOverLeadership starts a transfer to the best other voter, and reports
// whether this replica leads and there is one.
func (r *Replica) handOverLeadership() bool {
	if !r.isLeader() {
		return false
	}
	r.refreshProgress()
	return r.transferToSuccessor(r.newPlanner())
}

// handOverIfUnreachable is handOverLeadership among the voters that are reachable.
func (r *Replica) handOverIfUnreachable() bool {
	if !r.environment.IsUnreachable {
		return false
	}
	planner := r.newPlanner()
	planner.GetHealth = func(member membership.Member) membership.Health {
		if r.getFollower(member.ReplicaID).flags.Has(FlagUnreachable) {
			return membership.Unresponsive
		}
		return r.getHealth(member)
	}
	return r.transferToSuccessor(planner)
}

func (r *Replica) transferToSuccessor(planner membership.Planner) bool {
	successor := planner.ChooseSuccessor()
	if successor.ReplicaID != 0 && r.node.BasicStatus().LeadTransferee == raft.None {
		r.node.TransferLeader(successor.ReplicaID)
	}
	return successor.ReplicaID != 0
}

// findFasterSuccessor returns a caught-up voter if this leader has often been
// slow to apply what its group commits, as it is with a slow disk.
func (r *Replica) findFasterSuccessor() uint64 {
	state := &r.leadership
	if !r.applying.isBehind {
		state.slowScore = max(state.slowScore-1, 0)
		return raft.None
	}
	state.slowScore += slowApplyScore
	if state.slowScore < maxSlowScore {
		return raft.None
	}
	state.slowScore = maxSlowScore / 2
	if successor := r.newPlanner().ChooseSuccessor(); r.getHealth(successor) == membership.CaughtUp {
		return successor.ReplicaID
	}
	return raft.None
}

func (r *Replica) transferWithBackoff(transferee uint64) {
	state := &r.leadership
	overdueTicks := r.countTicksSince(state.nextTransferTick)
	if overdueTicks < 0 {
		return
	}
	if overdueTicks > 2*maxTransferTicks {
		state.transferIntervalTicks = 0
	}
	state.transferIntervalTicks = min(max(2*state.transferIntervalTicks, minTransferTicks), maxTransferTicks)
	state.nextTransferTick = r.environment.Tick + state.transferIntervalTicks
	r.node.TransferLeader(transferee)
}
