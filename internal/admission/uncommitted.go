package admission

const (
	// A commit takes up to syncsPerCommit log writes: a follower's, and the leader's next one.
	syncsPerCommit = 2
	// Uncommitted writes may all commit at once, so at most maxUncommittedShare of a window is exempt.
	// The backlog then stays well below the lag at which a window closes.
	maxUncommittedShare = 0.5
)

// uncommittedWrites is the part of the admitted writes that waits for slow disks. No index has that work yet, and the lag
// bound begins at the acknowledgment, so it takes no room in the windows.
type uncommittedWrites struct {
	pending Cost
	// maxShare is the most that they count for, as a share of a window.
	maxShare float64
}

func newUncommittedWrites(leader LeaderState) uncommittedWrites {
	windowSeconds := targetLagFraction * max(leader.LagBound, 1).Seconds()
	return uncommittedWrites{leader.Pending, min(syncsPerCommit*leader.SyncDuration.Seconds()/windowSeconds, maxUncommittedShare)}
}

func (u *uncommittedWrites) getWeight(window uint64) uint64 {
	return min(u.pending.Weight, uint64(u.maxShare*float64(window)))
}

func (u *uncommittedWrites) getUsage(window Work) float64 {
	if u.maxShare == 0 {
		return 0
	}
	return min(u.pending.Work.computeUsage(window), u.maxShare)
}
