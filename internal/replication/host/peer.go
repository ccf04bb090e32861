package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	minReconnectDelay = 10 * time.Millisecond
	maxReconnectDelay = 100 * time.Millisecond
	handshakeTimeout  = 3 * time.Second
	// A stream to a node that shares no group is closed after idlePeerTicks.
	idlePeerTicks = 200

	// controlQueueBytes is the room that a queue has for messages without
	// entries, beyond its limit for those with entries.
	controlQueueBytes = 64 << 10
	maxQueueBytes     = 8 << 20
	// A frame buffer above smallFrameBytes is reused, up to maxReusedFrameBytes,
	// only within replica.ElectionTicks of a frame that needed it.
	smallFrameBytes     = 32 << 10
	maxReusedFrameBytes = 1 << 20
)

// peer sends the messages of all groups to one node.
type peer struct {
	host *Host
	node transport.NodeID
	stop context.CancelFunc
	// presence outlasts the peer, which ends when it is idle.
	presence *transport.PresenceMonitor
	// wakeup tells the peer's goroutine that the stream has a backlog.
	wakeup chan struct{}
	// silentCount is compared with maxSilentCount.
	silentCount atomic.Int64

	// sendMutex orders frames, guards the next four fields, and is taken before mutex.
	sendMutex sync.Mutex
	// stream is nil until its handshake has been checked.
	stream         *transport.Stream
	spareFrame     []byte
	largeFrameTick int64
	// sentBytes is the reservation of the frame in the stream's backlog.
	sentBytes int64

	mutex sync.Mutex
	// frame is empty or holds a header and the queued messages.
	frame         []byte
	reservedBytes int64
	// isDown is set from a stream's failure until the next handshake.
	isDown   bool
	usedTick int64
}

func (p *peer) enqueue(outgoing message) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.usedTick = p.host.tick.Load()
	sendQuota := &p.host.sendQuota
	limit := min(sendQuota.limit*2/3, maxQueueBytes)
	if p.isDown || int64(len(p.frame)) > limit+replica.MaxCommandBytes+controlQueueBytes {
		return false
	}
	if size := outgoing.GetAppendBytes(); size > 0 {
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

func (p *peer) wake() { concurrent.Signal(p.wakeup) }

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
		concurrent.Sleep(ctx, delay)
	}
}

func (p *peer) runStream(ctx context.Context) (wasOpen bool, err error) {
	stream, err := p.presence.OpenStream(ctx, p.host.config.Transport, p.node, messageStreamName)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, stream.Close)
	timeout := time.AfterFunc(handshakeTimeout, stream.Close)
	defer timeout.Stop()
	var reply handshake
	if err := stream.Receive(reply.decode); err != nil {
		return false, err
	}
	timeout.Stop()
	p.mutex.Lock()
	p.isDown = false
	p.mutex.Unlock()
	if err := p.host.checkHandshake(p.node, reply); err != nil {
		return false, err
	}
	go func() {
		cancel(stream.Receive(discardData))
		p.wake()
	}()
	p.setStream(stream)
	defer p.setStream(nil)
	for ; ctx.Err() == nil; <-p.wakeup {
		stream.WaitUntilDrained()
		p.sendFrame()
	}
	return true, context.Cause(ctx)
}

func (p *peer) setStream(stream *transport.Stream) {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	p.host.sendQuota.release(p.sentBytes)
	p.stream, p.sentBytes = stream, 0
}

// sendFrame sends the queued messages. During a backlog they stay in the queue,
// which is bounded, until the peer's goroutine calls it again.
func (p *peer) sendFrame() {
	p.sendMutex.Lock()
	defer p.sendMutex.Unlock()
	if p.stream == nil || p.host.ctx.Err() != nil {
		return
	}
	if p.stream.GetBacklogBytes() == 0 {
		p.writeQueue()
		if p.stream.GetBacklogBytes() == 0 {
			p.host.sendQuota.release(p.sentBytes)
			p.sentBytes = 0
			return
		}
	}
	p.wake()
}

func (p *peer) writeQueue() {
	p.mutex.Lock()
	frame := p.frame
	p.frame, p.sentBytes, p.reservedBytes = p.spareFrame[:0], p.sentBytes+p.reservedBytes, 0
	p.mutex.Unlock()
	if len(frame) > 0 {
		// The stamp is read last, so it covers every vote and acknowledgment in the frame.
		putStamp(frame, p.host.log.GetStamp())
		if p.stream.Send(nil, frame) != nil {
			p.stream.Close() // runStream reports the failure.
		}
	}
	tick := p.host.tick.Load()
	if len(frame) > smallFrameBytes {
		p.largeFrameTick = tick
	}
	if cap(frame) > maxReusedFrameBytes || (cap(frame) > smallFrameBytes && tick-p.largeFrameTick > replica.ElectionTicks) {
		frame = nil
	}
	p.spareFrame = frame
}

func (p *peer) handleTick(tick int64) (idleTicks int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.frame) > 0 {
		p.host.peers.markDue(p)
	}
	return tick - p.usedTick
}
