package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const (
	// VoteFloorTicks is how long after the first Handshake with a voter a replica
	// withholds its vote from candidates whose log is behind that voter's.
	VoteFloorTicks = 60
	// skipTerms raises the term by a random number from 1 to 2 times skippedTermCount.
	skippedTermCount = 1 << 20
)

// restoredState protects a group from a log that was restored from a copy, and so
// may have forgotten a vote or an append.
type restoredState struct {
	// voteFloor applies until voteFloorEndTick.
	voteFloor        wal.EntryID
	voteFloorEndTick int64
	hasSkippedTerms  bool

	hasPassedCopyCheck bool
	lastCopyCheck      CheckCopy
	// observedVoters are the group's voters at observedIndex.
	observedVoters []transport.NodeID
	observedIndex  uint64
}

func (r *Replica) raiseVoteFloor(node transport.NodeID, last wal.EntryID) {
	if r.applied.FindNode(node).IsVoter() && !r.isBelowVoteFloor(last) {
		r.restored.voteFloor, r.restored.voteFloorEndTick = last, r.environment.Tick+VoteFloorTicks
	}
}

// isBelowVoteFloor reports whether a candidate with the given last entry gets no
// vote yet. Peers store a stamp shortly after they count its append, so after a
// crash of all nodes this node may lack an entry that no stamp proves it had.
func (r *Replica) isBelowVoteFloor(last wal.EntryID) bool {
	isActive := r.isUnconfirmedCopy() || r.environment.Tick < r.restored.voteFloorEndTick
	return isActive && isBehind(last, r.restored.voteFloor)
}

// skipTerms precedes a replica's first election while a voter has not confirmed its
// disk. A restored disk may have voted in the next terms already, and a second leader
// in one of them would write entries that Raft cannot tell from the first one's.
//
// It also precedes the election of a copy that has found no leader, because all voters may be outdated alike.
func (r *Replica) skipTerms(m *raftpb.Message) {
	minStep := uint64(skippedTermCount)
	switch {
	case r.restored.hasSkippedTerms || r.softState.Lead != raft.None:
		return
	case r.IsBranchPending(r.environment):
		minStep = lineage.BranchTermGap
	case r.environment.IsLogNew || len(r.excludeConfirmed(r.listVoterNodes(), r.environment)) == 0:
		return
	}
	r.restored.hasSkippedTerms = true
	term := max(r.hardState.Term, m.GetTerm()) + r.chooseTermStep(minStep)
	r.stepResponse(raftpb.MsgAppResp, r.id, term, 0) // Raft adopts the term of any response.
	r.election.startTick, r.election.term = r.environment.Tick+1, term
}

// chooseTermStep returns a random number from 1 to 2 times minStep.
func (r *Replica) chooseTermStep(minStep uint64) uint64 { return minStep + r.random.Uint64N(minStep) }

// IsBranchPending reports whether the log is a copy that has had no leader yet.
func (r *Replica) IsBranchPending(environment Environment) bool {
	return environment.RequiresBranch && r.getLastLeaderTick() == 0
}

// isUnconfirmedCopy means that the replica neither sends nor receives. Any voter that has not
// confirmed the log may be the only witness of a vote or an append that the copy lacks.
func (r *Replica) isUnconfirmedCopy() bool { return r.environment.IsLogCopy && !r.HasPassedCopyCheck() }

// HasPassedCopyCheck reports whether a CheckCopy has found no awaited voter.
func (r *Replica) HasPassedCopyCheck() bool { return r.restored.hasPassedCopyCheck }

// ListAwaitedVoters returns the voters that have yet to confirm a copied log. If the known ones are no
// majority of the replica count, as after a recovery, a repair may have made any node a voter since.
// A voter that has left its group awaits only the known ones, as a node without a replica does.
func (r *Replica) ListAwaitedVoters(environment Environment) []transport.NodeID {
	if !environment.IsLogCopy || r.HasPassedCopyCheck() || errors.Is(r.stopErr, errRemoved) {
		return nil
	}
	voters, hasLeft, check := r.listVoterNodes(), false, &r.restored.lastCopyCheck
	switch {
	case r.restored.observedIndex <= r.applied.Index:
	case check.IsForced:
		// The observation may be of entries that the Force has given up, so it adds no voter.
		voters = slices.DeleteFunc(voters, func(node transport.NodeID) bool { return !slices.Contains(r.restored.observedVoters, node) })
	default:
		hasLeft = slices.Contains(voters, r.config.Node) && !slices.Contains(r.restored.observedVoters, r.config.Node)
		voters = r.restored.observedVoters
	}
	if 2*len(voters) <= check.ReplicaCount && !check.IsForced && !hasLeft {
		voters = check.ClusterNodes
	}
	return r.excludeConfirmed(slices.Clone(voters), environment)
}

func (r *Replica) checkCopy(e CheckCopy) {
	r.restored.lastCopyCheck = e
	r.effects.AwaitedVoters = r.ListAwaitedVoters(r.environment)
	if !r.isUnconfirmedCopy() || len(r.effects.AwaitedVoters) > 0 {
		return
	}
	r.restored.hasPassedCopyCheck, r.restored.voteFloorEndTick = true, r.environment.Tick+VoteFloorTicks
	if r.node != nil {
		r.scheduleFirstCampaign()
	}
}

func (r *Replica) listVoterNodes() (nodes []transport.NodeID) {
	for _, member := range r.applied.Members {
		if member.IsVoter() {
			nodes = append(nodes, member.Node)
		}
	}
	return nodes
}

func (r *Replica) excludeConfirmed(nodes []transport.NodeID, environment Environment) []transport.NodeID {
	return slices.DeleteFunc(nodes, func(node transport.NodeID) bool {
		return node == r.config.Node || environment.ConfirmedBy[node]
	})
}
