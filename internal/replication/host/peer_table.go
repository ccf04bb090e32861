package host

import (
	"context"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// peerTable holds both directions of the streams between this node and others.
type peerTable struct {
	mutex    sync.RWMutex
	outbound map[transport.NodeID]*peer
	inbound  map[transport.NodeID]*inboundStream

	// due holds the peers that have a message which must not wait for a tick.
	dueMutex sync.Mutex
	due      []*peer
}

func (t *peerTable) getInbound(node transport.NodeID) *inboundStream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inbound[node] == nil {
		t.inbound[node] = &inboundStream{abort: func() {}}
	}
	return t.inbound[node]
}

func (h *Host) getPeer(node transport.NodeID) *peer {
	h.peers.mutex.RLock()
	p := h.peers.outbound[node]
	h.peers.mutex.RUnlock()
	if p != nil {
		return p
	}
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	if p = h.peers.outbound[node]; p == nil {
		ctx, stop := context.WithCancel(h.ctx)
		p = &peer{host: h, node: node, stop: stop, wakeup: make(chan struct{}, 1), usedTick: h.tick.Load()}
		p.presence = h.confirmation.getPresence(node)
		h.peers.outbound[node] = p
		h.tasks.Start(func(context.Context) { p.run(ctx) })
	}
	return p
}

// send queues a message, and reports false if it was dropped. It leaves at the
// next flushPeers, or if deferred, with the next other message or tick.
func (h *Host) send(node transport.NodeID, outgoing message, isDeferred bool) bool {
	if node == 0 {
		return false
	}
	p := h.getPeer(node)
	if h.isUnreachable() {
		outgoing.Flags |= replica.FlagUnreachable
	}
	if p.silentCount.Load() >= maxSilentCount {
		outgoing.Flags |= replica.FlagRecipientUnreachable
	}
	isQueued := p.enqueue(outgoing)
	if isQueued && !isDeferred {
		h.peers.markDue(p)
	}
	return isQueued
}

func (t *peerTable) markDue(p *peer) {
	t.dueMutex.Lock()
	defer t.dueMutex.Unlock()
	if !slices.Contains(t.due, p) {
		t.due = append(t.due, p)
	}
}

// flushPeers sends the due frames on the calling goroutine. It never waits for a peer.
func (h *Host) flushPeers() {
	var buffer [8]*peer
	h.peers.dueMutex.Lock()
	due := append(buffer[:0], h.peers.due...)
	h.peers.due = h.peers.due[:0]
	h.peers.dueMutex.Unlock()
	for _, p := range due {
		p.sendFrame()
	}
}

// collectMemberNodes returns the other nodes of all groups.
func (h *Host) collectMemberNodes() map[transport.NodeID]bool {
	nodes := map[transport.NodeID]bool{}
	for _, g := range h.listGroups() {
		for _, member := range g.GetStatus().Members {
			nodes[member.Node] = true
		}
	}
	delete(nodes, h.config.Transport.NodeID())
	return nodes
}

// tickPeers makes deferred messages due, and closes unused streams.
func (h *Host) tickPeers(tick int64) {
	var members map[transport.NodeID]bool
	if tick%replica.ElectionTicks == 0 {
		members = h.collectMemberNodes()
		for node := range members {
			h.getPeer(node)
		}
	}
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	for node, p := range h.peers.outbound {
		if tick%replica.HeartbeatTicks == 0 {
			p.checkCalls(h.peers.inbound[node])
		}
		if idleTicks := p.handleTick(tick); members != nil && !members[node] && idleTicks > idlePeerTicks {
			p.stop()
			delete(h.peers.outbound, node)
		}
	}
}

// ListDisconnectedPeers returns the nodes to which the host has failed to open its message stream.
func (h *Host) ListDisconnectedPeers() (nodes []transport.NodeID) {
	h.peers.mutex.RLock()
	defer h.peers.mutex.RUnlock()
	for node, p := range h.peers.outbound {
		p.mutex.Lock()
		if p.isDown {
			nodes = append(nodes, node)
		}
		p.mutex.Unlock()
	}
	return nodes
}
