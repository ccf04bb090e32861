package replica

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// In a quorum read, a replica asks all other voters for their bounds, and its read index is the highest of the first
// majority. A leader's bound is its commit index, and a follower's is its last durable entry of the leader's term.
// Two of three voters can therefore read without their leader. They also commit the entries that both have stored,
// so from its first FlagQuorumReads on, a leader's commit index alone is no read index.
// See journal/quorum-reads.md for the safety argument.

// MaxPendingReads is the number of RequestReadIndex IDs that may await their ReadIndex at once.
const MaxPendingReads = 8

// quorumState belongs to one term and one membership.
type quorumState struct {
	// isActive means that the leader of the term has sent FlagQuorumReads.
	isActive bool
	// pending holds the latest requests, in their order.
	pending []pendingRead
	// peerDurableIndex is the highest entry of the term that another voter has stored as a follower.
	peerDurableIndex uint64
	// awaitedIndex, unless zero, was durable on the follower awaitingID, at its request, and not yet on this replica.
	awaitedIndex, awaitingID uint64
}

// pendingRead collects the bounds for one RequestReadIndex.
type pendingRead struct {
	id uint64
	// voterIDs have reported a bound.
	voterIDs []uint64
	// leaderBound is zero until the leader has reported.
	leaderBound                               uint64
	lowestFollowerBound, highestFollowerBound uint64
	// index is the lowest read index so far.
	index uint64
}

// computeIndex returns zero unless the bounds prove a read index. Only an entry of the
// current term covers the commits of earlier ones, so a bound of zero proves nothing.
func (p *pendingRead) computeIndex(voterCount int) uint64 {
	switch {
	case 2*len(p.voterIDs) <= voterCount:
		return 0
	case voterCount != 3:
		return p.leaderBound
	case len(p.voterIDs) == 3 && p.leaderBound != 0:
		return max(p.leaderBound, p.lowestFollowerBound)
	}
	return max(p.leaderBound, p.highestFollowerBound)
}

// resetQuorumReads follows a change of the term or the membership.
func (r *Replica) resetQuorumReads(isActive bool) {
	r.quorum, r.effects.AreReadIndexesVoid = quorumState{isActive: isActive}, true
}

// leadsQuorumReads stays true for the rest of a leadership.
func (r *Replica) leadsQuorumReads() bool {
	return r.isLeader() && r.environment.AllowsQuorumReads && r.hardState.Commit >= r.leadership.firstIndex
}

func (r *Replica) usesQuorumReads() bool {
	return r.leadsQuorumReads() || (r.quorum.isActive && !r.isLeader() && r.softState.Lead != raft.None)
}

// getDurableIndex returns the last durable entry if it is of the current term, and otherwise zero.
func (r *Replica) getDurableIndex() uint64 {
	if last := r.outbox.durable.lastEntry; last.Term == r.hardState.Term {
		return last.Index
	}
	return 0
}

// getReadBound covers the entries that this replica has committed as the leader of the current term, or has helped
// to commit as a follower. The vote floor covers those that a restored log has forgotten.
func (r *Replica) getReadBound() (bound uint64, isKnown bool) {
	switch floor := r.restored.voteFloor; {
	case r.isLeader():
		return r.hardState.Commit, r.leadsQuorumReads()
	case floor.Term == r.hardState.Term:
		return max(r.getDurableIndex(), floor.Index), true
	default:
		return r.getDurableIndex(), floor.Term < r.hardState.Term
	}
}

func (r *Replica) requestQuorumRead(id uint64) {
	q := &r.quorum
	if !slices.ContainsFunc(q.pending, func(read pendingRead) bool { return read.id == id }) {
		q.pending = slices.Delete(q.pending, 0, max(len(q.pending)+1-MaxPendingReads, 0))
		q.pending = append(q.pending, pendingRead{id: id, lowestFollowerBound: math.MaxUint64, index: math.MaxUint64})
	}
	context := binary.LittleEndian.AppendUint64(nil, id)
	for _, member := range r.applied.Members {
		if member.IsVoter() && member.ReplicaID != r.id {
			r.sendBound(KindBoundRequest, member.ReplicaID, context)
		}
	}
	if bound, isKnown := r.getReadBound(); isKnown {
		r.countBound(id, r.id, bound, r.isLeader())
	}
}

// sendBound sends the read bound as Index, and a follower's durable index as Commit.
func (r *Replica) sendBound(kind Kind, to uint64, context []byte) {
	bound, isKnown := r.getReadBound()
	node := r.findRoute(to)
	if node == 0 || (!isKnown && kind == KindBoundResponse) {
		return
	}
	fields := &struct{ to, term, bound, durableIndex uint64 }{to: to, term: r.hardState.Term, bound: bound}
	outgoing := Outgoing{Node: node, Message: Message{Kind: kind, Raft: &raftpb.Message{
		To: &fields.to, From: &r.id, Term: &fields.term, Index: &fields.bound, Commit: &fields.durableIndex, Context: context,
	}}}
	if r.isLeader() {
		outgoing.Flags = FlagQuorumReads
	} else {
		fields.durableIndex = r.getDurableIndex()
	}
	r.effects.Messages = append(r.effects.Messages, outgoing)
}

func (r *Replica) handleBound(incoming Message) {
	m, q := incoming.Raft, &r.quorum
	if m.GetTerm() != r.hardState.Term {
		return
	}
	if !r.isLeader() && r.applied.FindReplica(m.GetFrom()).IsVoter() {
		q.peerDurableIndex = max(q.peerDurableIndex, m.GetCommit())
		if incoming.Kind == KindBoundRequest && m.GetCommit() > r.getDurableIndex() {
			q.awaitedIndex, q.awaitingID = m.GetCommit(), m.GetFrom()
		}
		r.commitWithPeer()
	}
	if incoming.Kind == KindBoundRequest {
		r.sendBound(KindBoundResponse, m.GetFrom(), m.GetContext())
	} else if len(m.GetContext()) > 0 {
		r.countBound(binary.LittleEndian.Uint64(m.GetContext()), m.GetFrom(), m.GetIndex(), incoming.Flags.Has(FlagQuorumReads))
	}
}

// countBound confirms the read id, once a majority has reported. The last voter may then lower its index.
func (r *Replica) countBound(id, from, bound uint64, isFromLeader bool) {
	q := &r.quorum
	position := slices.IndexFunc(q.pending, func(read pendingRead) bool { return read.id == id })
	if position < 0 || !r.applied.FindReplica(from).IsVoter() || slices.Contains(q.pending[position].voterIDs, from) {
		return
	}
	read := &q.pending[position]
	if read.voterIDs = append(read.voterIDs, from); isFromLeader {
		read.leaderBound = bound
	} else {
		read.lowestFollowerBound = min(read.lowestFollowerBound, bound)
		read.highestFollowerBound = max(read.highestFollowerBound, bound)
	}
	if index := read.computeIndex(r.applied.CountVoters()); index != 0 && index < read.index {
		read.index = index
		r.reportReadIndex(id, index)
	}
}

// shareDurableIndex follows each write.
func (r *Replica) shareDurableIndex() {
	if r.node == nil {
		return
	}
	r.collectReady()
	if q := &r.quorum; q.awaitedIndex != 0 && r.getDurableIndex() >= q.awaitedIndex {
		r.sendBound(KindBoundResponse, q.awaitingID, nil)
		q.awaitedIndex = 0
	}
	r.commitWithPeer()
}

// commitWithPeer commits the entries that this follower and another have stored, if the two are a majority of three.
// It leaves a membership entry, and all that follow it, to the leader.
func (r *Replica) commitWithPeer() {
	index := min(r.quorum.peerDurableIndex, r.getDurableIndex())
	if index <= r.hardState.Commit || r.isLeader() || !r.usesQuorumReads() || r.lastMembershipIndex > r.applied.Index ||
		r.applied.CountVoters() != 3 || !r.applied.FindReplica(r.id).IsVoter() {
		return
	}
	term := r.hardState.Term
	r.cause = causeCommitNotice
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(r.softState.Lead), To: &r.id, Term: &term,
		Index: &index, LogTerm: &term, Commit: &index,
	})
}
