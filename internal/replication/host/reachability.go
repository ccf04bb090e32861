package host

import (
	"time"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/slowness"
)

// Raft's streams can outlive a fault that loses the responses to a node's calls.
// That node would keep leading without being able to take writes. So its peers
// flag their messages to it, and it hands over its leaderships.

// maxSilentCount is the number of heartbeat intervals in which a peer may send
// Raft frames and no response to a call. An interval without a frame does not
// count, so neither a pause nor a lack of CPU, on either node, looks like this fault.
const maxSilentCount = 4

// checkCalls runs once per heartbeat interval, on the ticker's goroutine.
func (p *peer) checkCalls(inbound *inboundStream) {
	if inbound == nil || !inbound.hasNewFrame.Swap(false) {
		return
	}
	config := &p.host.config
	interval := replica.HeartbeatTicks * config.TickInterval
	// Responses to a node whose own link is congested are late from every peer. Its verdict may name an earlier cause.
	isCongested := p.host.GetSlowCause() == slowness.Network || time.Duration(p.host.slowness.roundTrip.Load()) > interval
	if !isCongested && config.Transport.ProbeIfSilent(p.node, interval) {
		p.silentCount.Add(1)
	} else {
		p.silentCount.Store(0)
	}
}

// isUnreachable reports whether a peer has lately flagged its calls as unanswered.
func (h *Host) isUnreachable() bool {
	return h.tick.Load()-h.unreachableTick.Load() <= replica.ResponsiveTicks
}
