package replica

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
)

// In a quorum read, a replica asks all other voters for their bounds, and its read index is the highest of the first
// majority. A leader's bound is its commit index, and a follower's is its last durable entry of the leader's term.
// A majority can therefore read without its leader. The followers also commit the entries that all of them have stored,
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
	// peers is keyed by the replica IDs of the other voters.
	peers map[uint64]quorumPeer
	// commitIndex is the last entry that commitWithPeers has committed.
	commitIndex uint64
}

// quorumPeer is what a follower knows about another voter.
type quorumPeer struct {
	// durableIndex is the highest entry of the term that the voter has stored as a follower.
	durableIndex uint64
	// awaitedIndex, unless zero, is an entry that this replica reports to the voter once it is durable.
	awaitedIndex uint64
	// requestedIndex is the highest entry that the voter was asked to report.
	requestedIndex uint64
}

// pendingRead collects the bounds for one RequestReadIndex.
type pendingRead struct {
	id uint64
	// voterIDs have reported a bound.
	voterIDs []uint64
	// leaderBound is zero until the leader has reported.
	leaderBound                               uint64
	lowestFollowerBound, highestFollowerBound uint64
	// hasLeadersVoters means that the leader has reported, and that its committed voters are those of this replica.
	hasLeadersVoters bool
	// index is the lowest read index so far.
	index uint64
}

// computeIndex returns zero unless the bounds prove a read index. Only an entry of the
// current term covers the commits of earlier ones, so a bound of zero proves nothing.
func (r *Replica) computeIndex(p *pendingRead) uint64 {
	hasReported := func(member membership.Member) bool { return slices.Contains(p.voterIDs, member.ReplicaID) }
	switch {
	case !r.applied.HasQuorum(hasReported):
		return 0
	case !r.mayFollowersCommit():
		return p.leaderBound
	case p.leaderBound != 0:
		return max(p.leaderBound, p.lowestFollowerBound)
	}
	return p.highestFollowerBound
}

// mayFollowersCommit reports whether the voters are a majority without their leader.
// Each half of a joint configuration has three or more voters, so they are then a majority of both.
func (r *Replica) mayFollowersCommit() bool { return r.applied.CountVoters() >= 3 }

// resetQuorumReads follows a change of the term or the membership.
func (r *Replica) resetQuorumReads(isActive bool) {
	r.quorum, r.effects.AreReadIndexesVoid = quorumState{isActive: isActive, peers: map[uint64]quorumPeer{}}, true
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
// to commit as a follower. The read floor covers those that a restored log has forgotten.
func (r *Replica) getReadBound() (bound uint64, isKnown bool) {
	switch floor := r.restored.readFloor; {
	case r.isLeader():
		return r.hardState.Commit, r.leadsQuorumReads()
	case floor.Term == r.hardState.Term:
		return max(r.getDurableIndex(), floor.Index), true
	default:
		return r.getDurableIndex(), floor.Term < r.hardState.Term
	}
}

// hashVoters identifies the applied voters. It returns zero while a committed entry may have changed them.
func (r *Replica) hashVoters() (hash uint64) {
	const multiplier = 0x9e3779b97f4a7c15
	if r.applied.Index < min(r.lastMembershipIndex, r.hardState.Commit) {
		return 0
	}
	for _, member := range r.applied.Members {
		if member.IsVoter() {
			hash = (hash + member.ReplicaID<<2 + uint64(member.Transition)) * multiplier
		}
	}
	return hash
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
			r.sendBoundRequest(member.ReplicaID, r.getSharedIndex(), context)
		}
	}
	if bound, isKnown := r.getReadBound(); isKnown {
		r.countBound(id, boundReport{from: r.id, bound: bound, isFromLeader: r.isLeader()})
	}
}

// getSharedIndex is what the replica contributes to a commit by the followers.
func (r *Replica) getSharedIndex() uint64 {
	if r.isLeader() {
		return 0
	}
	return r.getDurableIndex()
}

// sendBoundRequest also asks the voter to for a report once it has stored awaitedIndex.
func (r *Replica) sendBoundRequest(to, awaitedIndex uint64, context []byte) {
	peer := r.quorum.peers[to]
	peer.requestedIndex = awaitedIndex
	r.quorum.peers[to] = peer
	r.sendBound(KindBoundRequest, to, awaitedIndex, context)
}

func (r *Replica) sendBoundResponse(to uint64, context []byte) {
	if bound, isKnown := r.getReadBound(); isKnown {
		r.sendBound(KindBoundResponse, to, bound, context)
	}
}

// sendBound sends index as Index, getSharedIndex as Commit, and a leader's hashVoters as RejectHint.
func (r *Replica) sendBound(kind Kind, to, index uint64, context []byte) {
	node := r.findRoute(to)
	if node == 0 {
		return
	}
	fields := &struct{ to, term, index, sharedIndex, votersHash uint64 }{to, r.hardState.Term, index, r.getSharedIndex(), 0}
	outgoing := Outgoing{Node: node, Message: Message{Kind: kind, Raft: &raftpb.Message{
		To: &fields.to, From: &r.id, Term: &fields.term, Index: &fields.index, Commit: &fields.sharedIndex,
		RejectHint: &fields.votersHash, Context: context,
	}}}
	if r.isLeader() {
		outgoing.Flags = FlagQuorumReads
		if kind == KindBoundResponse {
			fields.votersHash = r.hashVoters()
		}
	}
	r.effects.Messages = append(r.effects.Messages, outgoing)
}

func (r *Replica) handleBound(incoming Message) {
	m, q := incoming.Raft, &r.quorum
	if m.GetTerm() != r.hardState.Term {
		return
	}
	from, isRequest, isForRead := m.GetFrom(), incoming.Kind == KindBoundRequest, len(m.GetContext()) > 0
	isAwaited := isRequest && m.GetIndex() > r.getDurableIndex()
	if !r.isLeader() && r.applied.FindReplica(from).IsVoter() {
		peer := q.peers[from]
		peer.durableIndex = max(peer.durableIndex, m.GetCommit())
		if isAwaited {
			peer.awaitedIndex = m.GetIndex()
		}
		q.peers[from] = peer
		r.commitWithPeers()
	}
	switch {
	case isRequest && (isForRead || !isAwaited):
		r.sendBoundResponse(from, m.GetContext())
	case !isRequest && isForRead:
		r.countBound(binary.LittleEndian.Uint64(m.GetContext()), boundReport{
			from: from, bound: m.GetIndex(), isFromLeader: incoming.Flags.Has(FlagQuorumReads), votersHash: m.GetRejectHint(),
		})
	}
}

// boundReport is one voter's part in a quorum read.
type boundReport struct {
	from, bound, votersHash uint64
	isFromLeader            bool
}

// countBound confirms the read id, once a majority has reported. Each further voter may then lower its index.
func (r *Replica) countBound(id uint64, report boundReport) {
	q := &r.quorum
	position := slices.IndexFunc(q.pending, func(read pendingRead) bool { return read.id == id })
	if position < 0 || !r.applied.FindReplica(report.from).IsVoter() || slices.Contains(q.pending[position].voterIDs, report.from) {
		return
	}
	read := &q.pending[position]
	if read.voterIDs = append(read.voterIDs, report.from); report.isFromLeader {
		read.leaderBound, read.hasLeadersVoters = report.bound, report.votersHash != 0 && report.votersHash == r.hashVoters()
	} else {
		read.lowestFollowerBound = min(read.lowestFollowerBound, report.bound)
		read.highestFollowerBound = max(read.highestFollowerBound, report.bound)
	}
	index := r.computeIndex(read)
	if index == 0 {
		return
	}
	// The read began after the confirmation, so its index covers every commit that has counted a forgotten append.
	if floor := &r.restored.readFloor; read.hasLeadersVoters && floor.Term == r.hardState.Term {
		floor.Index = min(floor.Index, index)
	}
	if index < read.index {
		read.index = index
		r.reportReadIndex(id, index)
		if read.leaderBound == 0 {
			r.requestDurableIndexes(index)
		}
	}
}

// requestDurableIndexes asks the other followers to report once they have stored index, so that it commits without the leader.
func (r *Replica) requestDurableIndexes(index uint64) {
	if index <= r.hardState.Commit {
		return
	}
	for _, member := range r.applied.Members {
		id := member.ReplicaID
		peer := r.quorum.peers[id]
		if member.IsVoter() && id != r.id && id != r.softState.Lead && max(peer.durableIndex, peer.requestedIndex) < index {
			r.sendBoundRequest(id, index, nil)
		}
	}
}

// shareDurableIndex follows each write.
func (r *Replica) shareDurableIndex() {
	if r.node == nil {
		return
	}
	r.collectReady()
	for _, member := range r.applied.Members {
		if peer := r.quorum.peers[member.ReplicaID]; peer.awaitedIndex != 0 && r.getDurableIndex() >= peer.awaitedIndex {
			peer.awaitedIndex = 0
			r.quorum.peers[member.ReplicaID] = peer
			r.sendBoundResponse(member.ReplicaID, nil)
		}
	}
	r.commitWithPeers()
}

// commitWithPeers commits the entries that all followers have stored, if they are a majority. A smaller majority
// would keep one follower's bound from covering these commits. It leaves a membership entry, and all that follow it,
// to the leader.
func (r *Replica) commitWithPeers() {
	if r.isLeader() || !r.usesQuorumReads() || r.lastMembershipIndex > r.applied.Index ||
		!r.mayFollowersCommit() || !r.applied.FindReplica(r.id).IsVoter() {
		return
	}
	index := r.getDurableIndex()
	for _, member := range r.applied.Members {
		if id := member.ReplicaID; member.IsVoter() && id != r.id && id != r.softState.Lead {
			index = min(index, r.quorum.peers[id].durableIndex)
		}
	}
	if index <= r.hardState.Commit {
		return
	}
	term := r.hardState.Term
	r.cause, r.quorum.commitIndex = causeCommitNotice, index
	r.stepRaft(&raftpb.Message{
		Type: raftpb.MsgApp.Enum(), From: new(r.softState.Lead), To: &r.id, Term: &term,
		Index: &index, LogTerm: &term, Commit: &index,
	})
}
