package transport

import (
	"context"
	"time"
)

// probeMethod has no handler. Its refusal is a response that waits for no lock.
const probeMethod = "probe"

// ProbeIfSilent reports whether node has sent no response, to any call, since the
// previous ProbeIfSilent, although one is due. If so, it sends a probe, which a working
// connection answers even while every other call is slow.
func (t *Transport) ProbeIfSilent(node NodeID, timeout time.Duration) bool {
	t.mutex.RLock()
	calls := t.callClients[t.addresses[node]]
	t.mutex.RUnlock()
	if calls == nil || calls.hasNewResponse.Swap(false) || !calls.isAwaited.Load() {
		return false
	}
	t.startGoroutine(func() {
		ctx, cancel := context.WithTimeout(t.ctx, timeout)
		defer cancel()
		_ = t.GetConnection(node).Invoke(ctx, probeMethod, new(encodedMessage), new(encodedMessage)) // readResponse records any response.
	})
	return true
}
