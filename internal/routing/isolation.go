package routing

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/concurrent"
)

const (
	// A node is isolated if it has received no frame from any peer for
	// isolationTimeout, although it has probed them for isolationProbeCount intervals.
	isolationTimeout       = 600 * time.Millisecond
	isolationProbeCount    = 3
	isolationProbeInterval = 100 * time.Millisecond
)

// GuardIsolation returns a context that ends once this node is isolated, so that
// its clients try another node instead of waiting for timeouts. It returns an
// error if the node has just been found isolated. Otherwise the caller must call stop.
func (r *Router) GuardIsolation(ctx context.Context) (_ context.Context, stop func(), err error) {
	// With one replica, a node serves its own shards without any peer.
	if table := r.GetTable(); table == nil || table.State.ReplicaCount < 2 {
		return ctx, func() {}, nil
	}
	if r.lastIsolation.getAge() < isolationTimeout && r.transport.GetSilence() > isolationTimeout {
		return nil, nil, r.newIsolationError()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(isolationProbeInterval, func() {
		if r.waitForIsolation(ctx) {
			r.lastIsolation.setToNow()
			cancel(r.newIsolationError())
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}, nil
}

// waitForIsolation reports false if ctx ends first.
func (r *Router) waitForIsolation(ctx context.Context) bool {
	for probeCount := 0; ctx.Err() == nil; concurrent.Sleep(ctx, isolationProbeInterval) {
		switch silence := r.transport.GetSilence(); {
		case silence < isolationProbeInterval:
			probeCount = 0
		case silence > isolationTimeout && probeCount >= isolationProbeCount:
			return true
		default:
			probeCount++
			shards := r.GetTable().Shards
			r.RefreshShard(&shards[rand.IntN(len(shards))])
		}
	}
	return false
}

func (r *Router) newIsolationError() error {
	return apierror.New(apierror.Unavailable, "this node has heard from no other node for %s", r.transport.GetSilence().Round(time.Millisecond))
}
