package transport

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"
)

// probeMethod has no handler. Its refusal is a response that waits for no lock.
const probeMethod = "probe"

// ProbeIfSilent reports whether node has sent no response, to any call, since the
// previous ProbeIfSilent, although one is due. If so, it sends a probe, which a working
// connection answers even while every other call is slow.
func (t *Transport) ProbeIfSilent(node NodeID, timeout time.Duration) bool {
	t.mutex.RLock()
	calls := t.callClients[node]
	t.mutex.RUnlock()
	if calls == nil || calls.hasNewResponse.Swap(false) || !calls.isAwaited.Load() {
		return false
	}
	t.tasks.Start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		sendProbe(ctx, t.GetConnection(node)) // readResponse records any response.
	})
	return true
}

// Presence is what a probe has found at an address.
type Presence int

const (
	// Absent means that the address refuses the connection or the node's identity, or leads nowhere.
	Absent Presence = iota
	// Unreachable means that the attempt to connect has timed out.
	Unreachable
	// Silent means that a process holds the address without answering, as a paused node does.
	Silent
	// Running means that the node has answered.
	Running
)

// ProbeAddress looks for node at address, in this node's cluster if it has one. The probe names
// no sender, so its recipient learns no address from it.
func (t *Transport) ProbeAddress(ctx context.Context, node NodeID, address string) Presence {
	// Without a sender, a node ignores senderAddress. An HTTP server would be Silent until it has read a line.
	hello := identity{clusterID: t.getClusterID(), recipient: node, senderAddress: "\r\n"}
	stream, err := t.dialStream(ctx, address, hello.encode(), callStreamName)
	switch {
	case err == nil:
		stream.Close()
		return Running
	case errors.Is(err, errNoReply):
		return Silent
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		return Unreachable
	}
	return Absent
}

// frameClock records when any of a transport's streams last received a frame.
type frameClock struct {
	origin time.Time
	// lastFrame is in nanoseconds since origin.
	lastFrame atomic.Int64
	isIgnored atomic.Pointer[map[NodeID]bool]
}

func (c *frameClock) recordFrame(sender NodeID) {
	// An unidentified sender, as in a handshake or a discovery, may be an ignored peer.
	if isIgnored := c.isIgnored.Load(); isIgnored == nil || len(*isIgnored) == 0 || sender != 0 && !(*isIgnored)[sender] {
		c.lastFrame.Store(int64(time.Since(c.origin)))
	}
}

// IgnoreForSilence replaces the set of peers whose frames do not count for GetSilence. It retains isIgnored.
func (t *Transport) IgnoreForSilence(isIgnored map[NodeID]bool) { t.frames.isIgnored.Store(&isIgnored) }

// GetSilence returns the time since a frame last arrived from any peer that is not ignored, or since New.
func (t *Transport) GetSilence() time.Duration {
	return time.Since(t.frames.origin) - time.Duration(t.frames.lastFrame.Load())
}
