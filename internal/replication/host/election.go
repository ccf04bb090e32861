package host

import (
	"go.etcd.io/raft/v3"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// campaignStaggerTicks separates the early campaigns of a group's voters, so
// that they do not split the vote.
const campaignStaggerTicks = 3

// electionState schedules campaigns in order of replica ID when a replica has
// reason to believe that there is no leader. PreVote makes a wrong guess
// harmless. Raft's randomized timeout takes over if these campaigns fail.
type electionState struct {
	// Early campaigns run from startTick for electionTicks, while the term stays.
	startTick int64
	term      uint64
	// leaderTick is when a leader of the current term was last heard.
	leaderTick int64

	// voteFloor applies until voteFloorEndTick.
	voteFloor        wal.EntryID
	voteFloorEndTick int64
	hasSkippedTerms  bool
	copyCheck        copyCheck
}

// getVoterRank returns how many voters other than excluded precede this replica.
func (g *Group) getVoterRank(excluded uint64) (rank int64) {
	for _, member := range g.applied.Members {
		if member.IsVoter() && member.ReplicaID < g.replicaID && member.ReplicaID != excluded {
			rank++
		}
	}
	return rank
}

func (g *Group) scheduleCampaign(delayTicks int64) {
	g.election.startTick, g.election.term = g.host.tick.Load()+delayTicks, g.hardState.Term
}

func (g *Group) scheduleFirstCampaign() {
	if g.softState.Lead != raft.None {
		return
	}
	if rank := g.getVoterRank(raft.None); rank == 0 {
		g.scheduleCampaign(0)
		g.campaignEarly()
	} else if g.hardState.Term > membership.InitialTerm {
		g.scheduleCampaign(rank * campaignStaggerTicks)
	}
}

// handleStreamLoss reacts to the end of node's message stream, which is the
// first sign that its process has died.
func (g *Group) handleStreamLoss(node transport.NodeID) {
	if !g.isLeader() && g.findRoute(g.softState.Lead) == node {
		g.suspectLeader()
	}
}

func (g *Group) noteLeaderMessage(term uint64) {
	if term >= g.hardState.Term {
		g.election.leaderTick = g.host.tick.Load()
	}
}

// suspectLeader lets this replica vote at once, and schedules its own campaign.
func (g *Group) suspectLeader() {
	if err := g.node.ForgetLeader(); err != nil {
		g.logger.Debug("could not forget the leader", "error", err)
	}
	g.scheduleCampaign(1 + g.getVoterRank(g.softState.Lead)*campaignStaggerTicks)
}

func (g *Group) campaignEarly() {
	if !g.applied.FindReplica(g.replicaID).IsVoter() || g.isUnconfirmedCopy() {
		return
	}
	if err := g.node.Campaign(); err != nil {
		g.logger.Debug("could not campaign", "error", err)
	}
}

func (g *Group) tickFollower(tick int64) {
	hasLeader, elapsed := g.softState.Lead != raft.None, tick-g.election.startTick
	switch {
	case g.isUnconfirmedCopy():
	case hasLeader && tick-g.election.leaderTick >= electionTicks:
		g.suspectLeader()
	case hasLeader || elapsed >= electionTicks || g.hardState.Term != g.election.term:
		g.node.Tick()
	case elapsed >= 0 && elapsed%2 == 0:
		g.campaignEarly()
	}
	if tick-g.leadership.lastTick > proposalGraceTicks {
		g.failProposals()
	}
}
