package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// The interval between transfers to the preferred leader doubles from
	// minTransferTicks, and is reset after twice maxTransferTicks without one.
	minTransferTicks = 20
	maxTransferTicks = 600
	// maxUnavailableIndexTicks exceeds the difference between the times at which new replicas begin to serve.
	maxUnavailableIndexTicks = 4 * ElectionTicks
	// brokenLinkTicks exceeds the difference between the times at which two nodes notice a third's failure or return.
	brokenLinkTicks = 2 * ElectionTicks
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
	return r.transferTo(r.newPlanner().ChooseSuccessor())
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
	return r.transferTo(planner.ChooseSuccessor())
}

// transferTo reports whether successor is a member.
func (r *Replica) transferTo(successor membership.Member) bool {
	if successor.ReplicaID != 0 && r.node.BasicStatus().LeadTransferee == raft.None {
		r.node.TransferLeader(successor.ReplicaID)
	}
	return successor.ReplicaID != 0
}

func (r *Replica) handleHandOver(e HandOver) bool {
	if !e.RequiresBetterLeader {
		return r.handOverLeadership()
	}
	if !r.isLeader() {
		return false
	}
	r.refreshProgress()
	return r.handOverIfSlow()
}

// isSlow reports whether the node is slow, or much slower than another voter.
func (r *Replica) isSlow() bool {
	return r.environment.IsSlow || slices.ContainsFunc(r.environment.FasterPeers, func(peer slowness.FasterPeer) bool {
		return r.applied.FindNode(peer.Node).IsVoter()
	})
}

// handOverIfSlow is handOverLeadership to a voter that would lead better. It needs no
// backoff, because the verdicts on slowness seldom change.
func (r *Replica) handOverIfSlow() bool {
	if !r.environment.IsIndexUnavailable {
		r.leadership.servingTick = r.environment.Tick
	}
	if r.isSlow() || r.environment.IsRecovering {
		return r.transferWithoutAcknowledgment(r.chooseBetterLeader())
	}
	if r.countTicksSince(r.leadership.servingTick) <= maxUnavailableIndexTicks {
		return false
	}
	// An index that is behind needs the node's processors, and its hints come too late for the others.
	successor := r.chooseBetterLeader()
	return r.isServing(successor) && r.transferTo(successor)
}

// transferWithoutAcknowledgment is transferTo for a leader that may be slow to receive the acknowledgments
// for which Raft waits. The request follows the last entry in the stream. If that was lost, the campaign may fail.
func (r *Replica) transferWithoutAcknowledgment(successor membership.Member) bool {
	if r.node.BasicStatus().LeadTransferee != raft.None {
		return successor.ReplicaID != 0
	}
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isSent := progress.State == tracker.StateReplicate && progress.Next > r.lastIndex
		if id == successor.ReplicaID && isSent && progress.Match < r.lastIndex {
			r.outbox.release(&raftpb.Message{
				Type: raftpb.MsgTimeoutNow.Enum(), To: new(id), From: new(r.id), Term: new(r.hardState.Term),
			})
		}
	})
	return r.transferTo(successor)
}

// chooseBetterLeader returns a caught-up voter that is not slow: the preferred leader, or else the fastest.
// Without one, it returns the fastest voter that is much faster now, whatever it was earlier.
func (r *Replica) chooseBetterLeader() membership.Member {
	planner := r.newPlanner()
	best := planner.ChooseSuccessor()
	isCaughtUp := r.getHealth(best) == membership.CaughtUp
	if isCaughtUp && best.Node == planner.Target.PreferredLeader {
		return best
	}
	for _, peer := range r.environment.FasterPeers {
		member := r.applied.FindNode(peer.Node)
		health := r.getHealth(member)
		if member.IsVoter() && r.isServing(member) &&
			(health == membership.CaughtUp || !isCaughtUp && peer.IsCurrent && health >= membership.Trailing) {
			return member
		}
	}
	if isCaughtUp {
		return best
	}
	return membership.Member{}
}

func (r *Replica) missesVoter() bool {
	return slices.ContainsFunc(r.environment.SilentNodes, func(node transport.NodeID) bool {
		return r.applied.FindNode(node).IsVoter()
	})
}

// handOverAroundBrokenLink transfers the leadership to a follower that reaches all voters, if this
// replica does not. The voter beyond the broken link then gets the log again, and serves.
func (r *Replica) handOverAroundBrokenLink() bool {
	index := -1
	if r.missesVoter() {
		index = slices.IndexFunc(r.applied.Members, func(member membership.Member) bool {
			return member.IsVoter() && member.ReplicaID != r.id && r.getHealth(member) == membership.CaughtUp &&
				!r.getFollower(member.ReplicaID).flags.Has(FlagMissesVoter)
		})
	}
	if index < 0 {
		r.leadership.bestConnectedTick = r.environment.Tick
	}
	if r.countTicksSince(r.leadership.bestConnectedTick) <= brokenLinkTicks {
		return false
	}
	r.transferWithBackoff(r.applied.Members[index].ReplicaID)
	return true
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
