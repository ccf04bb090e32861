package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/failpoint"
)

// minAbsenceTicks is the lowest Config.MaxAbsenceTicks.
const minAbsenceTicks = 4 * ElectionTicks

// beginRetention assumes that each member can continue from this new leader's first entry.
func (r *Replica) beginRetention() {
	base, _ := r.config.Log.GetBounds()
	for _, member := range r.applied.Members {
		if member.ReplicaID != r.id {
			f := r.getFollower(member.ReplicaID)
			f.unneededIndex = max(f.unneededIndex, base.Index)
		}
	}
}

// updateRetention finds the last entry that no member needs. A member needs none once it has
// been silent for too long, or while it awaits a snapshot that has not been started.
func (r *Replica) updateRetention() {
	base, _ := r.config.Log.GetBounds()
	maxSilentTicks := failpoint.Vary(max(r.config.MaxAbsenceTicks, minAbsenceTicks), ResponsiveTicks)
	r.unneededIndex = r.lastIndex
	for _, f := range r.followers {
		f.unneededIndex = max(f.unneededIndex, f.match)
		silentTicks := r.countTicksSince(max(f.responseTick, f.lastMissingTick, r.leadership.firstTick))
		if f.unneededIndex >= base.Index && silentTicks <= maxSilentTicks {
			r.unneededIndex = min(r.unneededIndex, f.unneededIndex)
		}
	}
}

// addRetention puts the first needed index in a field of heartbeat that Raft ignores, because
// any follower may lead by the time an absent member returns.
func (r *Replica) addRetention(heartbeat *raftpb.Message) {
	heartbeat.Index = new(min(r.unneededIndex, r.lastIndex) + 1)
}

func (r *Replica) readRetention(heartbeat *raftpb.Message) {
	r.unneededIndex = heartbeat.GetIndex() - 1
}

// limitTruncation returns the last entry to discard.
func (r *Replica) limitTruncation(e Truncate) uint64 {
	unneededIndex := r.unneededIndex
	for _, f := range r.followers {
		// A transfer may outlive this replica's leadership.
		if f.transfer.isRunning {
			unneededIndex = min(unneededIndex, f.unneededIndex)
		}
	}
	return min(e.Index, r.applied.Index, max(unneededIndex, e.ExcessIndex))
}
