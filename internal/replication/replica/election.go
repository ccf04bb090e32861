package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// campaignStaggerTicks separates the early campaigns of a group's voters, so
// that they do not split the vote.
const campaignStaggerTicks = 3

// maxVoteWaitTicks bounds the time that slow disks add to an election.
const maxVoteWaitTicks = 10 * ElectionTicks

// electionState schedules campaigns in order of replica ID when a replica has
// reason to believe that there is no leader. PreVote makes a wrong guess
// harmless. Raft's randomized timeout takes over if these campaigns fail.
type electionState struct {
	// Early campaigns run from startTick for ElectionTicks, while the term stays.
	startTick int64
	term      uint64
	// leaderTick is when a leader of the current term was last heard.
	leaderTick int64
	// termTick is when the term last rose.
	termTick int64
	// rejectionTick is when this replica last rejected a MsgPreVote.
	rejectionTick int64
	// transferRequest is the last MsgTimeoutNow.
	transferRequest *raftpb.Message
	// ignoredPreVote is a MsgPreVote of this tick that Raft has ignored, because this replica had a leader.
	ignoredPreVote *raftpb.Message
}

// getVoterRank returns how many voters other than excluded precede this replica. All precede a slow one once more.
func (r *Replica) getVoterRank(excluded uint64) (rank int64) {
	for _, member := range r.applied.Members {
		if !member.IsVoter() || member.ReplicaID == excluded {
			continue
		}
		if member.ReplicaID < r.id {
			rank++
		}
		if r.isSlow() {
			rank++
		}
	}
	return rank
}

// mayCampaign admits a diverged replica only if it still rejects candidates after divergedWaitTicks without a
// leader. Its log may then be the only one with committed entries, and a handover replicates them.
func (r *Replica) mayCampaign() bool {
	const divergedWaitTicks = 3 * ElectionTicks
	blocksElection := r.election.rejectionTick-r.getLastLeaderTick() >= divergedWaitTicks
	return !r.environment.IsDraining && (!r.environment.IsDiverged || blocksElection)
}

// getLastLeaderTick returns when this replica last had or was a leader, or zero.
func (r *Replica) getLastLeaderTick() int64 { return max(r.election.leaderTick, r.leadership.lastTick) }

func (r *Replica) scheduleCampaign(delayTicks int64) {
	r.election.startTick, r.election.term = r.environment.Tick+delayTicks, r.hardState.Term
}

func (r *Replica) scheduleFirstCampaign() {
	if r.softState.Lead != raft.None {
		return
	}
	if rank := r.getVoterRank(raft.None); rank == 0 {
		r.scheduleCampaign(0)
		r.campaignEarly()
	} else {
		r.scheduleCampaign(rank * campaignStaggerTicks)
	}
}

// handleStreamClosed starts the first campaign before the next tick, which repeats it.
// Its request can reach a voter just before that voter's own stream from the leader closes.
func (r *Replica) handleStreamClosed(node transport.NodeID) {
	if r.isLeader() || r.findRoute(r.softState.Lead) != node {
		return
	}
	isFirst := r.getVoterRank(r.softState.Lead) == 0
	if r.suspectLeader(); isFirst {
		r.campaignEarly()
	} else if request := r.election.ignoredPreVote; request != nil {
		r.handleRaftMessage(Received{Message: Message{Raft: request}})
	}
}

func (r *Replica) forgetLeader() {
	if err := r.node.ForgetLeader(); err != nil {
		r.config.Logger.Debug("could not forget the leader", "error", err)
	}
}

// suspectLeader lets this replica vote at once, and schedules its own campaign.
func (r *Replica) suspectLeader() {
	r.forgetLeader()
	r.scheduleCampaign(1 + r.getVoterRank(r.softState.Lead)*campaignStaggerTicks)
}

func (r *Replica) campaignEarly() {
	if !r.applied.FindReplica(r.id).IsVoter() || r.isElectionSuspended() {
		return
	}
	if r.applied.CountVoters() == 1 {
		r.skipTerms(nil) // A sole voter receives no message of its election.
	}
	if err := r.node.Campaign(); err != nil {
		r.config.Logger.Debug("could not campaign", "error", err)
	}
}

// repeatCampaign follows the reads that kept Raft from starting a campaign in the current term.
func (r *Replica) repeatCampaign() {
	request := r.election.transferRequest
	r.election.transferRequest = nil
	switch {
	case r.softState.RaftState != raft.StateFollower:
	case r.softState.Lead == raft.None:
		r.campaignEarly()
	case request.GetTerm() == r.hardState.Term && !r.avoidsLeadership() && r.mayVoteForSelf():
		r.stepRaft(request)
	}
}

// isAwaitingVoteSyncs stops the election timeout while the term's votes may still be on their way to
// the disks, behind another write. If a sync outlasted the timeout, no election would ever finish.
func (r *Replica) isAwaitingVoteSyncs() bool {
	return r.countTicksSince(r.election.termTick) < min(3*r.environment.LongestSyncTicks, maxVoteWaitTicks)
}

func (r *Replica) tickFollower() {
	hasLeader, elapsed := r.softState.Lead != raft.None, r.countTicksSince(r.election.startTick)
	r.election.ignoredPreVote = nil
	switch {
	case r.isElectionSuspended():
	case hasLeader && r.countTicksSince(r.election.leaderTick) >= ElectionTicks:
		r.suspectLeader()
	case !hasLeader && r.isAwaitingVoteSyncs():
	case hasLeader || elapsed >= ElectionTicks || r.hardState.Term != r.election.term:
		r.node.Tick()
	case elapsed >= 0 && elapsed%2 == 0:
		r.campaignEarly()
	}
	if r.countTicksSince(r.leadership.lastTick) > proposalGraceTicks {
		r.failProposals()
	}
}
