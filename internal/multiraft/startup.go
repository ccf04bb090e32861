package multiraft

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/transport"
	"github.com/lagbound/lagbound/internal/wal"
)

const (
	// startupCheckTicks is how long a starting node waits for absent peers.
	startupCheckTicks = 20
	// voteFloorTicks is how long after the start a node withholds its vote from
	// candidates whose log is behind that of another voter.
	voteFloorTicks = 60
)

// startupCheck keeps a starting node out of Raft until every member of its
// groups has confirmed that its disk is current, or startupCheckTicks pass. A
// peer that answers later still stops a stale node, and never receives a
// message from one.
type startupCheck struct {
	hasCompleted atomic.Bool
	mutex        sync.Mutex
	pending      map[transport.NodeID]bool
}

func (c *startupCheck) isComplete() bool { return c.hasCompleted.Load() }

func (h *Host) beginStartupCheck() {
	nodes := h.collectMemberNodes()
	h.startup.mutex.Lock()
	h.startup.pending = h.collectMemberNodes()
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
	if !h.log.ContainsStamp(reply.witnessed) {
		err := fmt.Errorf("%w: node %s saw sync counter %d of epoch %016x, which the local log does not contain",
			ErrStaleDisk, node, reply.witnessed.Counter, reply.witnessed.Epoch)
		h.fail(err)
		return err
	}
	if h.tick.Load() >= firstTick+voteFloorTicks {
		return nil
	}
	for id, last := range reply.lastEntries {
		if g := h.findGroup(GroupID(id)); g != nil {
			g.run(func() { g.raiseVoteFloor(node, last) })
		}
	}
	h.startup.mutex.Lock()
	delete(h.startup.pending, node)
	isLast := len(h.startup.pending) == 0
	h.startup.mutex.Unlock()
	if isLast {
		h.completeStartupCheck()
	}
	return nil
}

func (g *Group) raiseVoteFloor(node transport.NodeID, last wal.EntryID) {
	if g.applied.findNode(node).isVoter() && isBehind(g.election.voteFloor, last) {
		g.election.voteFloor = last
	}
}

// isBelowVoteFloor reports whether a candidate with the given last entry gets no
// vote yet. Peers store a stamp shortly after they count its append, so after a
// crash of all nodes this node may lack an entry that no stamp proves it had.
func (g *Group) isBelowVoteFloor(last wal.EntryID) bool {
	return g.host.tick.Load() < firstTick+voteFloorTicks && isBehind(last, g.election.voteFloor)
}

func isBehind(a, b wal.EntryID) bool {
	return a.Term < b.Term || (a.Term == b.Term && a.Index < b.Index)
}
