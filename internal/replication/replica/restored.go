package replica

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// skipTerms raises the term by a random number from 1 to 2 times skippedTermCount.
const skippedTermCount = 1 << 20

// waivedTermCount replaces skippedTermCount after a waiver. It exceeds the skips that an outdated log may have forgotten,
// so that a returning witness leads none of the groups, and is the only node to be fenced.
const waivedTermCount = 1 << 30

// restoredState protects a group from a log that was restored from a copy, and so
// may have forgotten a vote or an append.
type restoredState struct {
	// isConfirmed, isWaived and voteFloor are set by Confirm.
	isWaived    bool
	isConfirmed bool
	voteFloor   wal.EntryID
	// readFloor begins as voteFloor, and falls to the index of a quorum read, which excludes entries that never committed.
	readFloor       wal.EntryID
	hasSkippedTerms bool
	// isForced means that a Force in this process has given up whatever only other nodes have.
	isForced bool
	// observedVoters are the group's voters at observedIndex.
	observedVoters []transport.NodeID
	observedIndex  uint64
}

// isBelowVoteFloor reports whether a candidate with the given last entry gets no
// vote. Peers store a stamp shortly after they count its append, so after a
// crash of all nodes this node may lack an entry that no stamp proves it had.
func (r *Replica) isBelowVoteFloor(last wal.EntryID) bool {
	return IsBehind(last, r.restored.voteFloor)
}

// mayVoteForSelf applies the vote floor to this replica's own log.
func (r *Replica) mayVoteForSelf() bool { return !r.isBelowVoteFloor(r.outbox.latest.lastEntry) }

// isElectionSuspended reports whether the replica must not even become a pre-candidate.
// A sole voter needs no answer to become the leader.
func (r *Replica) isElectionSuspended() bool {
	return r.isUnconfirmedCopy() || !r.mayVoteForSelf() && r.applied.CountVoters() == 1
}

// skipTerms precedes a replica's first election while a voter has not confirmed its
// disk. A restored disk may have voted in the next terms already, and a second leader
// in one of them would write entries that Raft cannot tell from the first one's.
func (r *Replica) skipTerms(m *raftpb.Message) {
	switch {
	case r.restored.hasSkippedTerms || r.softState.Lead != raft.None:
		return
	case r.environment.IsLogNew || !slices.ContainsFunc(membership.ListVoterNodes(r.applied.Members), r.lacksHandshake):
		return
	}
	r.restored.hasSkippedTerms = true
	minStep := uint64(skippedTermCount)
	if r.restored.isWaived {
		minStep = waivedTermCount
	}
	term := max(r.hardState.Term, m.GetTerm()) + r.chooseTermStep(minStep)
	r.stepResponse(raftpb.MsgAppResp, r.id, term, 0) // Raft adopts the term of any response.
	r.election.startTick, r.election.term = r.environment.Tick+1, term
}

// chooseTermStep returns a random number from 1 to 2 times minStep.
func (r *Replica) chooseTermStep(minStep uint64) uint64 { return minStep + r.random.Uint64N(minStep) }

// isUnconfirmedCopy means that the replica neither sends nor receives.
func (r *Replica) isUnconfirmedCopy() bool {
	return r.environment.RequiresConfirmation && !r.IsConfirmed()
}

// IsConfirmed reports whether the replica has had a Confirm.
func (r *Replica) IsConfirmed() bool { return r.restored.isConfirmed }

// GetAppliedEntry returns the last entry that the state machine has applied.
func (r *Replica) GetAppliedEntry() wal.EntryID {
	return wal.EntryID{Index: r.applied.Index, Term: r.applied.Term}
}

// ListWitnesses returns the other nodes that may have counted a vote or an append which an unconfirmed log lacks.
// Those are the group's voters, except for the nodes that a recovery has banned.
//
// If the voters are no majority of replicaCount, as after a recovery, a repair may have made any of clusterNodes a voter
// since. isSoleSurvivor means that this replica is the only one, so another copy may have committed without any witness.
// A voter that has left its group awaits only the known ones, as a node without a replica does.
func (r *Replica) ListWitnesses(
	clusterNodes []transport.NodeID, replicaCount int, isBanned func(transport.NodeID) bool,
) (witnesses []transport.NodeID, isSoleSurvivor bool) {
	if r.IsConfirmed() || errors.Is(r.stopErr, errRemoved) {
		return nil, false
	}
	self, state := r.config.Node, &r.restored
	voters, hasLeft := membership.ListVoterNodes(r.applied.Members), false
	switch {
	case state.observedIndex <= r.applied.Index:
	case state.isForced:
		// The observation may be of entries that the Force has given up, so it adds no voter.
		voters = slices.DeleteFunc(voters, func(node transport.NodeID) bool { return !slices.Contains(state.observedVoters, node) })
	default:
		hasLeft = slices.Contains(voters, self) && !slices.Contains(state.observedVoters, self)
		voters = slices.Clone(state.observedVoters)
	}
	if voters = slices.DeleteFunc(voters, isBanned); 2*len(voters) <= replicaCount && !state.isForced && !hasLeft {
		isSoleSurvivor = slices.Equal(voters, []transport.NodeID{self})
		voters = slices.Clone(clusterNodes)
	}
	return slices.DeleteFunc(voters, func(node transport.NodeID) bool { return node == self || isBanned(node) }), isSoleSurvivor
}

func (r *Replica) handleConfirm(e Confirm) {
	r.restored.isConfirmed, r.restored.voteFloor, r.restored.readFloor = true, e.VoteFloor, e.VoteFloor
	r.restored.isWaived = r.restored.isWaived || e.IsWaived
	if r.node != nil {
		r.scheduleFirstCampaign()
	}
}

func (r *Replica) lacksHandshake(node transport.NodeID) bool {
	return node != r.config.Node && !r.environment.ConfirmedBy[node]
}
