package host

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

const (
	// startupCheckTicks is how long a starting node waits for absent peers.
	startupCheckTicks = 20
	// voteFloorTicks is how long after the first handshake with a voter a node
	// withholds its vote from candidates whose log is behind that voter's.
	voteFloorTicks = 60
	// skipTerms raises the term by a random number from 1 to 2 times skippedTermCount.
	skippedTermCount = 1 << 20
)

// startupCheck keeps a starting node out of Raft until every member of its
// groups has confirmed that its disk is current, or startupCheckTicks pass. A
// peer that answers later still stops a stale node, and never receives a
// message from one.
type startupCheck struct {
	hasCompleted atomic.Bool
	// isLogNew means that this process created the log, so it cannot be a copy.
	isLogNew bool
	// isUnconfirmedCopy is set from RequireConfirmation until onCopyConfirmed has returned.
	isUnconfirmedCopy atomic.Bool
	onCopyConfirmed   func() error

	mutex sync.Mutex
	// pending are the awaited nodes, and confirmed those whose handshake has passed.
	pending, confirmed map[transport.NodeID]bool
}

func (c *startupCheck) isConfirmedBy(node transport.NodeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.confirmed[node]
}

func (c *startupCheck) isComplete() bool { return c.hasCompleted.Load() }

// HasPassedStartupCheck reports whether the peers that answered in time found the log current.
func (h *Host) HasPassedStartupCheck() bool { return h.startup.isComplete() && h.ctx.Err() == nil }

func (h *Host) beginStartupCheck() {
	if h.startup.isUnconfirmedCopy.Load() {
		h.tasks.Start(h.runCopyCheck)
	}
	nodes := h.collectMemberNodes()
	h.startup.mutex.Lock()
	h.startup.pending = maps.Clone(nodes)
	h.startup.mutex.Unlock()
	for node := range nodes {
		h.getPeer(node)
	}
	if len(nodes) == 0 {
		h.completeStartupCheck()
	}
}

func (h *Host) completeStartupCheck() {
	if h.startup.hasCompleted.CompareAndSwap(false, true) {
		for _, g := range h.listGroups() {
			g.run(g.scheduleFirstCampaign)
		}
	}
}

// checkHandshake compares what node knows about this node with the local log.
func (h *Host) checkHandshake(node transport.NodeID, reply handshake) error {
	// A recovery has given up whatever only a banned node remembers.
	if err := h.checkNotBanned(node); err != nil {
		return err
	}
	if !h.log.ContainsStamp(reply.witnessed) {
		err := fmt.Errorf("%w: node %s saw sync counter %d of epoch %016x, which the local log does not contain",
			replica.ErrStaleDisk, node, reply.witnessed.Counter, reply.witnessed.Epoch)
		h.fail(err)
		return err
	}
	if h.startup.isConfirmedBy(node) {
		return nil
	}
	for id, last := range reply.lastEntries {
		if g := h.findGroup(membership.GroupID(id)); g != nil {
			g.run(func() { g.raiseVoteFloor(node, last) })
		}
	}
	h.startup.mutex.Lock()
	h.startup.confirmed[node] = true
	delete(h.startup.pending, node)
	isLast := len(h.startup.pending) == 0
	h.startup.mutex.Unlock()
	if isLast {
		h.completeStartupCheck()
	}
	return nil
}

func (g *Group) raiseVoteFloor(node transport.NodeID, last wal.EntryID) {
	if g.applied.FindNode(node).IsVoter() && !g.isBelowVoteFloor(last) {
		g.election.voteFloor, g.election.voteFloorEndTick = last, g.host.tick.Load()+voteFloorTicks
	}
}

// isBelowVoteFloor reports whether a candidate with the given last entry gets no
// vote yet. Peers store a stamp shortly after they count its append, so after a
// crash of all nodes this node may lack an entry that no stamp proves it had.
func (g *Group) isBelowVoteFloor(last wal.EntryID) bool {
	isActive := g.isUnconfirmedCopy() || g.host.tick.Load() < g.election.voteFloorEndTick
	return isActive && isBehind(last, g.election.voteFloor)
}

// skipTerms precedes a replica's first election while a voter has not confirmed its
// disk. A restored disk may have voted in the next terms already, and a second leader
// in one of them would write entries that Raft cannot tell from the first one's.
func (g *Group) skipTerms(m *raftpb.Message) {
	isUnconfirmed := func(member membership.Member) bool {
		return member.IsVoter() && member.ReplicaID != g.replicaID && !g.host.startup.isConfirmedBy(member.Node)
	}
	if g.election.hasSkippedTerms || g.host.startup.isLogNew || g.softState.Lead != raft.None || !slices.ContainsFunc(g.applied.Members, isUnconfirmed) {
		return
	}
	g.election.hasSkippedTerms = true
	term := max(g.hardState.Term, m.GetTerm()) + skippedTermCount + rand.Uint64N(skippedTermCount)
	// Raft adopts the term of any response.
	g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &g.replicaID, To: &g.replicaID, Term: &term})
	g.election.startTick, g.election.term = g.host.tick.Load()+1, term
}

func isBehind(a, b wal.EntryID) bool {
	return a.Term < b.Term || (a.Term == b.Term && a.Index < b.Index)
}
