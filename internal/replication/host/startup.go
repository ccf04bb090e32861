package host

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// startupCheckTicks is how long a starting node waits for absent peers.
	startupCheckTicks = 20
)

// startupCheck keeps a starting node out of Raft until every member of its
// groups has confirmed that its disk is current, or startupCheckTicks pass. A
// peer that answers later still stops a stale node, and never receives a
// message from one.
type startupCheck struct {
	hasCompleted atomic.Bool
	// isLogNew means that this process created the log, so it cannot be a copy.
	isLogNew bool

	mutex sync.Mutex
	// pending are the awaited nodes.
	pending map[transport.NodeID]bool
	// confirmedBy are the nodes whose handshake has passed. The map is replaced, never modified.
	confirmedBy atomic.Pointer[map[transport.NodeID]bool]
}

// addConfirmation reports whether no node is awaited any more.
func (c *startupCheck) addConfirmation(node transport.NodeID) (isLast bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	confirmedBy := maps.Clone(*c.confirmedBy.Load())
	confirmedBy[node] = true
	c.confirmedBy.Store(&confirmedBy)
	delete(c.pending, node)
	return len(c.pending) == 0
}

func (c *startupCheck) isComplete() bool { return c.hasCompleted.Load() }

// IsConfirmedBy reports whether a handshake with node has found the log current since the start.
func (h *Host) IsConfirmedBy(node transport.NodeID) bool {
	return (*h.startup.confirmedBy.Load())[node]
}

// HasPassedStartupCheck reports whether the peers that answered in time found the log current.
func (h *Host) HasPassedStartupCheck() bool { return h.startup.isComplete() && h.ctx.Err() == nil }

func (h *Host) beginStartupCheck() {
	if h.confirmation.isPending.Load() {
		h.tasks.Start(h.runConfirmation)
		h.tasks.Start(h.runFloorFetches)
	}
	if h.confirmation.config.TrustsDisk {
		h.tasks.Start(h.runWaiverTimeout)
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
			g.stepAndFlush(replica.Activate{})
		}
	}
}

// SharesGroup reports whether node is a member of one of the host's groups.
func (h *Host) SharesGroup(node transport.NodeID) bool { return h.collectMemberNodes()[node] }

// isKnownNode is false for a node that may have joined in a history which a rollback of the whole cluster has undone.
func (h *Host) isKnownNode(node transport.NodeID) bool {
	return h.config.IsKnownNode == nil || h.config.IsKnownNode(node) || h.SharesGroup(node)
}

// acceptsSender takes the messages of an unknown node only once a handshake has shown that it is of the log's history.
func (h *Host) acceptsSender(node transport.NodeID) bool {
	if h.IsConfirmedBy(node) || h.isKnownNode(node) {
		return true
	}
	h.getPeer(node)
	return false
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
		if h.isKnownNode(node) {
			h.fail(err)
		} else {
			h.reportLaterWitness(node, h.config.Transport.GetAddress(node))
		}
		return err
	}
	h.confirmation.updateWitness(node, func(w *witnessState) { w.handshake = reply })
	if h.IsConfirmedBy(node) {
		return nil
	}
	isLast := h.startup.addConfirmation(node)
	if h.config.OnConfirmation != nil {
		h.config.OnConfirmation(node)
	}
	if isLast {
		h.completeStartupCheck()
	}
	return nil
}
