package replica

import "slices"

// heldOutcome is the result of the entry at index, which was applied at tick.
type heldOutcome struct {
	Outcome
	index uint64
	tick  int64
}

// reportOutcome holds a result back while Raft's quorum is no majority of the target. That is the
// case while one of an even number of replicas is replaced: three of four voters commit with two.
// Only a recovery leaves fewer voters.
func (r *Replica) reportOutcome(outcome Outcome, index uint64) {
	target, voterCount := r.leadership.target, r.applied.CountVoters()
	majorityCount := target.GetMajorityCount()
	isQuorumTooSmall := voterCount == len(target.Nodes)-1 && voterCount/2+1 < majorityCount && majorityCount <= voterCount
	if outcome.Err != nil || !isQuorumTooSmall {
		r.effects.Outcomes = append(r.effects.Outcomes, outcome)
		return
	}
	r.heldOutcomes = append(r.heldOutcomes, heldOutcome{outcome, index, r.environment.Tick})
}

// releaseOutcomes reports each held result whose entry is on a majority of the target, or that can wait no longer.
func (r *Replica) releaseOutcomes() {
	if len(r.heldOutcomes) == 0 {
		return
	}
	if r.isLeader() {
		r.refreshProgress()
	}
	r.heldOutcomes = slices.DeleteFunc(r.heldOutcomes, func(held heldOutcome) bool {
		switch {
		case r.isLeader() && r.countCopies(held.index) >= r.leadership.target.GetMajorityCount():
		case r.isLeader() && r.countTicksSince(held.tick) <= proposalGraceTicks+2*r.environment.LongestSyncTicks:
			return false
		default:
			held.Result, held.Err = nil, ErrOutcomeUnknown
		}
		r.effects.Outcomes = append(r.effects.Outcomes, held.Outcome)
		return true
	})
}

// countCopies returns how many voters have stored the leader's applied entry at index.
func (r *Replica) countCopies(index uint64) int {
	copyCount := 1
	for id, f := range r.followers {
		if f.match >= index && r.applied.FindReplica(id).IsVoter() {
			copyCount++
		}
	}
	return copyCount
}
