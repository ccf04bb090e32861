package replica

import (
	"maps"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

// maxTrailingTicks bounds the delay of a follower that is membership.Trailing.
const maxTrailingTicks = 6 * ElectionTicks

// follower is what a replica knows about another member. It outlives a term, because a snapshot transfer does.
type follower struct {
	// match and next mirror Raft's progress as of the last refreshProgress.
	match, next uint64
	// unneededIndex is the last entry that the follower is assumed to have, or to get from a snapshot.
	unneededIndex uint64
	responseTick  int64
	// isUnheard holds from the end of a snapshot transfer until the replica itself responds. An unconfirmed one does not.
	isUnheard bool
	flags     Flags
	// behindTick is when the follower last sent FlagApplyBehind.
	behindTick int64
	// watchedIndex was committed at watchedTick. The follower last took over maxTrailingTicks for such an entry at overdueTick.
	watchedIndex             uint64
	watchedTick, overdueTick int64
	// The node answered KindNoReplica from firstMissingTick to lastMissingTick.
	firstMissingTick, lastMissingTick int64
	transfer                          transferState
	// stalledReadContext is that of the last stalledRead for which the follower has confirmed the term.
	stalledReadContext uint64
}

func (r *Replica) getFollower(replicaID uint64) *follower {
	f := r.followers[replicaID]
	if f == nil {
		f = &follower{}
		r.followers[replicaID] = f
	}
	return f
}

func (r *Replica) noteFollowerMessage(incoming Message) {
	f, tick := r.getFollower(incoming.Raft.GetFrom()), r.environment.Tick
	f.flags = incoming.Flags
	if f.flags.Has(FlagApplyBehind) && !f.flags.Has(FlagSlow) {
		f.behindTick = tick
	}
	switch {
	case incoming.Kind == KindNoReplica:
		if tick-f.lastMissingTick > ResponsiveTicks {
			f.firstMissingTick = tick
		}
		f.lastMissingTick = tick
	case incoming.Raft.GetType() == raftpb.MsgHeartbeatResp || incoming.Raft.GetType() == raftpb.MsgAppResp:
		f.responseTick, f.lastMissingTick, f.isUnheard = tick, 0, false
	}
}

func (r *Replica) isResponsive(f *follower) bool {
	return r.countTicksSince(f.responseTick) <= ResponsiveTicks
}

func (r *Replica) refreshProgress() {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != r.id {
			f := r.getFollower(id)
			f.match, f.next = progress.Match, progress.Next
		}
	})
	maps.DeleteFunc(r.followers, func(id uint64, _ *follower) bool { return r.applied.FindReplica(id).ReplicaID == 0 })
}

func (r *Replica) measureFollowerDelays() {
	for _, f := range r.followers {
		if r.countTicksSince(f.watchedTick) > maxTrailingTicks {
			f.overdueTick = r.environment.Tick
		}
		if f.match >= f.watchedIndex {
			f.watchedIndex, f.watchedTick = r.hardState.Commit, r.environment.Tick
		}
	}
}

func (r *Replica) isServing(member membership.Member) bool {
	if member.ReplicaID == r.id {
		return !r.environment.IsIndexUnavailable
	}
	f := r.followers[member.ReplicaID]
	return f != nil && r.isResponsive(f) && !f.flags.Has(FlagIndexUnavailable)
}

// getHealth counts a follower as lagging until it has the last membership change, and so all that a demoted
// voter has acknowledged.
func (r *Replica) getHealth(member membership.Member) membership.Health {
	f := r.followers[member.ReplicaID]
	switch {
	case member.ReplicaID == r.id && r.environment.LacksDiskSpace:
		return membership.Lagging
	case member.ReplicaID == r.id:
		return membership.CaughtUp
	case f == nil || f.flags.Has(FlagDraining) || !r.isResponsive(f):
		return membership.Unresponsive
	case f.isUnheard, f.flags.Has(FlagUnreachable | FlagLacksDiskSpace), f.match < r.leadership.membershipIndex:
		return membership.Lagging
	case r.countTicksSince(f.behindTick) <= 2*applyBehindTicks, f.match < r.leadership.earlierCommits[0]:
		if r.countTicksSince(f.overdueTick) > 2*maxTrailingTicks {
			return membership.Trailing
		}
		return membership.Lagging
	case f.flags.Has(FlagSlow):
		return membership.Slow
	}
	return membership.CaughtUp
}
