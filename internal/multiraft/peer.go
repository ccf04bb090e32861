package multiraft

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/transport"
)

const (
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	handshakeTimeout  = 3 * time.Second
	// A stream that accepts no frame for sendStallTicks is reopened, which frees its queue.
	sendStallTicks = 100
	// A stream to a node that shares no group is closed after idlePeerTicks.
	idlePeerTicks = 200

	// controlQueueBytes is the room that a queue has for messages without
	// entries, beyond its limit for those with entries.
	controlQueueBytes = 64 << 10
	maxQueueBytes     = 8 << 20
	// A frame buffer above smallFrameBytes is reused, up to maxReusedFrameBytes,
	// only within electionTicks of a frame that needed it.
	smallFrameBytes     = 32 << 10
	maxReusedFrameBytes = 1 << 20
)

// peerTable holds both directions of the streams between this node and others.
type peerTable struct {
	mutex    sync.RWMutex
	outbound map[transport.NodeID]*peer
	inbound  map[transport.NodeID]*inboundStream
}

// inboundStream lets only a peer's newest stream deliver frames, so that no
// frame of its previous process is counted after the handshake with its next.
type inboundStream struct {
	mutex      sync.Mutex
	generation uint64
	abort      func()
}

func (t *peerTable) getInbound(node transport.NodeID) *inboundStream {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inbound[node] == nil {
		t.inbound[node] = &inboundStream{abort: func() {}}
	}
	return t.inbound[node]
}

func (s *inboundStream) replaceStream(abort func()) (generation uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.abort()
	s.abort = abort
	s.generation++
	return s.generation
}

// peer sends the messages of all groups to one node.
type peer struct {
	host   *Host
	node   transport.NodeID
	stop   context.CancelFunc
	wakeup chan struct{}
	// sendTick is when the frame being sent was started, or zero.
	sendTick atomic.Int64

	mutex sync.Mutex
	// frame is empty or holds a header and the queued messages.
	frame         []byte
	reservedBytes int64
	// isDown is set from a stream's failure until the next handshake.
	isDown      bool
	usedTick    int64
	closeStream context.CancelFunc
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
		h.peers.outbound[node] = p
		h.spawn(func() { p.run(ctx) })
	}
	return p
}

// send queues a message, and reports false if it was dropped. A deferred
// message leaves with the next other message or at the end of the next tick.
func (h *Host) send(node transport.NodeID, outgoing message, isDeferred bool) bool {
	if node == 0 {
		return false
	}
	outgoing.isDraining = h.isDraining.Load()
	p := h.getPeer(node)
	isQueued := p.enqueue(outgoing)
	if isQueued && !isDeferred {
		p.wake()
	}
	return isQueued
}

func (p *peer) enqueue(outgoing message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedTick = p.host.tick.Load()
	sendQuota := &p.host.sendQuota
	limit := min(sendQuota.limit*2/3, maxQueueBytes)
	if p.isDown || int64(len(p.frame)) > limit+MaxCommandBytes+controlQueueBytes {
		return false
	}
	if size := sumEntryBytes(outgoing.raft.GetEntries()); size > 0 && outgoing.raft.GetType() == raftpb.MsgApp {
		if p.reservedBytes+size <= limit && sendQuota.tryReserve(size, sendQuota.limit) {
			p.reservedBytes += size
		} else if len(p.frame) > controlQueueBytes {
			// A nearly empty queue takes one message regardless, so that stalled
			// peers cannot keep a healthy one from making progress.
			return false
		}
	}
	if len(p.frame) == 0 {
		p.frame = append(p.frame, make([]byte, frameHeaderBytes)...)
	}
	p.frame = outgoing.appendTo(p.frame)
	return true
}

func (p *peer) wake() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// run keeps a stream open even without messages, because its handshake is what
// tells this node that its disk is stale.
func (p *peer) run(ctx context.Context) {
	logger := p.host.config.Logger.With("peer", p.node)
	for delay := minReconnectDelay; ctx.Err() == nil; delay = min(2*delay, maxReconnectDelay) {
		wasOpen, err := p.runStream(ctx)
		p.mutex.Lock()
		p.host.sendQuota.release(p.reservedBytes)
		p.frame, p.reservedBytes, p.isDown = nil, 0, true
		p.mutex.Unlock()
		if wasOpen && ctx.Err() == nil {
			logger.Info("the Raft stream to a peer closed", "error", err)
			delay = minReconnectDelay
		} else {
			logger.Debug("could not open the Raft stream to a peer", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

func (p *peer) runStream(ctx context.Context) (wasOpen bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	closeStream := func() { cancel(context.DeadlineExceeded) }
	timeout := time.AfterFunc(handshakeTimeout, closeStream)
	defer timeout.Stop()
	stream, err := p.host.openStream(ctx, p.node, messagesMethod)
	if err != nil {
		return false, err
	}
	var reply handshake
	if err := stream.RecvMsg(consumer(reply.decode)); err != nil {
		return false, err
	}
	timeout.Stop()
	p.mutex.Lock()
	p.isDown, p.closeStream = false, closeStream
	p.mutex.Unlock()
	if err := p.host.checkHandshake(p.node, reply); err != nil {
		return false, err
	}
	go func() {
		cancel(stream.RecvMsg(consumer(discardData)))
		p.wake()
	}()
	return true, p.sendFrames(ctx, stream)
}

func (p *peer) sendFrames(ctx context.Context, stream grpc.ClientStream) error {
	var frame []byte
	var largeFrameTick int64
	for ; ctx.Err() == nil; <-p.wakeup {
		p.mutex.Lock()
		reservedBytes := p.reservedBytes
		frame, p.frame, p.reservedBytes = p.frame, frame[:0], 0
		p.mutex.Unlock()
		if len(frame) == 0 {
			continue
		}
		// The stamp is read last, so it covers every vote and acknowledgment in the frame.
		putStamp(frame, p.host.log.GetStamp())
		tick := p.host.tick.Load()
		p.sendTick.Store(tick)
		err := stream.SendMsg(frame)
		p.sendTick.Store(0)
		p.host.sendQuota.release(reservedBytes)
		if err != nil {
			return err
		}
		if len(frame) > smallFrameBytes {
			largeFrameTick = tick
		}
		if cap(frame) > maxReusedFrameBytes || (cap(frame) > smallFrameBytes && tick-largeFrameTick > electionTicks) {
			frame = nil
		}
	}
	return context.Cause(ctx)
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

// tickPeers flushes deferred messages, and closes stalled and unused streams.
func (h *Host) tickPeers(tick int64) {
	var members map[transport.NodeID]bool
	if tick%electionTicks == 0 {
		members = h.collectMemberNodes()
		for node := range members {
			h.getPeer(node)
		}
	}
	h.peers.mutex.Lock()
	defer h.peers.mutex.Unlock()
	for node, p := range h.peers.outbound {
		if idleTicks := p.flush(tick); members != nil && !members[node] && idleTicks > idlePeerTicks {
			p.stop()
			delete(h.peers.outbound, node)
		}
	}
}

func (p *peer) flush(tick int64) (idleTicks int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if started := p.sendTick.Load(); started != 0 && tick-started > sendStallTicks {
		p.closeStream()
	}
	if len(p.frame) > 0 {
		p.wake()
	}
	return tick - p.usedTick
}
