package network

import (
	"slices"
	"time"
)

// slowLink is a host's link, which all its connections share.
type slowLink struct {
	delay          time.Duration
	bytesPerSecond int
	// Each direction has sent its queue at these times.
	inboundIdleAt, outboundIdleAt time.Time
}

// SlowLink delays what h sends and receives, and limits each direction to bytesPerSecond unless that is 0, until end is called.
func (h *Host) SlowLink(delay time.Duration, bytesPerSecond int) (end func()) {
	added := &slowLink{delay: delay, bytesPerSecond: bytesPerSecond}
	h.slowLinks = append(h.slowLinks, added)
	return func() {
		h.slowLinks = slices.DeleteFunc(h.slowLinks, func(link *slowLink) bool { return link == added })
		for _, local := range h.endpoints {
			local.deliverQueue()
			local.peer.deliverQueue()
		}
	}
}

// deliverQueue makes the segments that are on their way to e arrive as over a fast link.
func (e *endpoint) deliverQueue() {
	arrival := time.Now().Add(e.host.network.Latency)
	for i := range e.inbound {
		if e.inbound[i].arrival.After(arrival) {
			e.inbound[i].arrival = arrival
		}
	}
	e.readable.notify()
}

// carry returns when byteCount bytes that reach one direction at start have passed it.
func (l *slowLink) carry(idleAt *time.Time, start time.Time, byteCount int) time.Time {
	if l.bytesPerSecond == 0 {
		return start.Add(l.delay)
	}
	if idleAt.Before(start) {
		*idleAt = start
	}
	*idleAt = idleAt.Add(time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond))
	return idleAt.Add(l.delay)
}
