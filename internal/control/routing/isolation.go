package routing

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// A node is isolated if it has received no frame from any peer outside its minority zone for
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
	if err := r.CheckIsolation(); err != nil {
		r.probeRandomShard()
		return nil, nil, err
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

// DetectIsolation does what a request would, so that a node without requests also finds that it is isolated.
// It returns at once unless the node has heard from no peer for isolationTimeout.
func (r *Router) DetectIsolation(ctx context.Context) {
	if r.transport.GetSilence() <= isolationTimeout {
		return
	}
	ctx, stop, err := r.GuardIsolation(ctx)
	if err != nil {
		return
	}
	defer stop()
	concurrent.Sleep(ctx, (isolationProbeCount+2)*isolationProbeInterval)
}

// CheckIsolation returns an error if no frame has arrived since this node was found isolated.
func (r *Router) CheckIsolation() error {
	if r.transport.GetSilence() > max(r.lastIsolation.getAge(), isolationTimeout) && !r.isSoleVoter() {
		return r.newIsolationError()
	}
	return nil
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

// findMinorityZone returns the nodes of self's zone, or nil if that is undeclared or has a majority of some shard.
// A node that hears only from those can answer no more than one that hears from nobody.
func (t *Table) findMinorityZone(self transport.NodeID) (isInZone map[transport.NodeID]bool) {
	own := t.State.FindNode(self)
	if own == nil || own.Zone == "" {
		return nil
	}
	isInZone = map[transport.NodeID]bool{}
	for _, node := range t.State.Nodes {
		if node.Zone == own.Zone {
			isInZone[node.ID] = true
		}
	}
	for _, shard := range t.Shards {
		outside := slices.DeleteFunc(slices.Clone(shard.Voters), func(node transport.NodeID) bool { return isInZone[node] })
		if 2*len(outside) < len(shard.Voters) {
			return nil
		}
	}
	return isInZone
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
	peers := "other node"
	if len(r.GetTable().findMinorityZone(r.self)) > 1 {
		peers = "node outside its zone"
	}
	return apierror.New(apierror.Unavailable, "this node has heard from no %s for %s",
		peers, r.transport.GetSilence().Round(time.Millisecond))
}
