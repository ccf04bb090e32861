package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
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
// error if no frame has arrived since the node was found isolated. Otherwise the
// caller must call stop.
func (r *Router) GuardIsolation(ctx context.Context) (_ context.Context, stop func(), err error) {
	// With one replica, a node serves its own shards without any peer.
	if table := r.GetTable(); table == nil || table.State.ReplicaCount < 2 {
		return ctx, func() {}, nil
	}
	if r.transport.GetSilence() > max(r.lastIsolation.getAge(), isolationTimeout) && !r.isSoleVoter() {
		r.probeRandomShard()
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
		case silence > isolationTimeout && probeCount >= isolationProbeCount && !r.isSoleVoter():
			return true
		default:
			probeCount++
			r.probeRandomShard()
		}
	}
	return false
}

// isSoleVoter reports whether this node serves a shard without any peer, as after a recovery.
func (r *Router) isSoleVoter() bool {
	return slices.ContainsFunc(r.GetTable().Shards, func(shard Shard) bool {
		return len(shard.Voters) == 1 && shard.Voters[0] == r.transport.NodeID()
	})
}

func (r *Router) probeRandomShard() {
	shards := r.GetTable().Shards
	r.RefreshShard(&shards[rand.IntN(len(shards))])
}

// AddIsolationCause returns failure, with the cause in its message if GuardIsolation
// ended ctx. The code stays, because it says whether a write may have been applied.
func AddIsolationCause(ctx context.Context, failure *apierror.Error) *apierror.Error {
	cause, isIsolated := errors.AsType[*apierror.Error](context.Cause(ctx))
	if !isIsolated {
		return failure
	}
	explained := *failure
	explained.Message = cause.Message + ": " + failure.Message
	return &explained
}

func (r *Router) newIsolationError() error {
	return apierror.New(apierror.Unavailable, "this node has heard from no other node for %s", r.transport.GetSilence().Round(time.Millisecond))
}
