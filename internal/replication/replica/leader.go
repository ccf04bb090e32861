package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

// maxPartnerWaitTicks bounds the wait for the second learner of a joint change, which may be down for good.
// The first one's node is not ready until it votes.
const maxPartnerWaitTicks = 20 * ElectionTicks

// leadershipState is what a replica needs while it leads.
type leadershipState struct {
	target      membership.Target
	replacedIDs []uint64
	// firstIndex is the first entry of the term.
	firstIndex uint64
	// membershipIndex must be applied before the next membership change.
	membershipIndex uint64
	// membershipTick is when this replica last proposed a membership change, or became the leader.
	membershipTick int64
	// earlierCommits holds the commit index at the last two heartbeats, oldest first.
	earlierCommits [2]uint64
	// lastReadSequence is the last value that Raft sent in a heartbeat's context.
	lastReadSequence uint64
	stalledRead      stalledRead
	// This replica was the leader from firstTick to lastTick.
	firstTick, lastTick int64

	// bestConnectedTick is when no caught-up follower last reached more voters than this replica.
	bestConnectedTick int64
	// servingTick is when this replica last answered index queries, or became the leader.
	servingTick int64

	nextTransferTick, transferIntervalTicks int64
}

func (r *Replica) isLeader() bool { return r.softState.RaftState == raft.StateLeader }

func (r *Replica) beginLeadership() {
	r.failProposals()
	r.beginRetention()
	state := &r.leadership
	state.firstIndex, state.membershipIndex, state.lastReadSequence = r.lastIndex, r.lastIndex, 0
	state.earlierCommits = [2]uint64{r.lastIndex, r.lastIndex}
	state.firstTick, state.lastTick, state.membershipTick = r.environment.Tick, r.environment.Tick, r.environment.Tick
	state.bestConnectedTick, state.servingTick = r.environment.Tick, r.environment.Tick
}

// tickLeader works on every second tick and then ticks Raft twice, so that the
// heartbeats of all groups share a frame.
func (r *Replica) tickLeader(e Tick) {
	state := &r.leadership
	state.lastTick = r.environment.Tick
	if r.environment.Tick%HeartbeatTicks != 0 {
		return
	}
	if !r.hasRecentMajority() {
		r.resignLeadership()
		return
	}
	r.refreshProgress()
	r.measureFollowerDelays()
	r.updateRetention()
	r.requestTransfers()
	switch next := r.chooseStep(e.IsMembershipFrozen); {
	case r.avoidsLeadership():
		r.handOverLeadership()
	case r.handOverIfUnreachable():
	case next.Change == nil && (r.handOverIfSlow() || r.handOverAroundBrokenLink()):
		// A change comes first, or a voter that must leave could get the leadership back every time.
	default:
		r.takeStep(next)
	}
	state.earlierCommits = [2]uint64{state.earlierCommits[1], r.hardState.Commit}
	for range HeartbeatTicks {
		r.node.Tick()
	}
}

// hasRecentMajority reports whether a majority answered within ElectionTicks.
func (r *Replica) hasRecentMajority() bool { return r.hasRecentMajorityWithout(0) }

// hasRecentMajorityWithout is hasRecentMajority without the followers that have any of the excluded flags.
func (r *Replica) hasRecentMajorityWithout(excluded Flags) bool {
	return r.applied.HasQuorum(func(member membership.Member) bool {
		if member.ReplicaID == r.id {
			return true
		}
		f := r.getFollower(member.ReplicaID)
		return !f.flags.Has(excluded) && r.countTicksSince(max(f.responseTick, r.leadership.firstTick)) <= ElectionTicks
	})
}

// resignLeadership steps down and tells the followers. If they still hear this
// replica, Raft alone would take up to three election timeouts to replace it.
func (r *Replica) resignLeadership() {
	// The first check clears Raft's record of active followers, so the second fails.
	for range 2 {
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	for _, member := range r.applied.Members {
		if member.ReplicaID != r.id {
			r.sendNotice(KindResignation, member, r.hardState.Term, false)
		}
	}
}

func (r *Replica) chooseStep(isMembershipFrozen bool) membership.Step {
	if isMembershipFrozen || r.applied.Index < r.leadership.membershipIndex {
		return membership.Step{}
	}
	return r.newPlanner().PlanStep()
}

// newPlanner counts a node as retired while its replica is one of replacedIDs, or a learner whose ID the
// node has used before. That follows a recovery, which forgets the IDs that the lost majority has assigned.
func (r *Replica) newPlanner() membership.Planner {
	target := r.leadership.target
	for _, member := range r.applied.Members {
		hasUsedID := member.Learner && r.getFollower(member.ReplicaID).flags.Has(FlagTombstoned)
		if hasUsedID || slices.Contains(r.leadership.replacedIDs, member.ReplicaID) {
			target.Retired = append(slices.Clip(target.Retired), member.Node)
		}
		if member.Node != target.PreferredLeader {
			continue
		}
		if flags := r.getFollower(member.ReplicaID).flags; flags.Has(FlagStalled) || flags.Has(FlagMissesVoter) && !r.missesVoter() {
			target.PreferredLeader = 0
		}
	}
	return membership.Planner{
		State: r.applied, Target: target, Leader: r.id, GetHealth: r.getHealth, IsServing: r.isServing,
		AllowsJointChanges: r.environment.AllowsJointChanges,
		IsPartnerOverdue:   r.countTicksSince(r.leadership.membershipTick) > maxPartnerWaitTicks,
	}
}

func (r *Replica) takeStep(next membership.Step) {
	switch {
	case next.Change != nil:
		if r.node.ProposeConfChange(next.Change) == nil { // Otherwise a later tick retries.
			r.leadership.membershipIndex, r.leadership.membershipTick = r.lastIndex+1, r.environment.Tick
		}
	case next.Transferee != raft.None:
		r.transferWithBackoff(next.Transferee)
	}
}
